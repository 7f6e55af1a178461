package org.nearwatch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.record.SubscriptionKey;

/** Every matcher takes the feed in long steps, so each copy in turn is the one ahead. */
class LateCopiesTest {
  private static final int GROUPS = 8;
  private static final int RUN_MILLIS = 30_000;

  @ParameterizedTest(name = "steps of about {0} ms, and {1} ms more for a switch")
  @CsvSource({"200, 0", "500, 0", "1000, 0", "200, 40", "500, 40", "1000, 40"})
  void copiesThatTakeTurnsAtBeingAheadAreSeldomLeft(int stepMillis, int switchMillis) {
    for (long seed = 11; seed <= 15; seed++) {
      Rig rig = new Rig(seed, 4, GROUPS, DeliveryLimits.DEFAULT);
      List<SubscriptionKey> keys = new ArrayList<>();
      for (int group = 1; group <= GROUPS; group++) {
        keys.add(rig.subscribe(group, 1));
      }
      List<CheckedSink> sinks = keys.stream().map(key -> rig.watch(List.of(key))).toList();
      rig.traffic = () -> rig.postNearer(rig.feed.ticks.size() % GROUPS + 1);
      rig.world.runFor(1000);
      rig.matchers.forEach(matcher -> step(rig, matcher, stepMillis, switchMillis, 0));
      for (long end = rig.world.nowMillis() + RUN_MILLIS; rig.world.nowMillis() < end; ) {
        long goal = rig.feed.position();
        rig.world.runFor(Rig.TICK_MILLIS);
        rig.world.await("progress", 60_000, () -> sinks.stream().allMatch(s -> s.progress >= goal));
      }
      long switches = rig.figure("copy_switches_total");
      // A group may go back to its preferred copy and leave it again every 5 s.
      assertThat(switches).isLessThanOrEqualTo(GROUPS * 2 * RUN_MILLIS / 5000);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopyThatStopsIsLeftThoughTheOtherIsLateToo(boolean silently) {
    Rig rig = new Rig(2, 1);
    CheckedSink sink = rig.watch(rig.subscribeMany(5, 1, 3));
    rig.traffic = () -> rig.postNearer(1);
    rig.matchers.forEach(matcher -> step(rig, matcher, 300, 0, 0));
    rig.world.runFor(3000);
    TestMatcher serving = rig.serving();
    serving.node.setPaused(silently);
    serving.lagTicks = Integer.MAX_VALUE;
    for (int n = 0; n < 20; n++) {
      rig.awaitFresh(sink, 1200);
    }
  }

  @Test
  void aCopyThatCatchesUpATickAtATimeSkipsMostOfItsChanges() {
    Rig rig = new Rig(2, 1);
    CheckedSink sink = rig.watch(List.of(rig.subscribe(1, 1)));
    rig.awaitFresh(sink, 1000);
    rig.matchers.forEach(matcher -> matcher.stalled = true);
    rig.traffic = () -> rig.postNearer(1);
    rig.world.runFor(64 * Rig.TICK_MILLIS);
    rig.traffic = () -> {};
    long before = rig.matchersFigure("results_sent_total");

    rig.matchers.forEach(matcher -> matcher.stalled = false);
    rig.awaitFresh(sink, 1000);

    assertThat(rig.matchersFigure("results_sent_total") - before).isBetween(1L, 16L);
  }

  /** Catches up, and then takes no ticks for a time that grows with the switches since the last. */
  private static void step(
      Rig rig, TestMatcher matcher, int millis, int switchMillis, long before) {
    long switches = rig.figure("copy_switches_total");
    long busy = rig.random.nextInt(millis / 2, millis * 3 / 2) + (switches - before) * switchMillis;
    matcher.stalled = false;
    rig.world.after(10, () -> matcher.stalled = true);
    rig.world.after(busy, () -> step(rig, matcher, millis, switchMillis, switches));
  }
}
