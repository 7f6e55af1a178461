package org.nearwatch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.SubscriptionKey;

class LagTest {
  private static final int TICKS_A_SECOND = 1000 / Rig.TICK_MILLIS;

  @Test
  void aSlowCopyCountsAsACopyAndOnlyTwoAsAGroup() {
    Rig rig = busyRig(2, 1);
    rig.matchers.getFirst().lagTicks = 2 * TICKS_A_SECOND;
    rig.world.runFor(5000);
    assertThat(rig.client.lags().slowestCopy()).isBetween(1800L, 2200L);
    assertThat(rig.client.lags().slowestGroup()).isLessThan(300);
    rig.matchers.getLast().lagTicks = TICKS_A_SECOND;
    rig.world.runFor(3000);
    assertThat(rig.client.lags().slowestGroup()).isBetween(800L, 1200L);
  }

  @Test
  void theMedianLagsOnlyWhenMostGroupsDo() {
    Rig rig = busyRig(5, 5);
    rig.matchers.subList(0, 3).forEach(matcher -> matcher.lagTicks = TICKS_A_SECOND);
    rig.world.runFor(4000);
    assertThat(rig.client.lags().slowestGroup()).isGreaterThan(800);
    assertThat(rig.client.lags().medianGroup()).isLessThan(300);
    rig.matchers.get(3).lagTicks = TICKS_A_SECOND;
    rig.world.runFor(4000);
    assertThat(rig.client.lags().medianGroup()).isBetween(800L, 1200L);
  }

  @Test
  void aFrozenOrDeadMatcherNeverCountsAsLag() {
    Rig rig = busyRig(4, 4);
    rig.matchers.getFirst().node.setPaused(true);
    rig.matchers.get(2).node.cutPower();
    for (int n = 0; n < 100; n++) {
      rig.world.runFor(100);
      assertThat(rig.client.lags().slowestCopy()).isLessThan(800);
      assertThat(rig.client.lags().slowestGroup()).isLessThan(300);
    }
  }

  @Test
  void aPositionIsMatchedOnceEachGroupHasOneCopyThere() {
    Rig rig = busyRig(4, 4);
    rig.matchers.subList(0, 2).forEach(matcher -> matcher.stalled = true);
    long position = positionSoon(rig);
    rig.world.runFor(30_000);
    assertThat(rig.client.matched()).isLessThan(position);
    assertThat(rig.client.lags().slowestGroup()).isGreaterThan(29_000);
    rig.matchers.getFirst().stalled = false;
    rig.world.await("the position", 300, () -> rig.client.matched() >= position);
  }

  /** A matcher says nothing during a step. In each 8 s these get through 2 s of the feed. */
  @Test
  void aGroupWhoseStepsOutlastItsLinksIsBehindAllTheWhile() {
    Rig rig = busyRig(4, 4);
    List<TestMatcher> slow = rig.matchers.subList(0, 2);
    for (int step = 1; step <= 8; step++) {
      slow.forEach(matcher -> matcher.node.setPaused(true));
      long position = positionSoon(rig);
      assertThat(rig.world.runUntil(() -> rig.client.matched() >= position, 6900)).isFalse();
      for (TestMatcher matcher : slow) {
        matcher.lagTicks = (6 * step + 3) * TICKS_A_SECOND;
        matcher.node.setPaused(false);
      }
      assertThat(rig.world.runUntil(() -> rig.client.matched() >= position, 1000)).isFalse();
    }
  }

  @Test
  void aGroupThatStaysWithoutACopyHoldsNothingBack() {
    Rig rig = busyRig(4, 4);
    rig.matchers.subList(0, 2).forEach(matcher -> matcher.node.kill());
    long position = positionSoon(rig);
    rig.world.await("the position", 16_000, () -> rig.client.matched() >= position);
  }

  private static long positionSoon(Rig rig) {
    rig.world.runFor(100);
    return rig.feed.position();
  }

  @Test
  void aReadIsAnsweredByWhicheverCopyIsAhead() {
    Rig rig = busyRig(2, 1);
    SubscriptionKey key = rig.subscribe(1, 1);
    rig.awaitFresh(rig.watch(List.of(key)), 200);
    rig.serving().lagTicks = 20;
    for (int n = 0; n < 20; n++) {
      rig.world.runFor(170);
      long start = rig.world.nowMillis();
      assertThat(rig.read(key, rig.feed.position())).isInstanceOf(ReadOutcome.Found.class);
      assertThat(rig.world.nowMillis() - start).isLessThan(200);
    }
  }

  @Test
  void streamsBehindALaggingGroupStayInBoundsWithoutAskingAgain() {
    long limit = 400_000;
    Rig rig = new Rig(1, 8, 8, new DeliveryLimits(1000, 10, limit, limit));
    List<CheckedSink> sinks = streamsOverAllGroups(rig);
    rig.matchers.subList(0, 2).forEach(matcher -> matcher.lagTicks = 3 * TICKS_A_SECOND);
    long most = 0;
    for (int n = 0; n < 200; n++) {
      rig.world.runFor(100);
      most = Math.max(most, rig.figure("unsent_result_bytes"));
    }
    assertThat(rig.figure("streams_parked_total")).isZero();
    assertThat(most).isLessThan(2 * limit);
    rig.matchers.forEach(matcher -> matcher.lagTicks = 0);
    sinks.forEach(sink -> rig.awaitFresh(sink, 500));
  }

  private static List<CheckedSink> streamsOverAllGroups(Rig rig) {
    List<CheckedSink> sinks = new ArrayList<>();
    for (int n = 0; n < 20; n++) {
      List<SubscriptionKey> keys = new ArrayList<>();
      for (int group = 1; group <= 8; group++) {
        keys.add(rig.subscribe(group, 5));
      }
      sinks.add(rig.watch(keys));
    }
    rig.traffic =
        () -> {
          rig.feed.post(0, 0, "unwatched", 1);
          if (rig.feed.ticks.size() % 4 == 0) {
            rig.postNearer(rig.feed.ticks.size() / 4 % 8 + 1, 200);
          }
        };
    sinks.forEach(sink -> rig.awaitFresh(sink, 500));
    return sinks;
  }

  private static Rig busyRig(int matchers, int groups) {
    Rig rig = new Rig(matchers, groups);
    rig.traffic = () -> rig.client.committed(rig.feed.post(0, 0, "unwatched", 1));
    rig.world.runFor(2000);
    return rig;
  }
}
