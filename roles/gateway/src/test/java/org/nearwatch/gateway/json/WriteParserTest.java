package org.nearwatch.gateway.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.record.PostWords;
import org.nearwatch.core.record.Records;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.Seal;

class WriteParserTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Seal SEAL = new Seal(new byte[32]);

  private final WriteParser parser = new WriteParser(new SplittableRandom(1), () -> SEAL);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          {"op":"post","lat":90.5,"lon":100,"text":"x"}            | lat must be from -90 to 90, got 90.5
          {"op":"post","lat":-122.4,"lon":37.7,"text":"x"}         | lat and lon look swapped, since lon is 37.7
          {"op":"post","lat":0,"lon":-181,"text":"x"}              | lon must be from -180 to 180, got -181
          {"op":"post","lat":"52.5","lon":0,"text":"x"}            | lat must be a finite number of degrees, got "52.5"
          {"op":"post","lat":1e999,"lon":0,"text":"x"}             | lat must be a finite number of degrees, got 1e999
          {"op":"post","lat":0,"text":"x"}                         | lon must be from -180 to 180, got none
          {"op":"post","lat":0,"lon":0,"keywords":[]}              | a post must have text, keywords or attributes
          {"op":"post","lat":0,"lon":0,"text":5}                   | text must be a string, got 5
          {"op":"post","lat":0,"lon":0,"keywords":"bike"}          | keywords must be an array of strings, got "bike"
          {"op":"post","lat":0,"lon":0,"keywords":["a",1]}         | keywords must hold only strings, got 1
          {"op":"post","id":"","lat":0,"lon":0,"text":"x"}         | id must be 1 to 128 bytes long, got 0 bytes
          {"op":"post","lat":0,"lat":1,"lon":0,"text":"x"}         | field lat must be given once
          {"op":"post","lat":0,"lon":0,"text":"x","colour":1}      | field "colour" is unknown
          {"k":3,"op":"post","lat":0,"lon":0,"text":"x"}           | field "k" is unknown; the fields are id, lat
          {"op":"post","lat":0,"lon":0,"text":"x"} {}              | must be one JSON object, but goes on
          {"op":"post","lat":NaN}                                  | must be valid JSON, but fails at byte
          {"op":"post","text":"open                                | in or after text: it ends too soon
          {"op":"subscribe","lat":0,"lon":0,"keywords":["a"]}      | k must be a whole number from 1 to 20, unless there is alert, got none
          {"op":"subscribe","lat":0,"lon":0,"k":1.5}               | k must be a whole number from 1 to 20, got 1.5
          {"op":"subscribe","lat":0,"lon":0,"k":1}                 | keywords must be 1 to 5 strings, unless there is all, where, within_m or area
          {"op":"subscribe","lat":0,"lon":0,"k":1,"keywords":[]}   | keywords must be 1 to 5 strings, got 0
          {"keywords":["a","?"],"op":"subscribe","lat":0,"lon":0}  | keywords[1] must be at least one word, got "?"
          {"op":"unsubscribe","id":"nope"}                         | id "nope" was never issued
          {"op":"shout"}                                           | op must be post, put, withdraw, check, subscribe, resubscribe or unsubscribe, got "shout"
          {"lat":0}                                                | op must be post, put, withdraw, check, subscribe, resubscribe or unsubscribe, got none
          [1]                                                      | the body must be a JSON object, got an array
          """)
  void anErrorNamesFieldValueAndRule(String line, String detail) {
    assertThatThrownBy(() -> record(null, line))
        .isInstanceOf(Problem.class)
        .hasMessageContaining(detail);
  }

  @Test
  void nestingStopsAtThirtyTwoLevels() {
    assertThat(shown(withData("[".repeat(31) + "]".repeat(31)))).contains("[".repeat(31));
    assertThatThrownBy(() -> shown(withData("[".repeat(32) + "]".repeat(32))))
        .hasMessageContaining("data is nested too deep");
  }

  @Test
  void textInAnotherEncodingIsRefused() {
    byte[] latin1 = withData("\"café\"").getBytes(ISO_8859_1);
    assertThatThrownBy(() -> parser.parse(Op.POST, latin1, 0, latin1.length))
        .hasMessageContaining("must be UTF-8");
  }

  @Test
  void ligaturesCannotOverflowTheRecord() {
    String post = "{\"lat\":0,\"lon\":0,\"text\":\"" + "ﷺ".repeat(5000) + "\"}";
    assertThatThrownBy(() -> record(Op.POST, post)).isInstanceOf(Problem.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "12345678901234567890123",
        "1.50",
        "-0",
        "1E400",
        "null",
        "false",
        "\"\"",
        "[]",
        "\"a \\\" \\\\\"",
        "\"\\u00e9é\"",
        "{\"b\":1,\"b\":[2.0,\" \"]}"
      })
  void dataComesBackAsItWasSpelledWhereverItStands(String data) {
    for (String post :
        List.of(
            withData(data),
            "\uFEFF {\"data\" : " + data + " ,\"lat\":0,\"lon\":0,\"text\":\"x\"}",
            "{\"data\":" + data + ",\"lat\":0,\"lon\":0,\"text\":\"x\"}")) {
      assertThat(shown(post)).endsWith(",\"data\":" + data + "}");
    }
  }

  @Test
  void dataOnManyLinesComesBackOnOne() {
    assertThat(shown(withData("{\r\n\t\"a b\": [1,\n 2]\n}"))).endsWith("{\"a b\":[1,2]}}");
  }

  @Test
  void halfASurrogatePairSurvives() {
    assertThat(shown("{\"lat\":0,\"lon\":0,\"text\":\"cut \\ud83d\"}")).contains("cut \\ud83d\"");
  }

  @Test
  void equalContentGivesEqualBytesHoweverItIsSpelled() {
    assertThat(
            record(
                Op.POST, "{\"id\":\"a\",\"lat\":1,\"lon\":2,\"text\":\"é/\",\"keywords\":[\"b\"]}"))
        .isEqualTo(
            record(
                null,
                "{\"keywords\": [\"b\"], \"text\": \"\\u00e9\\/\", \"lon\": 2.00000001, \"lat\":"
                    + " 1.0, \"id\": \"a\", \"op\": \"post\"}"));
  }

  @Test
  void aTextThatEqualsItsWordsIsStoredOnce() {
    String post = "{\"id\":\"a\",\"lat\":0,\"lon\":0,\"text\":\"%s\",\"keywords\":[\"old\"]}";
    int saved =
        record(Op.POST, post.formatted("Red bike")).length
            - record(Op.POST, post.formatted("red bike")).length;
    assertThat(saved).as("a length, and two edits").isEqualTo(1 + 2 + 2);
    assertThat(new String(record(Op.POST, post.formatted("red bike")), ISO_8859_1))
        .containsOnlyOnce("red bike");
    assertThat(shown(post.formatted("red bike"))).contains("\"text\":\"red bike\"");
  }

  @Test
  void otherSpellingsAreStoredButNeverShown() {
    String post = "{\"lat\":0,\"lon\":0,\"text\":\"%s\"}";
    assertThat(words(record(Op.POST, post.formatted("Red e-bike, 36V"))))
        .isEqualTo("red e bike 36v\n2- 1= 36 v /");
    for (String text :
        List.of("Red e-bike with a new 36V battery", "red 36v", "a1-b2".repeat(3000))) {
      assertThat(shown(post.formatted(text))).contains("\"text\":\"" + text + "\"");
    }
    String subscribe = "{'lat':0,'lon':0,'k':1,'keywords':['a-b','c-d','e-f','g-h','i-j 5V']}";
    assertThat(words(record(Op.SUBSCRIBE, subscribe.replace('\'', '"'))))
        .isEqualTo("a b\nab\nc d\ncd\ne f\nef\ng h\ngh\ni j 5 v\nij 5 v\ni j5 v");
  }

  @Test
  void thePostsWithTheMostSpellingsAreStoredWithAll() {
    String text =
        IntStream.range(0, 1400).mapToObj(n -> "ﷻ" + letters(n) + "-ﷲ-").collect(joining());
    String signs = "A & B ½" + "ﷺ".repeat(1980) + "㌖".repeat(3400);
    for (String start : List.of(text, signs)) {
      var post = new PostWords(record(Op.POST, withText(start + " ½ H & M E-Bike")));
      assertThat(List.of("h m ebike", "1 2 h m e", "2 h&m ebike")).allMatch(post::mentions);
    }
  }

  @Test
  void theLongestListOfPartsKeepsAllItsSpellingsAndItsText() {
    String parts =
        IntStream.range(0, 1000)
            .mapToObj(n -> letters(n) + "-Q-" + letters(3 * n) + n + "b, ")
            .collect(joining());
    for (String text : List.of(parts + "Damen-E-Bike", "ﷺ".repeat(1985) + " zebra7")) {
      byte[] record = record(Op.POST, withText(text));
      Records.check(record, 0, record.length);
      assertThat(List.of("damen ebike", "zebra 7")).anyMatch(new PostWords(record)::mentions);
      assertThat(shown(record)).contains(text);
      byte[] kept = Records.shortened(record, 0, record.length);
      assertThat(kept).hasSizeLessThan(80 << 10);
      assertThat(shown(kept)).isEqualTo(shown(record));
    }
  }

  private static String letters(int n) {
    return "" + (char) ('a' + n % 26) + (char) ('a' + n / 26 % 26) + (char) ('a' + n / 676);
  }

  private static String withText(String text) {
    return "{\"lat\":0,\"lon\":0,\"text\":\"" + text + "\"}";
  }

  @Test
  void aKeywordThatWouldMeanSomethingElseIsRefusedButAPostMayHaveIt() {
    String write = "{\"lat\":0,\"lon\":0,%s\"keywords\":[\"bike\",\"iphone -case\"]}";
    assertThatThrownBy(() -> record(Op.SUBSCRIBE, write.formatted("\"k\":1,")))
        .hasMessageContainingAll("keywords[1]", "cannot leave a word out", "iphone -case");
    assertThat(words(record(Op.POST, write.formatted("")))).isEqualTo("bike\niphone case");
  }

  @Test
  void aFractionAloneIsAWordAndIsShownAsTyped() {
    String write = "{\"lat\":0,\"lon\":0,%s\"keywords\":[\"¾\"]}";
    assertThat(words(record(Op.SUBSCRIBE, write.formatted("\"k\":1,")))).isEqualTo("3 4");
    assertThat(words(record(Op.POST, write.formatted("")))).isEqualTo("3 4");
    assertThat(shown(write.formatted(""))).contains("\"text\":\"\"", "[\"¾\"]");
    assertThat(shown(withText("¾"))).contains("\"text\":\"¾\"");
  }

  @Test
  void fiveKeywordsFitARecordInAllTheirSpellings() {
    String keywords = String.join(",", Collections.nCopies(5, "\"1 a1 b1 c1 d1\""));
    String subscribe = "{\"lat\":0,\"lon\":0,\"k\":1,\"keywords\":[" + keywords + "]}";
    assertThat(words(record(Op.SUBSCRIBE, subscribe))).hasLineCount(Records.MAX_SPELLINGS);
  }

  /** Jackson's hash of a name ignores the order of its four-byte pieces after the third. */
  @Test
  void theNamesInEarlierPostsDataDoNotMatter() {
    List<String> stops =
        new ArrayList<>(List.of("aaa/bbb/ccc/ddd/eee/fff/ggg/hhh/".split("(?<=/)")));
    var random = new Random(1);
    for (int i = 0; i < 3000; i++) {
      Collections.shuffle(stops, random);
      String data = "{\"route/total/" + String.join("", stops) + "\":1}";
      assertThat(shown("{\"lat\":0,\"lon\":0,\"text\":\"x\",\"data\":" + data + "}"))
          .contains(data);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{\"\\ud83d\\udeb2\":1}", "{\"é🚲\":[\"自\",1.50]}", "\"🚲\"", "-1.0E3", "null"})
  void dataComesBackAsSpelledAfterTextOfAnyWidth(String data) {
    assertThat(shown("{\"text\":\"é自🚲\",\"data\": " + data + " ,\"lat\":0,\"lon\":0}"))
        .contains("\"data\":" + data);
  }

  @Test
  void aSyntaxErrorIsPlacedInBytes() {
    assertThatThrownBy(() -> record(Op.POST, "{\"text\":\"é自🚲"))
        .hasMessageContaining("fails at byte 18,");
  }

  private static String words(byte[] record) {
    int from = Records.wordsFrom(record, 0);
    return new String(record, from, Records.wordsTo(record, 0) - from, UTF_8);
  }

  @Test
  void aBodyOfAnotherVersionIsRefusedByName() {
    byte[] record = Records.post(0, 0, new byte[0], new byte[] {3 << 5});
    assertThatThrownBy(() -> new RecordBody(record, 0, record.length))
        .hasMessageContaining("record body version 3 is unknown");
  }

  @Property(tries = 2000)
  void aPostComesBackAsItWasGiven(
      @ForAll @StringLength(min = 1, max = 30) String id,
      @ForAll @StringLength(min = 1, max = 100) String text,
      @ForAll @Size(max = 4) List<@StringLength(max = 20) String> keywords,
      @ForAll @IntRange(min = -900_000_000, max = 900_000_000) int latE7,
      @ForAll @IntRange(min = -1_800_000_000, max = 1_800_000_000) int lonE7)
      throws IOException {
    ObjectNode post = JSON.createObjectNode().put("id", id).put("text", text + "🚲");
    keywords.forEach(
        post.put("lat", latE7 / 1e7).put("lon", lonE7 / 1e7).putArray("keywords")::add);
    JsonNode shown = JSON.readTree(shown(post.toString()));
    for (String field : List.of("id", "text", "keywords")) {
      assertThat(shown.get(field)).isEqualTo(post.get(field));
    }
    assertThat(shown.get("lat").doubleValue()).isEqualTo(latE7 / 1e7);
    assertThat(shown.get("lon").doubleValue()).isEqualTo(lonE7 / 1e7);
  }

  @Test
  void aDamagedPostIsRefusedOrComesBackAsValidJson() throws IOException {
    byte[] good =
        ("{\"id\":\"p\",\"lat\":1.5,\"lon\":-2e1,\"text\":\"é \\n\",\"keywords\":[\"k\"],"
                + "\"data\":{\"a\":[1,\"\\\"\",true]}}")
            .getBytes(UTF_8);
    var random = new SplittableRandom(7);
    int taken = 0;
    for (int round = 0; round < 100_000; round++) {
      byte[] bytes = good.clone();
      for (int left = 1 + random.nextInt(3); left > 0; left--) {
        bytes[random.nextInt(bytes.length)] =
            random.nextBoolean() ? (byte) random.nextInt() : good[random.nextInt(good.length)];
      }
      try {
        String shown = shown(parser.parse(Op.POST, bytes, 0, bytes.length).write().record());
        assertThat(shown).doesNotContain("\n", "\r");
        assertThat(JSON.readTree(shown).get("position").asInt()).isEqualTo(1);
        taken++;
      } catch (Problem problem) {
        assertThat(problem.status()).isEqualTo(400);
      }
    }
    assertThat(taken).isGreaterThan(1000);
  }

  private static String withData(String data) {
    return "{\"lat\":0,\"lon\":0,\"text\":\"x\",\"data\":" + data + "}";
  }

  /** Parses from the middle of an array, as a batch does. */
  private byte[] record(Op op, String json) {
    byte[] bytes = ("###" + json + "###").getBytes(UTF_8);
    return parser.parse(op, bytes, 3, bytes.length - 3).write().record();
  }

  private String shown(String post) {
    return shown(record(Op.POST, post));
  }

  private static String shown(byte[] record) {
    JsonOut out = new JsonOut().raw('{');
    RecordJson.post(out, 1, record, 0, record.length);
    return out.raw('}').toString();
  }
}
