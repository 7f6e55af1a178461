package org.nearwatch.core.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.PostFacts.Attribute;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireWriter;

/** The records and the parts of records that the store and the filters need. */
class FactsTest {
  private static final byte[] BODY = {Records.BODY_HAS_ID, 2, 'p', '7', 9};
  private static final PostFacts FACTS =
      new PostFacts(
          true,
          1234,
          "1970-01-01T00:00:01.234Z",
          List.of(
              attribute("price", "80.0"),
              attribute("dealer", "9007199254740993"),
              attribute("size", "\"1\""),
              attribute("new", "true")));
  private static final byte[] POST = Records.post(1, 2, bytes("red bike"), FACTS, BODY);
  private static final byte[] SUBSCRIBE =
      Records.subscribe(
          1,
          2,
          5,
          bytes("bike\ncycle\nred\nkid\nkids"),
          new SubscribeFacts(
              8,
              true,
              0.25,
              2,
              new int[] {1},
              bytes("ann"),
              new Where().between("price", null, new Value("90")).toBytes()),
          BODY);
  private static final Tags ALERTS = Tags.NONE.with(Tags.Tag.ALERT, bytes("price"));
  private static final Fill FILL =
      new Fill(
          3,
          90,
          List.of(new Fill.Post(7, 1, 2, 254), new Fill.Post(8, 3, 4, 0)),
          List.of(new Fill.Entry(50, 60, new Reach(0.5, 8), new int[] {1, 0})));
  private static final Widen WIDEN =
      new Widen(3, List.of(new Widen.Entry(50, 1, 2, Double.POSITIVE_INFINITY, new int[] {9})));

  @Test
  void pastSixtyFourBitsTwoSpellingsOfOneDoubleAreEqual() {
    assertThat(new Value("1e23").isAbove(new Value("9.999999999999999E22"))).isFalse();
    assertThat(new Value("-9.999999999999999E22").isAbove(new Value("-1e23"))).isFalse();
    assertThat(new Value("18446744073709551615").isAbove(new Value("18446744073709551614")))
        .isTrue();
  }

  /** Records that are stored must be judged as the release that stored them did. */
  @Test
  void longerIdsInPlainDigitsStayApart() {
    assertThat(new Value("89490200001234567891").isAbove(new Value("89490200001234567890")))
        .isTrue();
    assertThat(new Value("89490200001234567891").isAbove(new Value("8.949020000123457e19")))
        .isFalse();
  }

  @Test
  void aPostKeepsItsFactsItsWordsAndItsId() {
    Records.check(RecordKind.POST, POST, 0, POST.length);
    assertThat(PostFacts.of(POST, 0)).isEqualTo(FACTS);
    assertThat(PostFacts.expiresAtMillis(POST, 0)).isEqualTo(1234);
    assertThat(Arrays.copyOfRange(POST, Records.bodyFrom(POST, 0), POST.length)).isEqualTo(BODY);
    assertThat(Records.id(POST, 0, POST.length)).isEqualTo(bytes("p7"));
  }

  @Test
  void aPostWithoutFactsHasTheBytesThatItAlwaysHad() {
    assertThat(Records.post(1, 2, bytes("bike"), PostFacts.NONE, BODY))
        .isEqualTo(Records.post(1, 2, bytes("bike"), BODY));
  }

  @Test
  void aLongPostKeepsItsFactsWhenShortenedAndItsWordsWhenRemoved() {
    byte[] words = bytes("bike\n" + "x ".repeat(40_000) + "y");
    byte[] post = Records.post(1, 2, words, FACTS, BODY);
    assertThat(PostFacts.of(Records.shortened(post, 0, post.length), 0)).isEqualTo(FACTS);

    byte[] remove = Removal.of(77, post, Removal.Reason.EXPIRED);
    Records.check(RecordKind.REMOVE, remove, 0, remove.length);
    assertThat(Arrays.copyOfRange(remove, Records.wordsFrom(remove, 0), Records.wordsTo(remove, 0)))
        .isEqualTo(words);
    assertThat(Removal.post(remove, 0)).isEqualTo(77);
    assertThat(Removal.reason(remove, 0)).isEqualTo(Removal.Reason.EXPIRED);
    assertThat(Records.id(remove, 0, remove.length)).isEqualTo(bytes("p7"));
  }

  @Test
  void aSubscribesKeywordsEndBeforeItsFilters() {
    Records.check(RecordKind.SUBSCRIBE, SUBSCRIBE, 0, SUBSCRIBE.length);
    assertThat(
            Arrays.copyOfRange(
                SUBSCRIBE, Records.wordsFrom(SUBSCRIBE, 0), Records.keywordsTo(SUBSCRIBE, 0)))
        .isEqualTo(bytes("bike\ncycle"));
    SubscribeFacts facts = SubscribeFacts.of(SUBSCRIBE, 0);
    assertThat(List.of(facts.spares(), facts.existing(), facts.cap()))
        .containsExactly(8, true, 0.25);
    assertThat(facts.all()).containsExactly(1);
    assertThat(facts.owner()).isEqualTo(bytes("ann"));
    assertThat(Where.passes(facts.where(), 0, facts.where().length, POST, 0)).isTrue();
  }

  @Test
  void aSubscribeKeepsItsTagsAndItsFilterAtAnyLength() {
    for (int size = 65_480; size < 65_560; size++) {
      Tags tags = ALERTS.with(Tags.Tag.DATA, new byte[size]);
      byte[] record = tagged(0, tags);
      Records.check(RecordKind.SUBSCRIBE, record, 0, record.length);
      SubscribeFacts facts = SubscribeFacts.of(record, 0);
      assertThat(facts.tags()).isEqualTo(tags);
      assertThat(facts.where()).isEqualTo(SubscribeFacts.of(SUBSCRIBE, 0).where());
      assertThat(Records.id(record, 0, record.length)).isEqualTo(bytes("p7"));
    }
  }

  @Test
  void anUnknownOrRepeatedTagIsRefused() {
    byte[] record = tagged(0, ALERTS.with(Tags.Tag.PAUSED, new byte[0]));
    int lastNumber = Records.bodyFrom(record, 0) - SubscribeFacts.of(record, 0).where().length - 2;
    for (int number : new int[] {1, Tags.Tag.values().length + 1}) {
      record[lastNumber] = (byte) number;
      assertThatThrownBy(() -> Records.check(record, 0, record.length))
          .hasMessageContaining("the tag " + number);
    }
  }

  @Test
  void onlyASearchThatAlertsMayLackK() {
    for (byte[] record :
        List.of(tagged(0, Tags.NONE), Records.subscribe(1, 2, 0, bytes("bike"), BODY))) {
      assertThatThrownBy(() -> Records.check(record, 0, record.length))
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void theRemoveOfAReplacedPostHasItsAttributesAndTheirCodes() {
    byte[] remove = Removal.replaced(77, POST);
    Records.check(RecordKind.REMOVE, remove, 0, remove.length);
    assertThat(PostFacts.readAttributes(Removal.attributes(remove, 0)))
        .isEqualTo(FACTS.attributes());
    assertThat(Removal.reason(remove, 0)).isEqualTo(Removal.Reason.REPLACED);
    assertThat(Records.id(remove, 0, remove.length)).isEqualTo(bytes("p7"));
    assertThat(codesOf(remove))
        .hasSize(8)
        .isEqualTo(codesOf(Removal.of(77, POST, Removal.Reason.REPLACED)));
  }

  private static List<Integer> codesOf(byte[] remove) {
    List<Integer> codes = new ArrayList<>();
    Removal.forEachCode(remove, 0, (name, code) -> codes.addAll(List.of(name, code)));
    return codes;
  }

  private static byte[] tagged(int k, Tags tags) {
    byte[] where = SubscribeFacts.of(SUBSCRIBE, 0).where();
    var facts = new SubscribeFacts(0, false, 0.25, 1, new int[0], bytes("ann"), where, tags);
    return Records.subscribe(1, 2, k, bytes("bike"), facts, BODY);
  }

  @Test
  void numbersAreComparedByValueAndNeverEqualStrings() {
    assertThat(passes(anyOf("price", "79", "8e1"))).isTrue();
    assertThat(passes(anyOf("price", "\"80.0\""))).isFalse();
    assertThat(passes(anyOf("size", "1"))).isFalse();
    assertThat(passes(anyOf("size", "\"1\"").anyOf("new", List.of(new Value("true"))))).isTrue();
    assertThat(passes(anyOf("size", "\"1\"").anyOf("new", List.of(new Value("false"))))).isFalse();
    assertThat(passes(anyOf("colour", "1"))).isFalse();
  }

  @Test
  void wholeNumbersThatShareADoubleStayApart() {
    assertThat(passes(anyOf("dealer", "9007199254740993"))).isTrue();
    assertThat(passes(anyOf("dealer", "9007199254740992"))).isFalse();
    assertThat(passes(new Where().between("dealer", null, new Value("9007199254740992"))))
        .isFalse();
  }

  @Test
  void aRangeIncludesItsEndsAndTakesOnlyNumbers() {
    assertThat(passes(new Where().between("price", new Value("80"), new Value("80")))).isTrue();
    assertThat(passes(new Where().between("price", new Value("80.01"), null))).isFalse();
    assertThat(passes(new Where().between("price", null, new Value("79.99")))).isFalse();
    assertThat(passes(new Where().between("size", null, null))).isFalse();
  }

  @Test
  void theCapIsTheLastRankWithinTheDistance() {
    for (double meters : new double[] {1e-9, 1, 356.1, 25_000, 20_015_114}) {
      double cap = Sphere.largestRankWithin(meters);
      assertThat(Sphere.meters(cap)).isLessThanOrEqualTo(meters);
      assertThat(Sphere.meters(Math.nextUp(cap))).isGreaterThan(meters);
    }
    assertThat(Sphere.largestRankWithin(3e7)).isInfinite();
  }

  @Test
  void strikingAPostLeavesTheRestOfAFill() {
    byte[] record = FILL.toRecord();
    Fill.strike(record, 0, record.length, position -> position == 7);
    Fill struck = Fill.read(record, 0, record.length);
    assertThat(struck.posts()).extracting(Fill.Post::isStruck).containsExactly(true, false);
    assertThat(struck.entries()).usingRecursiveComparison().isEqualTo(FILL.entries());
    assertThat(Records.group(record, 0)).isEqualTo(3);
    assertThat(Fill.readAt(record, 0)).isEqualTo(90);
  }

  @Test
  void aDamagedRecordIsRefusedOrCanBeReadWhole() {
    Random random = new Random(1);
    byte[] remove = Removal.of(77, POST, Removal.Reason.WITHDRAWN);
    int refused = 0;
    for (byte[] sound :
        List.of(
            POST,
            SUBSCRIBE,
            remove,
            WIDEN.toRecord(),
            FILL.toRecord(),
            tagged(0, ALERTS),
            Removal.replaced(77, POST))) {
      Records.check(sound, 0, sound.length);
      for (int i = 0; i < 20_000; i++) {
        byte[] record =
            Arrays.copyOf(sound, i % 4 == 0 ? 1 + random.nextInt(sound.length) : sound.length);
        record[random.nextInt(record.length)] = (byte) random.nextInt(256);
        try {
          Records.check(record, 0, record.length);
        } catch (MalformedException _) {
          refused++;
          continue;
        }
        use(record);
      }
    }
    assertThat(refused).isBetween(10_000, 90_000);
  }

  private static void use(byte[] record) {
    byte[] where = SubscribeFacts.of(SUBSCRIBE, 0).where();
    if (RecordKind.POST.isAt(record, 0)) {
      var _ = PostFacts.of(record, 0);
      var _ = Where.passes(where, 0, where.length, record, 0);
    } else if (RecordKind.SUBSCRIBE.isAt(record, 0)) {
      where = SubscribeFacts.of(record, 0).where();
      var _ = Where.passes(where, 0, where.length, POST, 0);
      assertThat(Records.keywordsTo(record, 0)).isLessThanOrEqualTo(Records.wordsTo(record, 0));
    } else if (RecordKind.REMOVE.isAt(record, 0)) {
      var _ = codesOf(record);
      var _ = Records.id(record, 0, record.length);
    }
  }

  private static Where anyOf(String name, String... values) {
    return new Where().anyOf(name, Arrays.stream(values).map(Value::new).toList());
  }

  private static boolean passes(Where where) {
    byte[] filter = where.toBytes();
    return Where.passes(filter, 0, filter.length, POST, 0);
  }

  private static Attribute attribute(String name, String json) {
    return new Attribute(name, new Value(json));
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  @Test
  void aPostAndItsRemovesHaveTheirImpliedKeywordsInEveryKindOfBatch() {
    byte[] sought = ImpliedKeywords.of(anyOf("price", "8e1").toBytes());
    var phrases = new Phrases();
    phrases.add(sought);
    phrases.add(ImpliedKeywords.of(anyOf("price", "81").toBytes()));
    for (byte[] record :
        List.of(POST, Removal.of(7, POST, Removal.Reason.EXPIRED), Removal.replaced(7, POST))) {
      var routed = new RecordBatch(phrases);
      routed.add(8, record);
      var sliced = new RecordBatch();
      byte[] data = new WireWriter().bytes(record).toBytes();
      var whole = WholeTick.of(new Tick(1, 8, 0, 1, data, 0, data.length), phrases);
      assertThat(whole.slices(sliced, Phrases::new).next()).isTrue();

      for (RecordBatch batch : List.of(routed, sliced)) {
        assertThat(
                IntStream.range(0, batch.firstTerm(1))
                    .filter(batch::isLoose)
                    .mapToObj(t -> batch.termArray(0, t)))
            .containsExactly(sought);
      }
    }
  }

  @Test
  void aPostThatCameExpiredHasNoTermsInAnyBatch() {
    byte[] post =
        Records.post(
            0, 0, "red bike".getBytes(UTF_8), new PostFacts(false, 1, "", List.of()), new byte[0]);
    PostFacts.setOverdue(post, 0, true);
    byte[] edit = PostFacts.replacing(post);
    var phrases = new Phrases();
    phrases.add("red bike".getBytes(UTF_8));
    var batch = new RecordBatch(phrases);
    byte[] data = new WireWriter().bytes(edit).toBytes();
    var whole = WholeTick.of(new Tick(1, 1, 0, 1, data, 0, data.length), phrases);

    batch.add(1, edit);

    assertThat(batch.firstTerm(1)).isZero();
    assertThat(whole.slices(new RecordBatch(), Phrases::new).next()).isFalse();
  }
}
