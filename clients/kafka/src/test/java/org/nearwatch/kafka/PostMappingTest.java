package org.nearwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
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
import org.junit.jupiter.api.Test;

class PostMappingTest {
  private final PostMapping fields =
      new PostMapping(List.of("title", "body"), List.of("price", "brand"), List.of("url"));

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

    assertThat(Stream.of(json, json.getBytes(UTF_8), row).map(fields::postOf))
        .extracting(post -> post.toString().replace('"', '\''))
        .containsOnly(
            "{'lat':1.5,'lon':2.5,'expires_at':'2030-01-01T00:00:00Z','text':'Desk\\nPine',"
                + "'attributes':{'price':79.90},'data':{'url':'/7'}}");
  }

  @Test
  void aKeyIsATextANumberOrARowOfOne() {
    assertThat(Stream.of("71", 71L, "71".getBytes(UTF_8), Map.of("id", 71)).map(PostMapping::idOf))
        .containsOnly("71");
    assertThatThrownBy(() -> PostMapping.idOf(null)).hasMessageEndingWith("got null");
    assertThatThrownBy(() -> PostMapping.idOf(Map.of("shop", 1, "id", 2)))
        .hasMessageStartingWith("the key must");
    assertThatThrownBy(() -> PostMapping.idOf(new byte[] {-1})).hasMessageContaining("not UTF-8");
  }

  @Test
  void aDecimalKeyIsTakenIfItIsWhole() {
    Schema row = SchemaBuilder.struct().field("id", Decimal.schema(2)).build();
    assertThat(PostMapping.idOf(new Struct(row).put("id", new BigDecimal("700.00"))))
        .isEqualTo(PostMapping.idOf(new BigDecimal("7E+2")))
        .isEqualTo("700");
    assertThatThrownBy(() -> PostMapping.idOf(new BigDecimal("7.5"))).hasMessageEndingWith("7.5");
  }

  @Test
  void aBinaryKeyThatWasReadAsTextIsRefused() {
    for (long number : new long[] {1, 200, -1}) {
      String key = new String(ByteBuffer.allocate(8).putLong(number).array(), UTF_8);
      assertThatThrownBy(() -> PostMapping.idOf(key)).hasMessageContaining("key.converter");
    }
  }

  @Test
  void aFloatKeepsItsDigitsWhereverItStands() {
    assertThat(fields.postOf(Map.of("title", 0.1f, "price", 49.99f, "url", List.of(9.99f))))
        .hasToString(
            "{'text':'0.1','attributes':{'price':49.99},'data':{'url':[9.99]}}".replace('\'', '"'));
  }

  @Test
  void aMapsKeysAndNumbersInTextAreWrittenAsValuesAre() {
    Map<Object, Integer> map = new LinkedHashMap<>();
    map.put(Date.from(Instant.parse("2030-01-01T00:00:00.123Z")), 1);
    map.put(new byte[] {0, 1}, 2);
    assertThat(
            fields.postOf(
                Map.of(
                    "title", new BigDecimal("5E+3"), "body", new BigDecimal("1E-7"), "data", map)))
        .hasToString(
            "{'data':{'2030-01-01T00:00:00.123Z':1,'AAE=':2},'text':'5000\\n0.0000001'}"
                .replace('\'', '"'));
    map.put(new byte[] {0, 1}, 3);
    assertThatThrownBy(() -> fields.postOf(Map.of("data", map))).hasMessageContaining("two keys");
  }

  @Test
  void aSettingMayNameThePostsOwnDataAndAttributes() {
    var own = new PostMapping(List.of(), List.of("attributes", "n"), List.of("data", "attributes"));
    assertThat(own.postOf(Map.of("data", Map.of("a", 1), "attributes", Map.of("b", 2), "n", 3)))
        .hasToString(
            "{'attributes':{'b':2,'n':3},'data':{'a':1,'attributes':{'b':2}}}".replace('\'', '"'));
  }

  @Test
  void aValueThatIsNoPostNamesItsFault() {
    assertThatThrownBy(() -> fields.postOf("{")).hasMessageContaining("not JSON");
    assertThatThrownBy(() -> fields.postOf(Map.of("title", new byte[1])))
        .hasMessageStartingWith("title must");
    assertThatThrownBy(() -> fields.postOf("null")).hasMessageContaining("must be an object");
    assertThatThrownBy(() -> fields.postOf(Map.of("title", List.of())))
        .hasMessageStartingWith("title must");
    assertThatThrownBy(() -> fields.postOf(Map.of("data", 1, "url", "/7")))
        .hasMessageStartingWith("data must");
  }
}
