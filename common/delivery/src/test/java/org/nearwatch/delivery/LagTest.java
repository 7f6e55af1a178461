package org.nearwatch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.testkit.KnownBug;

class LagTest {
  private static final int TICKS_A_SECOND = 1000 / Rig.TICK_MILLIS;

  @Test
  void aSlowCopyCountsAsACopyAndOnlyTwoAsAGroup() {
    Rig rig = busyRig(2, 1);
    rig.matchers.getFirst().lagTicks = 2 * TICKS_A_SECOND;
    rig.world.runFor(5000);
    assertThat(rig.client.slowestCopy().ageMillis()).isBetween(1800L, 2200L);
    assertThat(rig.client.slowestCopy().backlogSeconds()).isBetween(1.6, 2.6);
    assertThat(rig.client.slowestGroup().ageMillis()).isLessThan(300);
    rig.matchers.getLast().lagTicks = TICKS_A_SECOND;
    rig.world.runFor(3000);
    assertThat(rig.client.slowestGroup().ageMillis()).isBetween(800L, 1200L);
  }

  @Test
  void theMedianLagsOnlyWhenMostGroupsDo() {
    Rig rig = busyRig(5, 5);
    rig.matchers.subList(0, 3).forEach(matcher -> matcher.lagTicks = TICKS_A_SECOND);
    rig.world.runFor(4000);
    assertThat(rig.client.slowestGroup().ageMillis()).isGreaterThan(800);
    assertThat(rig.client.medianGroup().ageMillis()).isLessThan(300);
    rig.matchers.get(3).lagTicks = TICKS_A_SECOND;
    rig.world.runFor(4000);
    assertThat(rig.client.medianGroup().ageMillis()).isBetween(800L, 1200L);
  }

  @Test
  void aFrozenOrDeadMatcherNeverCountsAsLag() {
    Rig rig = busyRig(4, 4);
    rig.matchers.getFirst().node.setPaused(true);
    rig.matchers.get(2).node.cutPower();
    for (int n = 0; n < 100; n++) {
      rig.world.runFor(100);
      assertThat(rig.client.slowestCopy().ageMillis()).isLessThan(800);
      assertThat(rig.client.slowestGroup().ageMillis()).isLessThan(300);
    }
  }

  @Test
  void aGroupWithNoRouterIsNotOverloaded() {
    Rig rig = busyRig(2, 1);
    rig.matchers.forEach(matcher -> matcher.stalled = true);
    for (int n = 0; n < 100; n++) {
      rig.world.runFor(100);
      assertThat(rig.client.slowestGroup().ageMillis()).isLessThan(300);
    }
    assertThat(rig.client.slowestCopy().ageMillis()).isGreaterThan(9000);
  }

  @Test
  void aGroupWhoseStepsTakeSecondsIsOverloaded() {
    Rig rig = busyRig(2, 1);
    for (int step = 1; step <= 8; step++) {
      rig.matchers.forEach(matcher -> matcher.stalled = true);
      rig.world.runFor(4000);
      if (step > 4) {
        assertThat(rig.client.slowestGroup().ageMillis()).isGreaterThan(2500L * (step - 1));
        assertThat(rig.client.slowestGroup().perSecond()).isBetween(10L, 25L);
      }
      for (TestMatcher matcher : rig.matchers) {
        matcher.lagTicks = 3 * TICKS_A_SECOND * step;
        matcher.stalled = false;
      }
      rig.world.runFor(10);
    }
    rig.matchers.forEach(matcher -> matcher.stalled = true);
    rig.world.runFor(10_000);
    assertThat(rig.client.slowestGroup()).as("once it has stopped").isEqualTo(CopyLag.NONE);
  }

  /** A matcher says nothing during a step. In each 8 s these get through 2 s of the feed. */
  @Test
  @KnownBug(
      value =
          "a step of over 5 s closes a matcher's links, so it counts as a fault and not as load",
      failsWith = "seconds of over 20 s of lag in which posts pass freely")
  void aGroupWhoseStepsOutlastItsLinksIsOverloaded() {
    Rig rig = busyRig(2, 1);
    int unnoticed = 0;
    for (int step = 1; step <= 8; step++) {
      rig.matchers.forEach(matcher -> matcher.node.setPaused(true));
      for (int second = 0; second < 7; second++) {
        rig.world.runFor(1000);
        unnoticed += step > 4 && rig.client.slowestGroup().ageMillis() < 10_000 ? 1 : 0;
      }
      for (TestMatcher matcher : rig.matchers) {
        matcher.lagTicks = (6 * step + 1) * TICKS_A_SECOND;
        matcher.node.setPaused(false);
      }
      rig.world.runFor(1000);
    }
    assertThat(unnoticed).as("seconds of over 20 s of lag in which posts pass freely").isZero();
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
    Rig rig = new Rig(1, 8, 8, new Limits(1000, 10, limit, limit));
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
