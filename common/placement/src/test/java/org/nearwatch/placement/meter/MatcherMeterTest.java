package org.nearwatch.placement.meter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Picks;
import org.nearwatch.placement.cost.CostCause;

/** One real engine under a meter. */
class MatcherMeterTest implements CopyStates {
  private static final int GROUP = 7;
  private static final int CITY = 2_000_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Engine engine = new Engine();
  private final RecordBatch batch = new RecordBatch();
  private final MatcherMeter meter = new MatcherMeter(this, () -> 1 << 30, 0);

  private IntPredicate passes = _ -> true;
  private long position;
  private long nowMillis;
  private long feedMillis = 1;

  MatcherMeterTest() {
    meter.add(GROUP, engine, 0);
  }

  private void subscribe(int count, int spread, int words, int lane) {
    for (int i = 0; i < count; i++) {
      String word = "w" + random.nextInt(words);
      byte[] record =
          Records.subscribe(near(spread), near(spread), 10, word.getBytes(UTF_8), new byte[0]);
      Records.stamp(record, 0, Terms.of(word), lane, GROUP);
      batch.add(++position, record);
    }
  }

  private void post(int count, int words) {
    for (int i = 0; i < count; i++) {
      byte[] word = ("w" + random.nextInt(words)).getBytes(UTF_8);
      batch.add(++position, Records.post(near(CITY), near(CITY), word, new byte[0]));
    }
  }

  private int near(int spread) {
    return random.nextInt(-spread, spread + 1);
  }

  /** Ends a second of the matcher's clock, in which it got through so much of the feed. */
  private CopyReport second(long ofTheFeedMillis) {
    Picks picks = new Picks();
    for (int record = 0; record < batch.size(); record++) {
      if (batch.kind(record) != RecordKind.POST) {
        picks.add(record);
        continue;
      }
      for (int term = batch.firstTerm(record); term < batch.firstTerm(record + 1); term++) {
        if (passes.test(batch.term(term))) {
          picks.addTerm(record, term);
        }
      }
    }
    engine.apply(batch, picks);
    feedMillis += ofTheFeedMillis;
    meter.received(picks.size());
    meter.observe(GROUP, batch, picks, position, feedMillis);
    meter.charge(GROUP, 1);
    batch.clear();
    WireWriter out = new WireWriter();
    nowMillis += 1000;
    meter.close(nowMillis, 0.1).write(out);
    return LoadReport.read(new WireReader(out.toBytes())).copies().getFirst();
  }

  private CopyReport seconds(int count, int posts, int words) {
    CopyReport report = null;
    for (int i = 0; i < count; i++) {
      post(posts, words);
      report = second(1000);
    }
    return report;
  }

  private SplitOffer offer(int pieces) {
    WireWriter out = new WireWriter();
    meter.price(new SplitAsk(GROUP, pieces, false, true), random).write(out);
    return SplitOffer.read(new WireReader(out.toBytes()));
  }

  @Test
  void aLoopThatGetsHalfACoreSaysSoButOneFreezeCountsForLittle() {
    meter.ran(1_000_000, 20_000_000_000L);
    assertThat(meter.close(nowMillis += 21_000, 0.5).core()).isGreaterThan(0.95);

    for (int second = 0; second < 120; second++) {
      meter.ran(400_000_000, 800_000_000);
      meter.close(nowMillis += 1000, 0.4);
    }

    assertThat(meter.interim().core()).isBetween(0.5, 0.52);
  }

  @Test
  void aShiftOfLevelIsSeenInThreeSecondsAndASpikeHardlyAtAll() {
    seconds(30, 100, 1);

    assertThat(seconds(1, 1000, 1).forecast().get(CostCause.PROBE)).isLessThan(140);
    assertThat(seconds(30, 100, 1).forecast().get(CostCause.PROBE))
        .isCloseTo(100, withinPercentage(1));
    assertThat(seconds(3, 1000, 1).forecast().get(CostCause.PROBE))
        .isCloseTo(1000, withinPercentage(1));
  }

  @Test
  void aCopyThatIsBehindReportsWhatKeepingUpWouldTake() {

    second(0);
    CopyReport report = null;
    for (int i = 0; i < 80; i++) {
      post(100, 1);
      report = second(100);
    }

    assertThat(report.forecast().get(CostCause.PROBE)).isCloseTo(1000, withinPercentage(1));
  }

  @Test
  void aLongPostCountsForEachOfItsDistinctTerms() {
    second(0);
    CopyReport report = null;
    for (int i = 0; i < 5; i++) {
      postListings(100, "w0 w1");
      report = second(1000);
    }

    assertThat(report.forecast().get(CostCause.PROBE)).isCloseTo(100, withinPercentage(1));
    assertThat(report.forecast().get(CostCause.TERM)).isCloseTo(100 * 99, withinPercentage(1));
  }

  @Test
  void aPhraseLateInLongPostsIsPricedWhereItsSubscribersAre() {
    passes = term -> term == Terms.of("w0 w99");
    for (int i = 0; i < 1000; i++) {
      byte[] keyword = (i % 10 == 0 ? "w0 w99" : "w1 w98").getBytes(UTF_8);
      int lat = (i % 10 == 0 ? CITY : -CITY) / 2 + near(CITY / 2);
      batch.add(++position, Records.subscribe(lat, near(CITY / 8), 10, keyword, new byte[0]));
    }
    for (int i = 0; i < 5; i++) {
      postListings(5000, "w0 w99");
      second(1000);
    }

    // Only the tenth in the north has matches, so half the load is far less than half the size.
    assertThat(offer(2).shares().getLast().size()).isLessThan(0.3);
  }

  /** Each has the same hundred words twice, and then an ending. */
  private void postListings(int count, String ending) {
    String words = IntStream.range(0, 100).mapToObj(i -> "w" + i + " ").collect(joining());
    byte[] text = (words + words + ending).getBytes(UTF_8);
    for (int i = 0; i < count; i++) {
      batch.add(++position, Records.post(near(CITY), near(CITY), text, new byte[0]));
    }
  }

  @Test
  void aCrowdsWorkIsForecastToFade() {
    for (int i = 0; i < 5; i++) {
      subscribe(500, 1000, 1, 1);
      assertThat(seconds(1, 500, 1).crowding()).isTrue();
    }
    double forecast = seconds(2, 500, 1).forecast().get(CostCause.INSERTION);
    long before = engine.insertions();

    assertThat(seconds(20, 500, 1).crowding()).isFalse();

    double actual = (engine.insertions() - before) / 20.0;
    assertThat(before / 7.0).as("the rate so far").isGreaterThan(4 * actual);
    assertThat(forecast).isBetween(actual / 2, 2 * actual);
  }

  @Test
  void smallCirclesAreCutByAreaIntoEvenPieces() {
    subscribe(3000, CITY, 2, 0);
    seconds(20, 1000, 2);

    SplitOffer offer = offer(6);

    assertThat(((Branch.Fork) offer.tree()).split())
        .isInstanceOfAny(Split.Latitude.class, Split.Longitude.class);
    assertThat(offer.shares()).hasSize(6).allMatch(share -> share.load() < 0.3);
  }

  @Test
  void circlesThatCoverEachOtherAreCutByKeyword() {
    subscribe(3000, CITY / 10, 200, 0);
    seconds(4, 500, 200);

    SplitOffer offer = offer(2);

    assertThat(((Branch.Fork) offer.tree()).split()).isInstanceOf(Split.Keyword.class);
    assertThat(offer.keywordPrice()).isLessThan(offer.areaPrice());
  }

  @Test
  void aCrowdOnOnePinWithOneWordIsCutByHash() {
    subscribe(3000, 0, 1, 0);
    seconds(3, 100, 1);

    assertThat(((Branch.Fork) offer(2).tree()).split()).isInstanceOf(Split.Hash.class);
  }

  @Test
  void anEmptyGroupHasNoSplitToOffer() {
    assertThat(offer(4).shares()).hasSize(1);
  }

  @Override
  public boolean isLive(int group) {
    return true;
  }

  @Override
  public boolean isDurable(int group) {
    return true;
  }

  @Override
  public int watchers(int group) {
    return 0;
  }

  @Override
  public long planPosition() {
    return 0;
  }
}
