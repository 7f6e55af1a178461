package org.nearwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Timestamp;
import org.apache.kafka.connect.errors.DataException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PostMappingTest {
  private static final String DAY =
      "{'schema':{'fields':[{'field':'expires_at','name':'%s'}]},'payload':{'expires_at':%d}}";

  private PostMapping fields = mapping();

  private static PostMapping mapping(String... pairs) {
    Map<String, String> settings =
        new LinkedHashMap<>(
            Map.of(
                "nearwatch.urls",
                "http://localhost",
                "nearwatch.check.isolation",
                "false",
                "fields.text",
                "title,body",
                "fields.attributes",
                "price,brand",
                "fields.data",
                "url"));
    for (int i = 0; i < pairs.length; i += 2) {
      settings.put(pairs[i], pairs[i + 1]);
    }
    return new SinkSettings(settings).postFields();
  }

  private Object postOf(Object value) {
    return fields.postOf("7", value).orElseThrow();
  }

  private String read(String json) {
    return fields
        .postOf("7", json.replace('\'', '"'))
        .map(post -> post.toString().replace('"', '\''))
        .orElse("withdrawn");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'title':'Cot','__deleted':'true'}",
        "{'__deleted':true,'price':'HzY='}",
        "{'__op':'d'}",
        "{'__OP':'D'}",
        "{'table':'SHOP.ADS','op_type':'D','LAT':1}",
        "{'IS_DELETED':1}",
        "{'deleted_at':'2020-01-01 10:00:00'}",
        "{'op':'d','before':{'title':'Cot'},'after':null}",
        "{'op':'u','after':{'deleted':true}}",
        "{'schema':{},'payload':{'op':'d','before':null}}",
        "{'table':'ads','type':'delete','data':{}}"
      })
  void aDeletedRowLeaves(String value) {
    fields = mapping("fields.deleted", "deleted,is_deleted,deleted_at");
    assertThat(read(value)).isEqualTo("withdrawn");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'Title':'Cot','PRICE':79.90,'__deleted':'false','deleted_at':null,'other':'__debezium_unavailable_value'}",
        "{'table':'SHOP.ADS','op_type':'U','TITLE':'Cot','PRICE':79.90}",
        "{'op_type':'rent','deleted_by':'ann','title':'Cot','price':79.90}",
        "{'op':'u','before':{'id':7,'n':6},'after':{'id':7,'n':7,'title':'Cot','price':79.90}}",
        "{'op':'u','before':{'title':'Bed'},'after':{'title':'Cot','price':79.90}}",
        "{'table':'ads','type':'insert','data':{'title':'Cot','price':79.90}}",
        "{'schema':{'fields':[{'field':'after','fields':[{'field':'price','name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'2'}}]}]},'payload':{'op':'c','after':{'title':'Cot','price':'HzY='}}}",
        "{'schema':{'fields':[{'field':'price','name':'io.debezium.data.VariableScaleDecimal'}]},'payload':{'title':'Cot','price':{'scale':2,'value':'HzY='}}}"
      })
  void aChangedRowIsItsPost(String value) {
    assertThat(read(value)).isEqualTo("{'text':'Cot','attributes':{'price':79.90}}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{'body':'__debezium_unavailable_value'}|body was unavailable",
        "{'keywords':['__debezium_unavailable_value']}|keywords was unavailable",
        "{'price':'HzY='}|price:number",
        "{'price':'AYag'}|price:number",
        "{'price':'79.90'}|price:number",
        "{'brand':'HzY='}|brand:text",
        "{'price':{'scale':2,'value':'HzY='}}|price is an object",
        "{'op':'c','after':{'brand':'AK/I'}}|brand:text",
        "{'op':'c','after':{'brand':['AYag']}}|brand:texts",
        "{'op':'c','after':{'url':'HzY='}}|url:text",
        "{'op_type':'U','before':{'ID':6},'after':{'ID':7}}|ID from 6 to 7",
        "{'table':'ads','type':'update','old':{'id':7},'data':{'id':8}}|id from 7 to 8",
        "{'table':'users','type':'delete','data':{'id':7,'name':'Ann'}}|no listing",
        "{'op':'d','lat':1}|may be a delete",
        "{'lat':1,'Data':{'a':1}}|another case",
        "{'url':[95,95,100,101,98,101,122,105,117,109,95,117,110,97,118,97,105,108,97]}|url was"
            + " unavailable",
        "{'url':['b68a35a7-17ad-35b3-af2a-ae46edb4545a']}|url was unavailable",
        "{'__deleted':'maybe'}|true or false",
        "{'op':'t','after':null}|no change of one row",
        "{'expires_at':47297}|values.dates=seconds",
        "{'expires_at':'2099-06-30'}|values.zone=UTC"
      })
  void aDoubtfulValueIsRefused(String value, String cause) {
    assertThatThrownBy(() -> read(value))
        .isInstanceOf(DataException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void theSettingsSayWhatAValueLeavesOpen() {
    fields = mapping("fields.attributes", "price:number", "values.zone", "Europe/Berlin");
    assertThat(read("{'lat':'1.5','price':'79.90'}"))
        .isEqualTo("{'lat':1.5,'attributes':{'price':79.90}}");
    assertThatThrownBy(() -> read("{'price':'HzY='}")).hasMessageContaining("one amount");
    String lastDay = "{'expires_at':'2030-01-01T23:59:59+01:00'}";
    assertThat(read(DAY.formatted("io.debezium.time.Date", 21915))).isEqualTo(lastDay);
    assertThat(read(DAY.formatted("io.debezium.time.MicroTimestamp", 1893542399000000L)))
        .isEqualTo(lastDay);
    Schema row =
        SchemaBuilder.struct()
            .field("expires_at", org.apache.kafka.connect.data.Date.SCHEMA)
            .build();
    assertThat(
            postOf(
                new Struct(row)
                    .put("expires_at", Date.from(Instant.parse("2030-01-01T00:00:00Z")))))
        .hasToString(lastDay.replace('\'', '"'));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'deleted':true}",
        "{'_deleted':true}",
        "{'isDeleted':true}",
        "{'del_flag':'Y'}",
        "{'deletedAt':'2020-01-05T10:00:00Z'}",
        "{'DateDeleted':'2020-01-05'}",
        "{'DELETEDON':1600000000}",
        "{'IS_DELETED':1}",
        "{'deleted_at':'2020-01-01 10:00:00'}"
      })
  void aSitesOwnMarkWithdrawsNothingUnasked(String value) {
    assertThatThrownBy(() -> read(value))
        .isInstanceOf(DataException.class)
        .hasMessageContaining("fields.deleted");
    assertThat(fields.withdraws(value.replace('\'', '"'))).isFalse();
    assertThat(read("{'__deleted':'true'}")).isEqualTo("withdrawn");
    fields = mapping("fields.deleted", "__deleted");
    assertThat(read(value)).isEqualTo("{}");
  }

  @Test
  void aMarkIsDoubtedIfTheRowLacksTheOneThatIsNamed() {
    fields = mapping("fields.deleted", "is_deleted");
    assertThatThrownBy(() -> read("{'isDeleted':true}")).hasMessageContaining("=isDeleted");
    assertThat(read("{'is_deleted':false,'deleted_at':'2020-01-01'}")).isEqualTo("{}");
  }

  @Test
  void aColumnOfJsonIsReadThoughItComesAsText() {
    fields = mapping("fields.deleted", "meta.gone", "fields.attributes", "meta.color");
    assertThat(read("{'meta':'{\\'gone\\':true}'}")).isEqualTo("withdrawn");
    assertThat(read("{'meta':'{\\'color\\':1}'}")).isEqualTo("{'attributes':{'meta.color':1}}");
    assertThatThrownBy(() -> read("{'meta':'__debezium_unavailable_value'}"))
        .hasMessageContaining("unavailable");
    String schema = "{'fields':[{'field':'data','name':'io.debezium.data.Json'}]}";
    assertThat(read("{'schema':" + schema + ",'payload':{'data':'[1.50]'}}"))
        .isEqualTo("{'data':[1.50]}");
  }

  @Test
  void aDeletionThatIsStillToComeWithdrawsNothing() {
    fields = mapping("fields.deleted", "deleted_at");
    assertThat(Stream.of("'9999-12-31'", "'9999-12-31T23:59:59Z'", "253402300799000", "2932896"))
        .allSatisfy(never -> assertThat(read("{'deleted_at':" + never + "}")).isEqualTo("{}"));
    assertThatThrownBy(() -> read("{'deleted_at':'2999-01-01'}")).hasMessageContaining("to come");
    assertThat(read("{'deleted_at':'" + LocalDate.now(ZoneOffset.ofHours(14)) + "'}"))
        .isEqualTo("withdrawn");
  }

  @Test
  void aFieldThatHasHadADecimalInBase64HasNoWordsUntilItIsTyped() {
    String word = "{'op':'c','after':{'brand':'Acme'}}";
    String both = "{'op':'c','after':{'brand':'AK/I','url':'AK/I'}}";
    assertThat(read(word)).contains("Acme");
    assertThat(read("{'schema':{},'payload':" + both + "}")).contains("AK/I");
    assertThatThrownBy(() -> read(both)).hasMessageContaining("Base64");
    assertThatThrownBy(() -> read(word)).hasMessageContaining("brand:text");
    fields = mapping("fields.attributes", "brand:text", "fields.data", "url:text");
    assertThat(read(both)).isEqualTo("{'attributes':{'brand':'AK/I'},'data':{'url':'AK/I'}}");
  }

  @Test
  void maxwellsKeysAreReadAndADecimalKeyWithNoSchemaIsRefused() {
    String array = "[\"shop\",\"ads\",[{\"id\":7}]]";
    assertThatThrownBy(() -> fields.idOf(array)).hasMessageContaining("values.ids=json");
    fields = mapping("values.ids", "json");
    assertThat(Stream.of(array, "{\"database\":\"shop\",\"table\":\"ads\",\"pk.id\":7}"))
        .map(fields::idOf)
        .containsOnly("7");
    assertThatThrownBy(() -> fields.idOf("{\"id\":\"DQ==\"}")).hasMessageContaining("json_text");
    assertThat(mapping("values.ids", "json_text").idOf("{\"id\":\"DQ==\"}")).isEqualTo("DQ==");
  }

  @Test
  void thePostsOwnFieldsAreFoundInTheCaseOfThePlace() {
    assertThat(read("{'LAT':1,'KEYWORDS':['oak'],'ATTRIBUTES':{'a':1},'DATA':2}"))
        .isEqualTo("{'lat':1,'keywords':['oak'],'attributes':{'a':1},'data':2}");
  }

  @Test
  void anExpiryInAnotherCaseThanThePlaceIsRefused() {
    assertThatThrownBy(() -> read("{'lat':1,'EXPIRES_AT':'2030-01-01T00:00:00Z'}"))
        .hasMessageContaining("another case");
    assertThat(read("{'LAT':1,'EXPIRES_AT':'2030-01-01T00:00:00Z'}"))
        .isEqualTo("{'lat':1,'expires_at':'2030-01-01T00:00:00Z'}");
  }

  @Test
  void aKeyKeepsItsDigitsWhateverTheyCount() {
    Schema row =
        SchemaBuilder.struct()
            .field("id", SchemaBuilder.int32().name("io.debezium.time.Date").build())
            .build();
    assertThat(fields.idOf(new Struct(row).put("id", 21915))).isEqualTo("21915");
  }

  @Test
  void aKeyThatIsJsonIsReadOnlyAsTheSettingSays() {
    assertThatThrownBy(() -> fields.idOf("{\"id\":7}"))
        .isInstanceOf(DataException.class)
        .hasMessageContaining("values.ids=json");
    fields = mapping("values.ids", "json");
    assertThat(
            Stream.of("{\"id\":7}", "\"7\"", "{\"schema\":{},\"payload\":{\"id\":7}}")
                .map(fields::idOf))
        .containsOnly("7");
    assertThat(fields.idOf("{0f-1a}")).isEqualTo("{0f-1a}");
    assertThatThrownBy(() -> fields.idOf("Struct{id=7}")).hasMessageContaining("printed");
    assertThat(mapping("values.ids", "text").idOf("{\"id\":7}")).isEqualTo("{\"id\":7}");
  }

  @Test
  void everyConvertersValueGivesTheSamePostWithoutTheFieldsThatNobodyNamed() {
    String json =
        ("{'lat':1.5,'lon':2.5,'expires_at':'2030-01-01T00:00:00Z','title':'Desk','body':'Pine',"
                + "'price':79.90,'brand':null,'url':'/7','phone':'555','op':'withdraw'}")
            .replace('\'', '"');
    Schema schema =
        SchemaBuilder.struct()
            .field("lat", Schema.FLOAT64_SCHEMA)
            .field("lon", Schema.FLOAT64_SCHEMA)
            .field("expires_at", Timestamp.SCHEMA)
            .field("title", Schema.STRING_SCHEMA)
            .field("body", Schema.STRING_SCHEMA)
            .field("price", Decimal.schema(2))
            .field("brand", SchemaBuilder.string().optional().defaultValue("none").build())
            .field("url", Schema.STRING_SCHEMA)
            .build();
    Struct row =
        new Struct(schema)
            .put("lat", 1.5)
            .put("lon", 2.5)
            .put("expires_at", Date.from(Instant.parse("2030-01-01T00:00:00Z")))
            .put("title", "Desk")
            .put("body", "Pine")
            .put("price", new BigDecimal("79.90"))
            .put("url", "/7");

    assertThat(Stream.of(json, json.getBytes(UTF_8), row).map(this::postOf))
        .extracting(post -> post.toString().replace('"', '\''))
        .containsOnly(
            "{'lat':1.5,'lon':2.5,'expires_at':'2030-01-01T00:00:00Z','text':'Desk\\nPine',"
                + "'attributes':{'price':79.90},'data':{'url':'/7'}}");
  }

  @Test
  void aKeyIsATextANumberOrARowOfOne() {
    assertThat(Stream.of("71", 71L, "71".getBytes(UTF_8), Map.of("id", 71)).map(fields::idOf))
        .containsOnly("71");
    assertThatThrownBy(() -> fields.idOf(null)).hasMessageEndingWith("got null");
    assertThatThrownBy(() -> fields.idOf(Map.of("shop", 1, "id", 2)))
        .hasMessageStartingWith("the key must");
    assertThatThrownBy(() -> fields.idOf(new byte[] {-1})).hasMessageContaining("not UTF-8");
  }

  @Test
  void aDecimalKeyIsTakenIfItIsWhole() {
    Schema row = SchemaBuilder.struct().field("id", Decimal.schema(2)).build();
    assertThat(fields.idOf(new Struct(row).put("id", new BigDecimal("700.00"))))
        .isEqualTo(fields.idOf(new BigDecimal("7E+2")))
        .isEqualTo("700");
    assertThatThrownBy(() -> fields.idOf(new BigDecimal("7.5"))).hasMessageEndingWith("7.5");
  }

  @Test
  void aBinaryKeyThatWasReadAsTextIsRefused() {
    for (long number : new long[] {1, 200, -1}) {
      String key = new String(ByteBuffer.allocate(8).putLong(number).array(), UTF_8);
      assertThatThrownBy(() -> fields.idOf(key)).hasMessageContaining("key.converter");
    }
  }

  @Test
  void aFloatKeepsItsDigitsWhereverItStands() {
    assertThat(postOf(Map.of("title", 0.1f, "price", 49.99f, "url", List.of(9.99f))))
        .hasToString(
            "{'text':'0.1','attributes':{'price':49.99},'data':{'url':[9.99]}}".replace('\'', '"'));
  }

  @Test
  void aMapsKeysAndNumbersInTextAreWrittenAsValuesAre() {
    Map<Object, Integer> map = new LinkedHashMap<>();
    map.put(Date.from(Instant.parse("2030-01-01T00:00:00.123Z")), 1);
    map.put(new byte[] {0, 1}, 2);
    assertThat(
            postOf(
                Map.of(
                    "title", new BigDecimal("5E+3"), "body", new BigDecimal("1E-7"), "data", map)))
        .hasToString(
            "{'data':{'2030-01-01T00:00:00.123Z':1,'AAE=':2},'text':'5000\\n0.0000001'}"
                .replace('\'', '"'));
    map.put(new byte[] {0, 1}, 3);
    assertThatThrownBy(() -> postOf(Map.of("data", map))).hasMessageContaining("two keys");
  }

  @Test
  void aSettingMayNameThePostsOwnDataAndAttributes() {
    fields = mapping("fields.attributes", "attributes,n", "fields.data", "data,attributes");
    assertThat(postOf(Map.of("data", Map.of("a", 1), "attributes", Map.of("b", 2), "n", 3)))
        .hasToString(
            "{'attributes':{'b':2,'n':3},'data':{'a':1,'attributes':{'b':2}}}".replace('\'', '"'));
  }

  @Test
  void anArrayOrATextThatIsNamedAsAListGivesOne() {
    fields = mapping("fields.attributes", "tags,sizes:list");
    assertThat(postOf(Map.of("tags", List.of("lift", 2), "sizes", "38|XL")))
        .hasToString("{'attributes':{'tags':['lift',2],'sizes':[38,'XL']}}".replace('\'', '"'));
  }

  @Test
  void aValueThatIsNoPostNamesItsFault() {
    assertThatThrownBy(() -> fields.postOf("7", "{")).hasMessageContaining("not JSON");
    assertThatThrownBy(() -> postOf(Map.of("title", new byte[1])))
        .hasMessageStartingWith("title must");
    assertThatThrownBy(() -> fields.postOf("7", "null")).hasMessageContaining("must be an object");
    assertThatThrownBy(() -> postOf(Map.of("title", List.of())))
        .hasMessageStartingWith("title must");
    assertThatThrownBy(() -> postOf(Map.of("data", 1, "url", "/7")))
        .hasMessageStartingWith("data must");
  }
}
