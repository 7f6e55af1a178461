package org.nearwatch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.testkit.KnownBug;

/** The position that a gateway's proof of freshness rests on. */
class ServedTest {
  private final Rig rig =
      new Rig(1, 2, 1, new DeliveryLimits(100_000, 1000, 1 << 28, /* keptBytes= */ 0));
  private final List<SubscriptionKey> keys = rig.subscribeMany(20, 1, 2);

  ServedTest() {
    rig.traffic = () -> rig.postNearer(1);
    rig.world.runFor(500);
  }

  /** With no room to keep bodies, each new watch asks again after its first result. */
  @Test
  void watchesThatResumeOneAfterAnotherDoNotHoldItBack() {
    rig.delayRequests(10);
    ArrayDeque<CheckedSink> open = new ArrayDeque<>();
    for (int second = 0; second < 5; second++) {
      long before = rig.feed.position();
      for (int millis = 0; millis < 1000; millis += 5) {
        open.addLast(rig.watch(keys.subList(0, 1), 0, /* delta= */ false, 50));
        if (open.size() > 100) {
          open.removeFirst().stream.close();
        }
        rig.world.runFor(5);
      }
      assertThat(open.getFirst().progress).isGreaterThan(before);
      assertThat(rig.client.served()).as("second %d", second).isGreaterThan(before);
    }
  }

  @Test
  void itStandsUntilTheNextCopyHasAnswered() {
    rig.awaitFresh(rig.watch(keys), 1000);
    rig.delayRequests(1000);
    rig.world.node(rig.serving().spec.address()).kill();
    long lost = rig.feed.position();

    rig.world.runFor(900);
    assertThat(rig.client.position()).isGreaterThan(lost);
    assertThat(rig.client.served()).isLessThanOrEqualTo(lost);

    rig.world.await("the next copy", 2000, () -> rig.client.served() > lost);
  }

  /** The children's copies have been on offer, and fresh, for as long as the plan was late. */
  @Test
  void aSplitThatIsHeardOfLateCountsOnlyOnceTheChildrenHaveAnswered() {
    CheckedSink sink = rig.watch(keys);
    rig.awaitFresh(sink, 1000);
    rig.delayRequests(1000);
    Branch halves = new Branch.Fork(new Split.Hash(1), new Branch.Leaf(2), new Branch.Leaf(3));
    rig.change(3000, new Step.SplitGroup(1, halves, "test"));
    long split = rig.feed.position();

    rig.world.runFor(3900);
    assertThat(sink.position).isLessThanOrEqualTo(split);
    assertThat(rig.client.served()).isLessThanOrEqualTo(split);

    rig.world.await("the children", 2000, () -> rig.client.served() > split);
  }

  @Test
  void parentsThatLagServeUntilTheirChildrenExist() {
    Branch halves = new Branch.Fork(new Split.Hash(1), new Branch.Leaf(2), new Branch.Leaf(3));
    CheckedSink sink = rig.watch(keys);
    rig.matchers.forEach(matcher -> matcher.lagTicks = 4000 / Rig.TICK_MILLIS);
    for (Step step :
        List.of(new Step.SplitGroup(1, halves, "test"), new Step.MergeGroups(2, 3, 4, "test"))) {
      rig.world.runFor(6000);
      long earlier = rig.feed.position();
      rig.world.runFor(2000);
      rig.change(0, step);
      rig.world.runFor(3000);

      assertThat(sink.progress).isGreaterThanOrEqualTo(earlier);
      assertThat(rig.client.served()).isGreaterThanOrEqualTo(earlier);
      assertThat(rig.client.groupsWithoutCopy()).isZero();
      assertThat(rig.client.reachesEveryGroup()).isTrue();
      long askedAt = rig.gatewayMillis();
      keys.forEach(key -> assertThat(rig.read(key, earlier)).isInstanceOf(ReadOutcome.Found.class));
      assertThat(rig.gatewayMillis() - askedAt).isLessThan(500);
      rig.awaitFresh(sink, 4500);
    }
  }

  @Test
  void aStreamThatClosesWhileItResumesDoesNotHoldItBack() {
    CheckedSink sink = rig.watch(keys);
    rig.awaitFresh(sink, 1000);
    rig.delayRequests(3000);
    rig.world.node(rig.serving().spec.address()).kill();
    rig.world.runFor(500);

    sink.stream.close();

    long end = rig.feed.position();
    rig.world.await("the end of the feed", 500, () -> rig.client.served() >= end);
  }

  /** As after a power cut of every machine, when all the clients come back at once. */
  @Test
  void aStreamThatHasNoFirstResultHoldsItBack() {
    rig.delayRequests(5000);
    long opened = rig.feed.position();
    CheckedSink sink = rig.watch(keys, opened, /* delta= */ true, 50);

    while (sink.results < keys.size()) {
      assertThat(rig.client.served()).isLessThanOrEqualTo(opened);
      rig.world.runFor(1);
    }

    assertThat(rig.client.position()).isGreaterThan(opened);
    rig.world.await("the next review", 200, () -> rig.client.served() > opened);
  }

  @Test
  void aFirstResultIsOverdueEvenIfTheFeedRests() {
    rig.traffic = () -> {};
    rig.world.runFor(500);
    long end = rig.feed.position();
    rig.delayRequests(5000);
    rig.watch(keys);

    rig.world.runFor(1000);
    assertThat(rig.client.served()).isEqualTo(end);
    rig.world.runFor(800);
    assertThat(rig.client.served()).isLessThan(end);

    rig.world.await("the results", 4000, () -> rig.client.served() == end);
  }

  @Test
  void aResultThatWaitsInTheGatewayIsOwedFromWhereItsLastOneHeld() {
    Rig four = new Rig(4, 4);
    CheckedSink sink = four.watch(List.of(four.subscribe(1, 1), four.subscribe(3, 1)));
    four.awaitFresh(sink, 200);
    four.matchers.subList(0, 2).forEach(matcher -> matcher.lagTicks = 60);
    four.traffic = () -> List.of(1, 3).forEach(four::postNearer);
    for (int n = 0; n < 500; n++) {
      four.world.runFor(10);
      assertThat(sink.isBehind(four.client.served())).as("at %d", four.client.served()).isFalse();
    }
    assertThat(four.client.served()).isGreaterThan(four.feed.position() / 2);
  }

  /** The late group has no news, so every result is fresh, but it must catch up for progress. */
  @Test
  void progressIsWithinTwoSecondsWhileResultsAreProvenFresh() {
    Rig four = new Rig(4, 4);
    CheckedSink sink = four.watch(List.of(four.subscribe(1, 1), four.subscribe(3, 1)));
    four.awaitFresh(sink, 200);
    four.matchers.subList(0, 2).forEach(matcher -> matcher.lagTicks = 1400 / Rig.TICK_MILLIS);
    four.traffic = () -> four.postNearer(3);
    List<Long> ends = new ArrayList<>();
    for (int tenth = 0; tenth < 100; tenth++) {
      ends.add(four.feed.position());
      four.world.runFor(100);
      if (tenth >= 19 && four.client.served() >= ends.get(tenth - 17)) {
        assertThat(sink.progress)
            .as("at %d00 ms", tenth)
            .isGreaterThanOrEqualTo(ends.get(tenth - 19));
      }
    }
  }

  /** The other group has news in every tick, or so seldom that each would run far ahead. */
  @ParameterizedTest
  @ValueSource(ints = {1, 150})
  void aGroupThatStaysLateDelaysProgressByLittleMoreThanItsLag(int ticksAPost) {
    Rig four = new Rig(4, 4);
    CheckedSink sink = four.watch(List.of(four.subscribe(1, 1), four.subscribe(3, 1)));
    four.awaitFresh(sink, 200);
    four.matchers.subList(0, 2).forEach(matcher -> matcher.lagTicks = 1400 / Rig.TICK_MILLIS);
    four.traffic =
        () -> {
          four.feed.post(0, 0, "unwatched", 1);
          if (four.feed.ticks.size() % ticksAPost == 0) {
            List.of(1, 3).forEach(four::postNearer);
          }
        };
    four.world.runFor(6000);
    List<Long> ends = new ArrayList<>();
    for (int tenth = 0; tenth < 100; tenth++) {
      ends.add(four.feed.position());
      four.world.runFor(100);
      if (tenth >= 17) {
        assertThat(Math.min(sink.progress, four.client.served()))
            .as("at %d00 ms", tenth)
            .isGreaterThanOrEqualTo(ends.get(tenth - 17));
      }
    }
  }

  /** The same lag, but on the way from the group's matchers to the gateway. */
  @Test
  void aGroupBehindASlowLinkDelaysProgressByLittleMoreThanItsLag() {
    watchBehindASlowLink(1);
  }

  @Test
  @KnownBug(
      value = "late credit makes a matcher send at every 32nd tick, however long those take",
      failsWith = "ms] Expecting actual:")
  void soItDoesIfTicksAreFew() {
    watchBehindASlowLink(3);
  }

  private static void watchBehindASlowLink(int periodsATick) {
    int[] periods = {0};
    Rig four = new Rig(4, 4);
    List<SubscriptionKey> both = four.subscribeMany(20, 1, 3);
    both.addAll(four.subscribeMany(20, 3, 3));
    CheckedSink sink = four.watch(both);
    four.awaitFresh(sink, 200);
    four.traffic =
        () -> {
          if (++periods[0] % periodsATick == 0) {
            List.of(1, 3).forEach(four::postNearer);
          }
        };
    for (int millis = 300; millis <= 1200; millis += 300) {
      for (TestMatcher far : four.matchers.subList(0, 2)) {
        four.world.network().delayOneWay(far.spec.address(), Rig.GATEWAY.address(), millis);
      }
      four.world.runFor(700);
    }
    four.world.runFor(6000);
    List<Long> ends = new ArrayList<>();
    for (int tenth = 0; tenth < 100; tenth++) {
      ends.add(four.feed.position());
      four.world.runFor(100);
      if (tenth >= 19) {
        assertThat(sink.progress)
            .as("at %d00 ms", tenth)
            .isGreaterThanOrEqualTo(ends.get(tenth - 19));
      }
    }
  }

  @Test
  void neitherASlowReaderNorAPositionInTheFutureHoldsItBack() {
    CheckedSink stopped = rig.watch(keys);
    stopped.allow(0);
    CheckedSink slow = rig.watch(keys);
    rig.watch(keys, rig.feed.position() + 1_000_000, /* delta= */ true, 50);

    for (int second = 0; second < 10; second++) {
      long before = rig.feed.position();
      slow.allow(3);
      rig.world.runFor(1000);
      assertThat(rig.client.served()).as("second %d", second).isGreaterThan(before);
    }
  }
}
