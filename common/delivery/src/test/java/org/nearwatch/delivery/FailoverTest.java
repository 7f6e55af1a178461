package org.nearwatch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.record.SubscriptionKey;

class FailoverTest {
  @SuppressWarnings("ImmutableEnumChecker") // The lambdas hold no state.
  enum Fault {
    KILLED(matcher -> matcher.node.kill()),
    POWER_CUT(matcher -> matcher.node.cutPower()),
    FROZEN(matcher -> matcher.node.setPaused(true)),
    ROUTER_FROZEN(matcher -> matcher.stalled = true),
    DAMAGED_BODY(matcher -> matcher.bodiesDamaged = true);

    final Consumer<TestMatcher> strike;

    Fault(Consumer<TestMatcher> strike) {
      this.strike = strike;
    }
  }

  @ParameterizedTest
  @EnumSource
  void aFailedCopyCostsAStreamLessThanASecond(Fault fault) {
    Rig rig = new Rig(2, 1);
    CheckedSink sink = rig.watch(rig.subscribeMany(5, 1, 3));
    rig.traffic = () -> rig.postNearer(1);
    rig.awaitFresh(sink, 200);
    fault.strike.accept(rig.serving());
    for (int n = 0; n < 20; n++) {
      rig.awaitFresh(sink, 900);
    }
    assertThat(rig.figure("copy_switches_total")).isOne();
  }

  @Test
  void aCopyThatPausesOrTrailsALittleIsLeftWithinAFifthOfASecond() {
    for (boolean pauses : List.of(true, false)) {
      Rig rig = new Rig(2, 1);
      CheckedSink sink = rig.watch(rig.subscribeMany(5, 1, 3));
      rig.traffic = () -> rig.postNearer(1);
      rig.world.runFor(1000);
      TestMatcher serving = rig.serving();
      serving.node.setPaused(pauses);
      serving.lagTicks = 300 / Rig.TICK_MILLIS;
      for (int n = 0; n < 20; n++) {
        rig.awaitFresh(sink, 200);
      }
      rig.world.runFor(12_000);
      assertThat(rig.figure("copy_switches_total")).isOne();
    }
  }

  @Test
  void aReadLeavesAFrozenCopyEvenWhileTheFeedRests() {
    Rig rig = new Rig(2, 1);
    SubscriptionKey key = rig.subscribe(1, 1);
    rig.awaitFresh(rig.watch(List.of(key)), 200);
    rig.serving().node.setPaused(true);
    long start = rig.world.nowMillis();
    assertThat(rig.read(key, 0)).isInstanceOf(ReadOutcome.Found.class);
    assertThat(rig.world.nowMillis() - start).isLessThan(900);
  }

  @Test
  void aShakyCopyIsLeftOnceAndGetsItsWatchesBackWhenItIsSteady() {
    Rig rig = new Rig(2, 1);
    CheckedSink sink = rig.watch(rig.subscribeMany(5, 1, 3));
    rig.traffic = () -> rig.postNearer(1);
    rig.awaitFresh(sink, 200);
    TestMatcher shaky = rig.serving();
    for (int n = 0; n < 10; n++) {
      shaky.stalled = !shaky.stalled;
      rig.world.runFor(1000);
    }
    assertThat(rig.figure("copy_switches_total")).isOne();
    rig.world.await("the return", 10_000, () -> shaky.watchers() == 5);
  }

  @Test
  void aGatewayThatWasPausedBlamesNoMatcher() {
    Rig rig = new Rig(2, 1);
    CheckedSink sink = rig.watch(rig.subscribeMany(5, 1, 3));
    rig.traffic = () -> rig.postNearer(1);
    rig.awaitFresh(sink, 200);
    rig.world.node(Rig.GATEWAY.address()).setPaused(true);
    rig.world.runFor(3000);
    rig.world.node(Rig.GATEWAY.address()).setPaused(false);
    rig.awaitFresh(sink, 200);
    rig.world.runFor(1000);
    assertThat(rig.figure("copy_switches_total")).isZero();
  }

  /** A matcher that has not yet had a request sends only heartbeats, and so seems late. */
  @ParameterizedTest
  @ValueSource(ints = {200, 300, 400, 600})
  void aDistantGatewayDoesNotChangeCopiesFasterThanTheyCanAnswer(int oneWayMillis) {
    for (long seed = 1; seed <= 6; seed++) {
      Rig rig = new Rig(seed, 2, 1, DeliveryLimits.DEFAULT);
      List<SubscriptionKey> keys = rig.subscribeMany(5, 1, 3);
      rig.traffic = () -> rig.postNearer(1);
      for (TestMatcher matcher : rig.matchers) {
        rig.world
            .network()
            .delayOneWay(Rig.GATEWAY.address(), matcher.spec.address(), oneWayMillis);
        rig.world
            .network()
            .delayOneWay(matcher.spec.address(), Rig.GATEWAY.address(), oneWayMillis);
      }
      rig.world.runFor(2000 + 17 * seed);

      assertThat(rig.read(keys.getFirst(), 0)).isInstanceOf(ReadOutcome.Found.class);
      CheckedSink sink = rig.watch(keys);
      for (int n = 0; n < 50; n++) {
        rig.awaitFresh(sink, 4000);
      }
    }
  }

  @Test
  void groupsAreSpreadOverTheirHolders() {
    Rig rig = new Rig(5, 20);
    List<SubscriptionKey> keys = new ArrayList<>();
    for (int group = 1; group <= 20; group++) {
      keys.add(rig.subscribe(group, 1));
    }
    rig.awaitFresh(rig.watch(keys), 200);
    assertThat(rig.matchers).allSatisfy(each -> assertThat(each.watchers()).isBetween(3, 5));
  }
}
