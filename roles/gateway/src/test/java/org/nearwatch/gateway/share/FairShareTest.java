package org.nearwatch.gateway.share;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Outcome.Status;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.share.Pipeline.Copy;
import org.nearwatch.gateway.share.Pipeline.Poster;
import org.nearwatch.testkit.KnownBug;

class FairShareTest {
  private final List<Outcome> outcomes = new ArrayList<>();
  private Pipeline pipeline = new Pipeline(1);

  /** Takes 30% of the matcher's time. */
  private Poster ordinary() {
    return pipeline.poster(60, 0.015).steadily(20_000);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 2, 900, 0.2",
    "1, 2, 900, 1",
    "1, 64, 900, 1",
    "2, 4, 900, 1",
    "1, 8, 16000, 20",
    "1, 8, 16000, 64",
    "1, 8, 60, 0.1",
    "1, 8, 60, 0.015"
  })
  void aFloodTakesTheSpareTimeAndDelaysNobody(
      int gateways, int connections, int wordBytes, double millisEach) {
    pipeline = new Pipeline(gateways);
    Poster other = ordinary();
    pipeline.run(10);
    Poster flood = pipeline.poster(wordBytes, millisEach).greedily(connections, 500);
    pipeline.run(8);
    assertThat(other.worstMillis).as("before its price is known").isLessThan(2000);
    other.forget();
    flood.forget();
    pipeline.run(20);
    assertThat(other.worstMillis).isLessThan(300);
    assertThat(other.refused).isZero();
    assertThat(flood.usedMillis).isGreaterThan(0.5 * 20_000);
  }

  @ParameterizedTest
  @CsvSource({"2, 900, 0.2", "2, 900, 1", "4, 16000, 20"})
  void withoutKeysAFloodOfLongPostsDelaysNobody(int connections, int wordBytes, double millisEach) {
    pipeline = new Pipeline(2);
    Poster other = ordinary().withoutKey();
    pipeline.run(10);
    Poster flood = pipeline.poster(wordBytes, millisEach).withoutKey().greedily(connections, 500);
    pipeline.run(8);
    assertThat(other.worstMillis).as("before its price is known").isLessThan(2000);
    other.forget();
    flood.forget();
    pipeline.run(20);
    assertThat(other.worstMillis).isLessThan(300);
    assertThat(other.refused).isZero();
    assertThat(flood.usedMillis).isGreaterThan(0.5 * 20_000);
  }

  @Test
  void withoutKeysAFloodOfShortPostsIsABulkLoadThatOtherConnectionsPass() {
    Poster other = pipeline.poster(60, 0.015).withoutKey().steadily(1000);
    Poster flood = pipeline.poster(60, 0.1).withoutKey().greedily(64, 1000);
    pipeline.run(20);
    other.forget();
    pipeline.run(20);
    assertThat(flood.refused).isPositive();
    assertThat(other.refused).isZero();
    assertThat(other.worstMillis).isLessThan(2000);
  }

  @Test
  void withoutKeysAFloodOfShortPostsIsMetWithinEightSeconds() {
    assertThat(delayBesideAFloodOfShortPosts(8)).as("the other's delay after 8 s").isLessThan(2000);
  }

  @Test
  void withoutKeysAFloodOfShortPostsDelaysNobody() {
    assertThat(delayBesideAFloodOfShortPosts(20))
        .as("the other's delay once settled")
        .isLessThan(300);
  }

  private long delayBesideAFloodOfShortPosts(int afterSeconds) {
    Poster other = pipeline.poster(60, 0.015).withoutKey().steadily(1000);
    pipeline.poster(60, 0.1).withoutKey().greedily(64, 1000);
    pipeline.run(afterSeconds);
    other.forget();
    pipeline.run(20);
    assertThat(other.refused).isZero();
    return other.worstMillis;
  }

  /** The surge takes 90% of the matcher's time, and the way through the log is slow as well. */
  @Test
  void withoutKeysOneProgramsConnectionsAreNotHeldBackForEachOtherInASurge() {
    pipeline = new Pipeline(2);
    Poster posts = pipeline.poster(40, 0.006).withoutKey().steadily(40_000);
    Poster subscribes = pipeline.subscriber(0.002).withoutKey().steadily(2500);
    pipeline.run(10);
    posts.forget();
    pipeline.logMillis = 200;
    subscribes.aSecond = 30_000;
    for (int second = 1; second <= 10; second++) {
      posts.millisEach = Math.min(0.021, 0.006 + 0.005 * second);
      pipeline.run(1);
    }
    assertThat(posts.worstMillis).isLessThan(300);
    assertThat(posts.refused + subscribes.refused).isZero();
  }

  @Test
  void aFloodThroughOneGatewayDelaysNobodyAtAnother() {
    pipeline = new Pipeline(2);
    Poster other = ordinary();
    other.through = pipeline.gateways.subList(0, 1);
    Poster flood = pipeline.poster(900, 1);
    flood.through = pipeline.gateways.subList(1, 2);
    pipeline.run(5);
    flood.greedily(4, 500);
    pipeline.run(8);
    other.forget();
    pipeline.run(20);
    assertThat(other.worstMillis).isLessThan(300);
    assertThat(other.refused).isZero();
  }

  @Test
  void manyGreedyCallersGetEqualTimeWhateverTheirWritesCost() {
    Poster small = pipeline.poster(60, 0.015).steadily(100);
    List<Poster> greedy =
        Stream.of(0.1, 0.2, 0.4, 0.8)
            .map(each -> pipeline.poster(900, each).greedily(4, 200))
            .toList();
    pipeline.run(10);
    greedy.forEach(Poster::forget);
    small.forget();
    pipeline.run(20);
    assertThat(greedy).allMatch(each -> each.usedMillis > 0.2 * 20_000);
    assertThat(small.worstMillis).isLessThan(300);
  }

  @Test
  void aStreamThatTurnsDearIsSlowedToo() {
    Poster other = ordinary();
    Poster turncoat = pipeline.poster(16_000, 0.2).steadily(600);
    pipeline.run(10);
    turncoat.millisEach = 5;
    pipeline.run(10);
    other.forget();
    pipeline.run(10);
    assertThat(other.worstMillis).isLessThan(300);
    assertThat(other.refused).isZero();
    assertThat(turncoat.refused).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"1, 0.002", "1, 0.05", "8, 0.007"})
  void aLoneBulkLoadGetsAllTheTimeAndItsSmallRequestsPassIt(int gateways, double millisEach) {
    pipeline = new Pipeline(gateways);
    Poster load = pipeline.poster(20, millisEach).greedily(16 + 4 * gateways, 1000);
    Poster posts = pipeline.poster(20, millisEach).steadily(500);
    posts.caller = load.caller;
    pipeline.run(10);
    load.forget();
    posts.forget();
    pipeline.run(10);
    assertThat(load.usedMillis + posts.usedMillis).isGreaterThan(0.98 * 10_000);
    assertThat(load.worstLagMillis).isLessThan(2000);
    assertThat(posts.worstAnswerMillis).isLessThan(load.worstAnswerMillis / 2);
    assertThat(load.refused + posts.refused).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void postsAreSlowedBeforeResultsAreTwoSecondsBehind(int gateways) {
    pipeline = new Pipeline(gateways);
    Poster posts = pipeline.poster(60, 0.03).steadily(20_000);
    pipeline.run(10);
    pipeline.speed = 0.35;
    posts.forget();
    pipeline.run(30);
    assertThat(posts.worstLagMillis).isLessThan(2000);
    assertThat(posts.usedMillis).isGreaterThan(0.98 * 0.35 * 30_000);
    assertThat(posts.refused).isPositive();
    pipeline.speed = 1;
    pipeline.run(15);
    posts.forget();
    pipeline.run(5);
    assertThat(posts.worstMillis).isLessThan(100);
  }

  /** Among hundreds of matchers, one is always busy with a move, and some group is always late. */
  @Test
  void aLoneWriterWhoPicksGatewaysAtRandomSeldomWaitsForOneBusyCopy() {
    pipeline = new Pipeline(9);
    pipeline.idleMatchers = 9;
    pipeline.slowerCopy(0.11);
    pipeline.logMillis = 400;
    Poster posts = pipeline.poster(40, 0.002).steadily(50_000);
    posts.through = new Random(1).ints(5000, 0, 9).mapToObj(pipeline.gateways::get).toList();
    pipeline.run(20);
    posts.forget();
    pipeline.run(30);
    assertThat(posts.slow).as("those of its 1,500 requests that waited").isLessThan(15);
  }

  @Test
  void aGroupThatIsSomeSecondsBehindAmongIdleOnesRefusesNothing() {
    pipeline = new Pipeline(8);
    pipeline.idleMatchers = 9;
    Poster posts = pipeline.poster(60, 0.03).steadily(20_000);
    pipeline.run(10);
    for (double speed : new double[] {0.35, 0.35, 0.35, 0.35, 0.35, 0.625, 0.625, 0.625, 1, 1, 1}) {
      pipeline.speed = speed;
      pipeline.run(3);
    }
    assertThat(posts.worstMillis).isGreaterThan(6000);
    assertThat(posts.refused).isZero();
  }

  @Test
  void aStallAndTheCatchingUpHoldUpNobodyWhoNeedsUnderHalfTheTime() {
    List<Poster> posters = List.of(ordinary(), pipeline.poster(16_000, 0.2).steadily(300));
    pipeline.run(10);
    posters.forEach(Poster::forget);
    pipeline.speed = 0;
    pipeline.run(20);
    pipeline.speed = 1;
    pipeline.run(30);
    assertThat(posters).allMatch(each -> each.refused == 0 && each.worstAnswerMillis < 1000);
  }

  /** As in an election. When it ends, the last bills show idle nodes. */
  @ParameterizedTest
  @ValueSource(ints = {3000, 3900, 6000})
  void aFloodThatHasWaitedOutAStallIsNotLetInWhole(int stallMillis) {
    Poster other = ordinary();
    Poster flood = pipeline.poster(16_000, 20).greedily(24, 60);
    pipeline.run(12);
    other.forget();
    pipeline.speed = 0;
    pipeline.world.runFor(stallMillis);
    pipeline.speed = 1;
    pipeline.run(40);
    assertThat(other.worstMillis).isLessThan(stallMillis + 1000);
    assertThat(other.refused).isZero();
    assertThat(flood.refused).isPositive();
  }

  /** As on crowded cores. The way is so long that the budget has no room for a sudden batch. */
  @Test
  void aLightCallersBatchIsNotRefusedWhileAFloodIsServed() {
    pipeline.logMillis = 900;
    pipeline.stepMillis = 1200;
    Poster other = pipeline.poster(900, 1).steadily(200);
    Poster flood = pipeline.poster(16_000, 100).greedily(24, 60);
    pipeline.run(12);
    for (int batch = 0; batch < 3; batch++) {
      other.send(400, _ -> {});
      pipeline.run(5);
    }
    assertThat(other.refused).isZero();
    assertThat(flood.refused).isPositive();
  }

  @Test
  void catchingUpAfterAFaultRefusesNoPost() {
    pipeline = new Pipeline(8);
    pipeline.speed = 0;
    Poster posts = pipeline.poster(60, 1.0 / 30).steadily(20_000);
    pipeline.run(20);
    pipeline.speed = 1;
    pipeline.run(60);
    assertThat(posts.refused).isZero();
  }

  @Test
  void aClusterThatIsSlowForSomeSecondsRefusesNoSmallCaller() {
    List<Poster> small =
        Stream.generate(() -> pipeline.poster(60, 0.2).greedily(1, 2)).limit(300).toList();
    pipeline.run(3);
    pipeline.speed = 0.01;
    pipeline.run(6);
    pipeline.speed = 1;
    pipeline.run(10);
    assertThat(small)
        .anyMatch(each -> each.worstAnswerMillis >= FairShare.PATIENCE_MILLIS)
        .allMatch(each -> each.refused == 0);
  }

  /** 800 posts a second for a matcher of 200. */
  private Poster unbilledLoad() {
    pipeline.billsShowTheLoad = false;
    return pipeline.poster(60, 5).steadily(800);
  }

  @Test
  void aLoadThatNoBillShowsIsUnderFifteenSecondsBehind() {
    Poster posts = unbilledLoad();
    pipeline.run(300);
    posts.forget();
    pipeline.run(100);
    assertThat(posts.worstLagMillis).isLessThan(15_000);
    assertThat(posts.usedMillis).isGreaterThan(0.75 * 100_000);
  }

  @Test
  void aLoadThatNoBillShowsIsUnderFifteenSecondsBehindFromItsStart() {
    Poster posts = unbilledLoad();
    pipeline.run(300);
    assertThat(posts.worstLagMillis).as("the first peak").isLessThan(15_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void postsThatAreMatchedByHundredsASecondAreSlowedToThatByTwoGateways(boolean billed) {
    pipeline = new Pipeline(2);
    pipeline.billsShowTheLoad = billed;
    Poster posts = pipeline.poster(60, 5).steadily(800);
    pipeline.run(300);
    posts.forget();
    pipeline.run(100);
    assertThat(posts.usedMillis).isGreaterThan(0.75 * 100_000);
    assertThat(posts.worstLagMillis).as("the lag once settled").isLessThan(15_000);
  }

  /** With idle matchers, the load falls on one group of many. */
  @ParameterizedTest
  @CsvSource({
    "8, true, 0, 5, 800",
    "8, false, 0, 5, 800",
    "8, true, 9, 5, 800",
    "4, true, 0, 50, 100",
    "4, false, 0, 5, 4000",
    "2, true, 9, 0.05, 80000"
  })
  void noLoadIsEverFifteenSecondsBehind(
      int gateways, boolean billed, int idleMatchers, double millisEach, int aSecond) {
    pipeline = new Pipeline(gateways);
    pipeline.billsShowTheLoad = billed;
    pipeline.idleMatchers = idleMatchers;
    Poster posts = pipeline.poster(60, millisEach).steadily(aSecond);
    pipeline.run(60);
    assertThat(pipeline.best.worstLagMillis).isLessThan(15_000);
    assertThat(posts.usedMillis).isGreaterThan(0.98 * 60_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void norAreWholeBatchesThatSeemToCostNothing(int gateways) {
    pipeline = new Pipeline(gateways);
    pipeline.billsShowTheLoad = false;
    Poster small = pipeline.poster(60, 0.5).steadily(50);
    Poster batches = pipeline.poster(60, 0.5).greedily(32, 1000);
    pipeline.run(60);
    assertThat(pipeline.best.worstLagMillis).isLessThan(15_000);
    assertThat(batches.refused).isPositive();
    assertThat(small.refused).isZero();
  }

  @Test
  @KnownBug(
      value = "each gateway lets a new caller's first writes in at their estimate",
      failsWith = "[the first peak]")
  void norAreBatchesOfVeryDearPostsThatBeginAtEightGatewaysAtOnce() {
    pipeline = new Pipeline(8);
    pipeline.poster(60, 5).greedily(32, 1000);
    pipeline.run(40);
    assertThat(pipeline.best.worstLagMillis).as("no worse than is known").isLessThan(26_000);
    assertThat(pipeline.best.worstLagMillis).as("the first peak").isLessThan(15_000);
  }

  @Test
  void norIsALoadThatIsMatchedInStepsOfSeconds() {
    pipeline = new Pipeline(2);
    pipeline.billsShowTheLoad = false;
    pipeline.stepMillis = 2000;
    pipeline.poster(60, 5).steadily(400);
    pipeline.run(100);
    assertThat(pipeline.best.worstLagMillis).isLessThan(15_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aLongStallRefusesNobodyWhoNeedsUnderHalfTheTime(int gateways) {
    pipeline = new Pipeline(gateways);
    Poster posts = pipeline.poster(60, 0.02).steadily(20_000);
    pipeline.run(10);
    pipeline.speed = 0;
    pipeline.run(70);
    pipeline.speed = 1;
    pipeline.run(60);
    assertThat(posts.refused).isZero();
  }

  /** The copies match 280,000 and 140,000 writes a second. */
  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aBulkLoadGoesAtTheSpeedOfTheSlowestCopyAndPostsPass(int gateways) {
    pipeline = new Pipeline(gateways);
    Copy slow = pipeline.slowerCopy(0.5);
    Poster load = pipeline.subscriber(1.0 / 280).steadily(200_000);
    Poster posts = pipeline.poster(60, 1.0 / 280).steadily(6000);
    pipeline.run(60);
    slow.worstLagMillis = 0;
    load.sent = 0;
    pipeline.run(100);
    assertThat(load.sent).isGreaterThan(100 * 130_000);
    assertThat(posts.refused).isZero();
    assertThat(slow.worstLagMillis).as("the slow copy's lag").isLessThanOrEqualTo(3000);
  }

  /** The copies match 120,000 and 30,000 writes a second. */
  @Test
  void churnAndAWholeSurgeOnOneGatewayPassThoughACopyLags() {
    Copy slow = pipeline.slowerCopy(0.25);
    Poster subscribes = pipeline.subscriber(1.0 / 120).steadily(2500);
    Poster posts = pipeline.poster(60, 1.0 / 120).steadily(60_000);
    pipeline.run(200);
    subscribes.aSecond = 32_500;
    pipeline.run(10);
    subscribes.aSecond = 2500;
    pipeline.run(60);
    assertThat(subscribes.refused + posts.refused).isZero();
    assertThat(slow.worstLagMillis).isGreaterThan(60_000);
  }

  /** The matcher takes 200,000 writes a second. */
  @Test
  void aFloodIsMetBeforeItOutrunsARoutersMemoryAndNoSubscribeIsRefused() {
    pipeline = new Pipeline(12);
    Poster subscribes = pipeline.subscriber(1.0 / 200).steadily(2400);
    Poster posts = pipeline.poster(60, 1.0 / 200).steadily(60_000);
    pipeline.run(10);
    posts.forget();
    posts.aSecond = 400_000;
    pipeline.run(30);
    assertThat(pipeline.best.worstLagPositions).isLessThan(400_000);
    assertThat(posts.usedMillis).isGreaterThan(0.75 * 30_000);
    posts.aSecond = 60_000;
    pipeline.run(10);
    assertThat(posts.refused).isPositive();
    posts.refused = 0;
    posts.aSecond = 150_000;
    pipeline.run(10);
    posts.aSecond = 0;
    pipeline.run(5);
    assertThat(posts.refused).as("posts refused after the flood").isZero();
    assertThat(subscribes.refused).as("subscribes refused").isZero();
  }

  @Test
  void removalsGoPastTheirCallersWaitingPosts() {
    Poster flood = pipeline.poster(900, 1).greedily(64, 500);
    Poster removals =
        pipeline.new Poster(Write.draft(new byte[] {1}, null, null, new byte[0]), 0.01);
    removals.caller = flood.caller;
    removals.steadily(100);
    pipeline.run(10);
    assertThat(flood.refused).isPositive();
    assertThat(removals.worstAnswerMillis).isLessThan(30);
  }

  @Test
  void aBatchKeepsItsOrderAndIsAnsweredInTimeWithItsLastWritesRefused() {
    pipeline.poster(60, 0.015).steadily(50);
    pipeline.poster(16_000, 10).send(1000, outcomes::addAll);
    pipeline.run(5);
    assertThat(outcomes).hasSize(1000).extracting(Outcome::status).isSorted();
    assertThat(outcomes.getLast().status()).isEqualTo(Status.OVER_SHARE);
    assertThat(outcomes)
        .filteredOn(Outcome::isInFeed)
        .hasSizeGreaterThan(200)
        .extracting(Outcome::position)
        .isSorted();
  }

  @Test
  void aLoneWritersOnlyBatchIsStoredWhole() {
    pipeline.poster(16_000, 10).send(1000, outcomes::addAll);
    pipeline.run(5);
    assertThat(outcomes).hasSize(1000).allMatch(Outcome::isInFeed);
  }

  @Test
  void aBatchIsStoredInTimeThoughNothingIsMatched() {
    pipeline.speed = 0;
    pipeline.poster(16_000, 5).send(1000, outcomes::addAll);
    pipeline.run(5);
    assertThat(outcomes).hasSize(1000).allMatch(Outcome::isInFeed);
  }

  @Test
  void aLaterRunOfABatchWaitsOnlyForWhatIsLeftOfItsTime() {
    pipeline.poster(16_000, 10).send(1000, pipeline.loop.nowMillis() - 3900, outcomes::addAll);
    pipeline.run(1);
    assertThat(outcomes).hasSize(1000);
  }

  @Test
  void aRetryOfStoredPostsDoesNotWaitForAFeedThatRests() {
    pipeline.status = Status.DUPLICATE;
    pipeline.poster(16_000, 5).send(1000, outcomes::addAll);
    pipeline.run(1);
    assertThat(outcomes).hasSize(1000);
  }

  @Test
  void nothingOfABatchIsSentAfterAPieceThatMayYetBeStored() {
    pipeline.status = Status.UNKNOWN;
    Poster poster = pipeline.poster(16_000, 5);
    poster.send(1000, outcomes::addAll);
    pipeline.run(1);
    assertThat(poster.sent).isLessThan(50);
    assertThat(outcomes).hasSize(1000).allMatch(each -> each.status() == Status.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRestOfABatchIsDroppedAfterAPauseOrOnceItsCallerHasLeft(boolean paused) {
    Poster poster = pipeline.poster(16_000, 5);
    poster.send(1000, outcomes::addAll);
    pipeline.run(1);
    long before = poster.sent;
    pipeline.gatewaysWerePaused = paused;
    poster.hasLeft = !paused;
    pipeline.world.await("its end", 100, () -> !outcomes.isEmpty());
    pipeline.run(6);
    assertThat(poster.sent).isEqualTo(before);
    assertThat(outcomes).hasSize(1000).last().extracting(Outcome::status).isEqualTo(Status.UNKNOWN);
  }
}
