package org.nearwatch.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.AskedSearch;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SpelledWords;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Where;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.Keeping;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.Seal;
import org.nearwatch.storage.Stored;
import org.nearwatch.testkit.KnownBug;

/** Attributes, expiries and filters, from JSON to records and back. */
class OptionalFieldsTest {
  private Keeping keeping = Keeping.STORE;
  private final WriteParser parser =
      new WriteParser(new SplittableRandom(1), () -> new Seal(new byte[32]), () -> keeping);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          post      | "attributes":[1]                    | attributes must be an object, got an array
          post      | "attributes":{"a":[{}]}             | attributes.a must be a list of at most 32 finite numbers and strings of at most 128 bytes, got one with an object
          post      | "attributes":{"a":[1,true]}         | attributes.a must be a list of at most 32
          post      | "attributes":{"a":null,"a":2}       | attributes.a must be given once
          subscribe | "where":{"a":[null]}                | where.a must be a list of 1 to 200 values, got 0
          post      | "attributes":{"a":1e999}            | attributes.a must be a finite number
          post      | "attributes":{"a":{"b":1}}          | attributes.a must be a finite number
          post      | "attributes":{"a":1,"a":2}          | attributes.a must be given once
          post      | "attributes":{"":1}                 | a name in attributes must be 1 to 64 bytes long
          post      | "expires_at":"2030-01-31"           | expires_at must be an RFC 3339 time
          post      | "expires_at":"2030-01-31T10:00:00"  | with its offset
          post      | "expires_at":"2030-02-30T10:00:00Z" | expires_at must be an RFC 3339 time
          post      | "expires_at":"2030-01-31T10:00:61Z" | expires_at must be an RFC 3339 time
          post      | "expires_at":"2030-01-31T10:00:00.Z" | expires_at must be an RFC 3339 time
          post      | "expires_at":"2030-01-31T10:00:00.5" | with its offset
          post      | "expires_at":"2030-01-31T10:00:00+0200" | with its offset
          post      | "expires_at":"2030-01-31T10:00:00Z " | expires_at must be an RFC 3339 time
          post      | "expires_at":"2030-01-31_10:00:00Z" | expires_at must be an RFC 3339 time
          post      | "expires_at":"2030-01-3１T10:00:00Z" | expires_at must be an RFC 3339 time
          post      | "expires_at":1900000000             | expires_at must be a string
          post      | "within_m":5                        | field "within_m" is unknown
          subscribe | "within_m":0                        | within_m must be a positive number of metres, got 0
          subscribe | "where":{"a":[]}                    | where.a must be a list of 1 to 200 values, got 0
          subscribe | "where":{"a":{"not":1}}             | where.a.not must be a list of 1 to 200 values, got 1
          subscribe | "where":{"a":{"all":[1],"min":1}}   | just all or just not, got one with all and min
          subscribe | "area":{"type":"Point"}             | area.type must be Polygon or MultiPolygon, got "Point"
          subscribe | "area":{"type":"Polygon"}           | area must be a GeoJSON Polygon or MultiPolygon, or an object with bbox, got one with no coordinates
          subscribe | "area":{"bbox":[1,5,2,4]}           | with south at most north
          subscribe | "area":{"bbox":[1,2,3]}             | area.bbox must be [west, south, east, north]
          subscribe | "area":{"coordinates":[[[0,0],[1,91],[1,0]]],"type":"Polygon"}    | area.coordinates[0][1] must be a longitude
          subscribe | "area":{"coordinates":[[[0,0],[1,1],[0,0]]],"type":"Polygon"}     | area.coordinates[0] must be a ring of at least three
          subscribe | "area":{"coordinates":[[[-91,0],[0,1],[90,0]]],"type":"Polygon"}  | got an edge of 181
          subscribe | "area":{"coordinates":[[[0,0],[1,1],[1,0]]],"type":"MultiPolygon"} | area.coordinates[0][0] must be an array of points
          subscribe | "all":["a",[]]                      | all[1] must be a list of 1 to 5 strings, got 0
          subscribe | "all":[["a","?"]]                   | all[0][1] must be at least one word
          subscribe | "where":{"a":[[1]]}                 | where.a must be a finite number
          subscribe | "where":{"a":{"min":2,"max":1}}     | where.a must be a range whose min is at most its max
          subscribe | "where":{"a":{"min":"2"}}           | where.a.min must be a finite number, got "2"
          subscribe | "where":{"a":{"lt":2}}              | where.a must be a range with min, max or both, or an object with just all or just not, got one with "lt"
          subscribe | "all":["a","b","c","d","e","f","g","h","i"] | all must be at most 8 entries, got 9
          subscribe | "none":["a","?"]                    | none[1] must be at least one word
          subscribe | "existing":"yes"                    | existing must be true or false
          subscribe | "alert":true                        | alert must be an object, got true
          subscribe | "alert":{"rise":"a"}                | alert must be an object with drop, or with nothing, got one with "rise"
          subscribe | "alert":{"drop":""}                 | alert.drop must be 1 to 64 bytes long
          subscribe | "paused":1                          | paused must be true or false
          subscribe | "language":"xx"                     | language must be one of de, en, es, fr, it, nl, pt
          subscribe | "owner":""                          | owner must be 1 to 128 bytes long
          """)
  void anErrorNamesFieldValueAndRuleAndLeavesNothingBehind(String op, String field, String detail) {
    byte[] post = post("").record();
    byte[] subscribe = subscribe("").record();

    assertThatThrownBy(
            () -> (op.equals("post") ? post("," + field) : subscribe("," + field)).record())
        .isInstanceOf(Problem.class)
        .hasMessageContaining(detail);

    assertThat(post("").record()).isEqualTo(post);
    assertThat(subscribe("").record()).isEqualTo(subscribe);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          post      | "attributes":{"a":null,"b":1,"c":[],"d":[null]} | "attributes":{"b":1}
          post      | "attributes":{"a":null}                         | "attributes":null
          post      | "keywords":[null,"a",null]                      | "keywords":["a"]
          subscribe | "where":{"a":null,"b":[1,null]}                 | "where":{"b":[1]}
          subscribe | "all":["a",null],"none":[null,"b"]              | "all":["a"],"none":["b"]
          """)
  void aNullIsAbsentAtAnyDepth(String op, String with, String without) {
    Function<String, Write> parse = op.equals("post") ? this::post : this::subscribe;
    Write plain = parse.apply("," + without);

    assertThat(parse.apply("," + with).record()).isEqualTo(plain.record());
    assertThat(parse.apply("," + with).digest()).isEqualTo(plain.digest());
  }

  @Test
  void absentNamesDoNotCountTowardTheLimits() {
    String attributes = names(32).replace("{", "{\"no\":null,\"none\":[],");
    assertThat(post(",\"attributes\":" + attributes).record())
        .isEqualTo(post(",\"attributes\":" + names(32)).record());
    assertThat(subscribe(",\"where\":" + names(8).replace("{", "{\"no\":null,")).record())
        .isEqualTo(subscribe(",\"where\":" + names(8)).record());
  }

  @Test
  void theLimitsOnNamesAreExact() {
    assertThat(PostFacts.of(post(",\"attributes\":" + names(32)).record(), 0).attributes())
        .hasSize(32);
    assertThatThrownBy(() -> post(",\"attributes\":" + names(33)))
        .hasMessageContaining("at most 32");
    assertThat(SubscribeFacts.of(subscribe(",\"where\":" + names(16)).record(), 0).where())
        .isNotEmpty();
    assertThatThrownBy(() -> subscribe(",\"where\":" + names(17)))
        .hasMessageContaining("at most 16");
  }

  @Test
  void aPostShowsItsAttributesAndExpiryAsTheyWereGiven() {
    String fields =
        ",\"attributes\":{\"prix\":80.50,\"état\":\"très \\\"bon\\\"\",\"new\":false},"
            + "\"expires_at\":\"2030-01-31t18:00:00.5+02:00\"";
    byte[] record = post(fields).record();

    String shown =
        "{\"id\":\"p\",\"position\":7,\"lat\":1,\"lon\":2,\"text\":\"A red bike, as good as"
            + " new\",\"keywords\":[]";
    assertThat(new String(RecordJson.post(new Stored(7, record)), UTF_8))
        .isEqualTo(shown + fields + "}\n");
    assertThat(RecordJson.post(new Stored(7, PostFacts.replacing(record))))
        .isEqualTo(RecordJson.post(new Stored(7, record)));
  }

  @ParameterizedTest
  @CsvSource({
    "2030-01-31t18:00:00.5+02:00, 2030-01-31T16:00:00.500Z",
    "2030-01-31 18:00:00.0000001z, 2030-01-31T18:00:00.001Z",
    "2030-01-31T23:59:00+23:59, 2030-01-31T00:00:00Z",
    "2016-12-31T23:59:60Z, 2017-01-01T00:00:00Z",
    "1969-12-31T23:59:59.250-00:00, 1969-12-31T23:59:59.250Z"
  })
  void anExpiryIsNeverEarlierThanItWasGiven(String given, Instant expected) {
    assertThat(PostFacts.expiresAtMillis(post(",\"expires_at\":\"" + given + "\"").record(), 0))
        .isEqualTo(expected.toEpochMilli());
  }

  @Test
  void aSubscribeCarriesItsFiltersAndShowsThem() {
    String fields =
        ",\"all\":[\"e-bike\",\"red\"],\"existing\":true,\"none\":[\"kids\"],\"owner\":\"Zoë\","
            + "\"where\":{\"état\":[\"bon\",1],\"price\":{\"max\":90}},\"within_m\":2500";
    byte[] record = subscribe(fields).record();

    SubscribeFacts facts = SubscribeFacts.of(record, 0);
    int words = Records.wordsFrom(record, 0);
    assertThat(new String(record, words, Records.wordsTo(record, 0) - words, UTF_8))
        .isEqualTo("bike\ne bike\nebike\nred\nkids");
    assertThat(facts.keywords()).isEqualTo(1);
    assertThat(facts.all()).containsExactly(2, 1);
    assertThat(facts.existing()).isTrue();
    assertThat(facts.cap()).isEqualTo(Sphere.largestRankWithin(2500));
    byte[] where = facts.where();
    byte[] escaped = post(",\"attributes\":{\"price\":9e1,\"\\u00e9tat\":\"b\\u006fn\"}").record();
    assertThat(Where.passes(where, 0, where.length, escaped, 0)).isTrue();
    assertThat(Where.passes(where, 0, where.length, post("").record(), 0)).isFalse();
    var shown = new JsonOut();
    RecordJson.subscription(shown, record, 0, new RecordBody(record, 0, record.length));
    assertThat(shown.toString())
        .contains(
            "\"k\":3,\"all\":[\"e-bike\",\"red\"],\"existing\":true,\"none\":[\"kids\"],\"owner\":\"Zoë\",")
        .endsWith("{\"price\":{\"max\":90},\"état\":[\"bon\",1]},\"within_m\":2500");
  }

  @Test
  void aRetryIsKnownWhateverTheOrderOfItsFieldsAndTheClustersExpiry() {
    Write first = post(",\"attributes\":{\"a\":1,\"b\":2}");
    Write sent = post(",\"attributes\":{\"b\":2,\"a\":1}");
    Write again = sent.withSubject(PostFacts.expiring(sent.record(), 5000));
    Write other = post(",\"attributes\":{\"b\":2,\"a\":3}");

    assertThat(PostFacts.expiresAtMillis(again.record(), 0)).isEqualTo(5000);
    assertThat(again.digest()).isEqualTo(first.digest()).isNotEqualTo(other.digest());
    assertThat(RecordJson.haveSameFields(first.record(), PostFacts.replacing(again.record())))
        .isTrue();
    assertThat(RecordJson.haveSameFields(first.record(), other.record())).isFalse();
    assertThat(subscribe(",\"within_m\":5,\"owner\":\"a\"").digest())
        .isEqualTo(subscribe(",\"owner\":\"a\",\"within_m\":5").digest())
        .isNotEqualTo(subscribe(",\"owner\":\"b\",\"within_m\":5").digest());
  }

  /** The numbers are those of 0.4.0, which gives this keyword fewer spellings. */
  @Test
  void aRetryIsKnownWhateverSpellingsItsGatewayGivesIt() {
    Write write =
        parse(
            Op.SUBSCRIBE,
            "{\"key\":\"s\",\"lat\":1,\"lon\":2,\"keywords\":[\"visualc++\"],\"k\":3}");
    assertThat(List.of(write.check(), write.digest()))
        .containsExactly(-8644367327621087232L, 7727103873543731871L);
  }

  @Test
  void withNoStoreFiltersWorkAndWhatNeedsOneIsAConflict() {
    keeping = Keeping.NO_STORE;

    assertThat(Records.hasFacts(subscribe("").record(), 0)).isFalse();
    assertThat(SubscribeFacts.spares(subscribe(",\"within_m\":5").record(), 0)).isZero();
    assertThatThrownBy(() -> subscribe(",\"existing\":true")).hasMessageContaining("needs a store");
    assertThatThrownBy(() -> post(",\"expires_at\":\"2030-01-01T00:00:00Z\""))
        .hasMessageContaining("needs a store");
    assertThatThrownBy(() -> parser.withdrawal("a", null))
        .isInstanceOfSatisfying(Problem.class, each -> assertThat(each.status()).isEqualTo(409));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          "keywords":["a"],"alert":{}
          "keywords":["a"],"k":1,"paused":true
          "keywords":["a"],"k":1,"data":null
          "k":1,"within_m":5
          """)
  void whatIsNewToSearchesWaitsForTheThirdLevelAndNeedsAStore(String fields) {
    byte[] record = search(fields).record();
    Records.check(record, 0, record.length);

    keeping = new Keeping(Keeping.Store.PRESENT, Records.SEARCH_LEVEL - 1);
    assertThatThrownBy(() -> search(fields))
        .isInstanceOfSatisfying(
            Problem.class,
            each -> assertThat(each.status() + each.mark()).isEqualTo("409unfinalized"));
    keeping = Keeping.NO_STORE;
    assertThatThrownBy(() -> search(fields)).hasMessageContaining("needs a store");
  }

  @Test
  void aSearchWithNoKeywordMeetsOnlyThePostsOfItsMostTellingCondition() {
    byte[] search =
        search("\"k\":1,\"where\":{\"new\":true,\"rooms\":3,\"kind\":[\"house\",\"flat\"]}")
            .record();
    var batch = new RecordBatch();
    batch.add(1, search);
    for (String kind : List.of("house", "boat", "flat")) {
      int post =
          batch.add(
              1 + batch.size(),
              post(",\"attributes\":{\"new\":true,\"rooms\":3,\"kind\":\"" + kind + "\"}")
                  .record());
      assertThat(
              IntStream.range(batch.firstTerm(post), batch.firstTerm(post + 1))
                  .filter(batch::isLoose))
          .hasSize(kind.equals("boat") ? 0 : 1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\"all\":[\"red\",\"bike\"]", "\"all\":[],\"within_m\":5", "\"where\":{\"a\":1}"})
  void aRestoreAddsNothingToASearchWithNoKeyword(String fields) throws IOException {
    byte[] search = search("\"k\":1,\"none\":[\"toy\"]," + fields).record();
    SubscribeFacts facts = SubscribeFacts.of(search, 0);
    byte[] own =
        Arrays.copyOfRange(search, Records.wordsFrom(search, 0), Records.wordsTo(search, 0));
    var words = new SpelledWords(own, facts.keywords(), facts.all());
    List<byte[]> runs = new Resplitter().runsOf(search);

    assertThat(runs).hasSize(2 + facts.all().length);
    assertThat(IntStream.range(0, runs.size())).noneMatch(run -> words.add(run, runs.get(run)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          post      | "attributes":{"a":[1]}
          subscribe | "area":{"bbox":[1,2,3,4]}
          subscribe | "all":[["a"]]
          subscribe | "all":["a","b","c","d","e","f"]
          subscribe | "language":"en"
          subscribe | "where":{"a":{"not":[1]}}
          subscribe | "where":{"a":{"all":[1]}}
          subscribe | "where":{"a":[1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1,1]}
          subscribe | "where":{"a":1,"b":1,"c":1,"d":1,"e":1,"f":1,"g":1,"h":1,"i":1}
          """)
  void whatTheLastReleaseCannotReadWaitsForTheUpgradeToBeFinalized(String op, String field) {
    Function<String, Write> parse = op.equals("post") ? this::post : this::subscribe;
    byte[] record = parse.apply("," + field).record();
    Records.check(record, 0, record.length);

    keeping = new Keeping(Keeping.Store.PRESENT, Records.SEARCH_LEVEL - 1);

    assertThatThrownBy(() -> parse.apply("," + field)).hasMessageContaining("format level 3");
    assertThat(parse.apply("").record()).isNotEmpty();
  }

  @Test
  void aSearchMayHave64KiBAndNoMoreSpellingsThanARecordTakes() {
    String fields = "\"k\":1,\"within_m\":1";
    int room = Limits.SEARCH_BYTES - "{\"lat\":1,\"lon\":2,}".length() - fields.length();
    String entry = "[" + "\"a-b c-d e-f g-h\",".repeat(5) + "null],";

    assertThat(search(fields + " ".repeat(room)).record()).isEqualTo(search(fields).record());
    assertThatThrownBy(() -> search(fields + " ".repeat(room + 1))).hasMessageContaining("64 KiB");
    assertThat(search(fields + ",\"all\":[" + entry.repeat(3) + "null]").record()).isNotEmpty();
    assertThatThrownBy(() -> search(fields + ",\"all\":[" + entry.repeat(3) + "\"z\"]"))
        .hasMessageContaining("at most 240 spellings");
  }

  @Test
  void eachListOfAllIsOneRunWhenItIsSpelledAgain() throws IOException {
    byte[] search =
        search("\"k\":1,\"all\":[[\"a\",\"b\"],\"c\",[\"d\"]],\"none\":[\"e\"]").record();

    assertThat(new Resplitter().runsOf(search))
        .extracting(run -> new String(run, UTF_8))
        .containsExactly("a\nb", "c", "d", "e");
  }

  @Test
  void aLanguageAddsFormsToEachRunAndARespellAddsNoMore() throws IOException {
    byte[] search =
        search(
                "\"k\":1,\"all\":[[\"sofa\",\"couch\"],\"leg\"],\"none\":[\"toys\"],\"language\":\"en\"")
            .record();
    int from = Records.wordsFrom(search, 0);

    assertThat(new String(search, from, Records.wordsTo(search, 0) - from, UTF_8).lines())
        .containsExactly("sofa", "couch", "sofas", "couches", "leg", "legs", "toys", "toy");
    assertThat(SubscribeFacts.of(search, 0).all()).containsExactly(2);
    assertThat(SpelledWords.grown(search, new Resplitter().runsOf(search))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'hi-fi-turm mini-disc-deck'",
        "'Kinder-E-Bike für Mädchen'",
        "'Side-by-Side-Kühlschrank','Kühl-Gefrier-Kombination'",
        "'Träger für E-Bikes','Anhänger für E-Bikes'"
      })
  void aSearchThatFitsWithoutALanguageFitsWithOne(String keywords) throws IOException {
    String list = "[" + keywords.replace('\'', '"') + "]";
    String fields = "\"k\":1,\"keywords\":%1$s,\"all\":[%1$s,%1$s],\"none\":%1$s".formatted(list);
    AskedSearch plain = SearchBody.asked(1, search(fields).record());

    byte[] record = search(fields + ",\"language\":\"de\"").record();

    AskedSearch german = SearchBody.asked(1, record);
    assertThat(german.keywords())
        .containsAll(plain.keywords())
        .hasSizeGreaterThan(2 * plain.keywords().size());
    assertThat(german.none()).containsAll(plain.none()).hasSizeGreaterThan(2 * plain.none().size());
    assertThat(new Resplitter().respell(record)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"de-DE", "de_AT", "DE", "de-Latn-CH"})
  void aLanguageMayBeGivenAsATag(String tag) {
    String fields = "\"k\":1,\"keywords\":[\"tisch\"],\"language\":\"%s\"";

    assertThat(search(fields.formatted(tag)).record())
        .isEqualTo(search(fields.formatted("de")).record());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'type':'Feature','id':7,'properties':{'a':[1]},'bbox':[0,0,1,1],'geometry':{GEOMETRY}}",
        "{'geometry':{GEOMETRY},'properties':null,'type':'Feature'}",
        "{'title':'mine',GEOMETRY,'crs':{'type':'name','properties':{'name':'EPSG:4326'}}}",
        "{GEOMETRY,'crs':{'type':'name','properties':{'name':'urn:ogc:def:crs:OGC:1.3:CRS84'}}}"
      })
  void anAreaMayComeAsMapsExportIt(String wrapped) {
    assertThat(searchIn(wrapped).record()).isEqualTo(searchIn("{GEOMETRY}").record());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          {GEOMETRY,'crs':{'type':'name','properties':{'name':'EPSG:3857'}}} | must be WGS 84
          {'type':'Feature','bbox':[0,0,1,1]}                                | no geometry
          {'type':'Feature','geometry':{'type':'Point','coordinates':[0,0]}} | Point
          {'type':'Feature','geometry':{'geometry':{GEOMETRY}}}              | none of its own
          {'bbox':[0,0,1,1],'radius':5}                                      | radius
          """)
  void butNoneThatIsInDoubt(String area, String cause) {
    assertThatThrownBy(() -> searchIn(area)).hasMessageContaining(cause);
  }

  @Test
  @KnownBug(value = "an area has at most 500 points", failsWith = "at most 500 points")
  void theOutlineOfADistrictCanBeAnArea() {
    String ring =
        IntStream.range(0, 2000)
            .mapToObj(i -> "[13.%04d,52.%04d]".formatted(i, i % 7))
            .collect(Collectors.joining(","));

    assertThat(searchIn("{'type':'Polygon','coordinates':[[" + ring + "]]}").record()).isNotEmpty();
  }

  private Write searchIn(String area) {
    String geometry = "'type':'Polygon','coordinates':[[[0,0],[1,0],[0,1]]]";
    return search(("'k':1,'area':" + area.replace("GEOMETRY", geometry)).replace('\'', '"'));
  }

  @Test
  void aRespellTakesAwayTheFormsThatAreOtherWords() throws IOException {
    byte[] today =
        search("\"alert\":{},\"none\":[\"Wanne\"],\"within_m\":9,\"language\":\"de\"").record();
    byte[] old =
        SpelledWords.grown(today, List.of(new byte[0], "wann".getBytes(UTF_8))).orElseThrow();

    assertThat(new Resplitter().respell(old).orElseThrow()).isEqualTo(today);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "area":{"bbox":[3,3,4,4]},"within_m":900000,"k":1,"keywords":["sofa"] | area since
          "area":{"bbox":[3,3,4,4]},"k":1,"existing":true                       | area
          "all":["leather","sofa"],"k":1,"existing":true                        | all
          "all":["sofa"],"none":["cloth"],"alert":{},"existing":true            | none
          "keywords":["bed"],"all":["sofa"],"within_m":9,"k":1,"existing":true  | keywords within_m
          "where":{"tags":{"all":["lift","lift"]}},"alert":{},"existing":true   | ''
          "where":{"tags":{"all":["lift","loft"]}},"alert":{},"existing":true   | where.tags
          """)
  void aPostFailsOnlyFieldsThatWereAsked(String fields, String failed) {
    String post =
        "{\"lat\":0,\"lon\":0,\"text\":\"cloth sofa\",\"attributes\":{\"tags\":\"lift\"}}";

    AskedSearch search = SearchBody.asked(2, search(fields).record());

    assertThat(String.join(" ", search.failedBy(1, parse(Op.POST, post).record())))
        .isEqualTo(failed);
  }

  @Test
  void aRetryMustRepeatASearchsData() {
    assertThat(subscribe(",\"within_m\":1,\"data\":23").digest())
        .isEqualTo(subscribe(",\"data\":23,\"within_m\":1").digest())
        .isNotEqualTo(subscribe(",\"within_m\":12,\"data\":3").digest())
        .isNotEqualTo(subscribe(",\"within_m\":1,\"data\":24").digest());
  }

  private Write search(String fields) {
    return parse(Op.SUBSCRIBE, "{\"lat\":1,\"lon\":2," + fields + "}");
  }

  private static String names(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> "\"n" + i + "\":1")
        .collect(Collectors.joining(",", "{", "}"));
  }

  private Write post(String more) {
    return parse(
        Op.POST,
        "{\"id\":\"p\",\"lat\":1,\"lon\":2,\"text\":\"A red bike, as good as new\"" + more + "}");
  }

  private Write subscribe(String more) {
    return parse(
        Op.SUBSCRIBE,
        "{\"key\":\"s\",\"lat\":1,\"lon\":2,\"keywords\":[\"bike\"],\"k\":3" + more + "}");
  }

  private Write parse(Op op, String json) {
    byte[] bytes = json.getBytes(UTF_8);
    return parser.parse(op, bytes, 0, bytes.length).write();
  }
}
