package org.nearwatch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.SubscriptionKey;

/** Ways to be wrong. Beyond what each test asserts, its sink checks every event. */
class TrapsTest {
  @Test
  void progressNamesOnlyPositionsWhereEveryResultIsKnownAndSkippingCopiesStillMeet() {
    Rig rig = new Rig(4, 3);
    for (int m = 0; m < 4; m++) {
      rig.matchers.get(m).skip = m;
    }
    CheckedSink sink =
        rig.watch(List.of(rig.subscribe(1, 2), rig.subscribe(2, 2), rig.subscribe(3, 2)));
    rig.traffic = () -> List.of(1, 2, 3).forEach(rig::postNearer);
    for (int n = 0; n < 20; n++) {
      rig.awaitFresh(sink, 400);
    }
  }

  @Test
  void busyGroupsStillMeetOneThatLags() {
    Rig rig = new Rig(6, 5);
    CheckedSink sink =
        rig.watch(List.of(rig.subscribe(1, 2), rig.subscribe(3, 2), rig.subscribe(5, 2)));
    rig.awaitFresh(sink, 200);
    rig.matchers.get(4).lagTicks = rig.matchers.get(5).lagTicks = 60;
    rig.traffic = () -> List.of(1, 3, 5).forEach(rig::postNearer);
    for (int n = 0; n < 10; n++) {
      // It may have to wait out the cut that it stands at, and then the next.
      rig.awaitFresh(sink, 2 * 60 * Rig.TICK_MILLIS + 100);
    }
  }

  /** Each group stalls for 300 ms in turn, so one of them has always just stopped. */
  @Test
  void groupsThatMoveInFitsDoNotPutProgressOffForEver() {
    Rig rig = new Rig(6, 5);
    CheckedSink sink =
        rig.watch(List.of(rig.subscribe(1, 2), rig.subscribe(3, 2), rig.subscribe(5, 2)));
    rig.awaitFresh(sink, 200);
    rig.traffic =
        () -> {
          List.of(1, 3, 5).forEach(rig::postNearer);
          for (int m = 0; m < 6; m++) {
            rig.matchers.get(m).stalled = (rig.feed.ticks.size() + 10 * (m / 2)) % 30 < 20;
          }
        };
    for (int n = 0; n < 10; n++) {
      rig.awaitFresh(sink, 1000);
    }
  }

  /** The first and the second group change copies in turn, so that one is always being asked. */
  @Test
  void watchesThatAreAskedAgainInTurnDoNotPutProgressOffForEver() {
    Rig rig = new Rig(6, 5);
    CheckedSink sink =
        rig.watch(List.of(rig.subscribe(1, 2), rig.subscribe(3, 2), rig.subscribe(5, 2)));
    rig.awaitFresh(sink, 200);
    rig.delayRequests(150);
    rig.traffic =
        () -> {
          rig.postNearer(5);
          int tick = rig.feed.ticks.size();
          if (tick % 7 == 0) {
            int group = tick % 14 == 0 ? 1 : 3;
            List<String> holders = rig.feed.plan().groups().get(group).matchers();
            String next = "m" + (Integer.parseInt(holders.getLast().substring(1)) + 1) % 6;
            rig.change(
                0,
                new Step.AddCopy(group, next, "test"),
                new Step.DropCopy(group, holders.getFirst(), true));
          }
        };
    for (int n = 0; n < 20; n++) {
      rig.awaitFresh(sink, 1000);
    }
  }

  @Test
  void aMatchersPauseDelaysOnlyItsOwnResults() {
    Rig rig = new Rig(4, 3);
    SubscriptionKey paused = rig.subscribe(1, 2);
    CheckedSink alone = rig.watch(List.of(paused));
    rig.awaitFresh(alone, 200);
    TestMatcher slow = rig.serving();
    CheckedSink both = rig.watch(List.of(paused, rig.subscribe(3, 2)));
    rig.awaitFresh(both, 200);
    for (int n = 0; n < 5; n++) {
      slow.stalled = true;
      long delayed = rig.postNearer(1);
      rig.world.runFor(2 * Rig.TICK_MILLIS);
      long prompt = rig.postNearer(3);
      rig.world.await("the other group's result", 150, () -> both.position >= prompt);
      assertThat(both.progress).isLessThan(delayed);

      int results = both.results;
      slow.stalled = false;
      rig.awaitFresh(both, 200);
      assertThat(both.results).as("the overtaken result follows").isEqualTo(results + 1);
    }
  }

  @Test
  void aLaggingCopyNeverCallsANewSubscriptionGone() {
    Rig rig = new Rig(2, 1);
    rig.matchers.forEach(matcher -> matcher.stalled = true);
    SubscriptionKey key = rig.subscribe(1, 1);
    CheckedSink sink = rig.watch(List.of(key));
    assertThat(rig.read(key, 0)).isInstanceOf(ReadOutcome.Unavailable.class);
    assertThat(sink.position).isZero();

    rig.matchers.forEach(matcher -> matcher.stalled = false);
    assertThat(rig.read(key, 0)).isInstanceOf(ReadOutcome.Found.class);
    rig.awaitFresh(sink, 200);
    assertThat(sink.endings).isEmpty();
  }

  @Test
  void aCopysPositionCountsOnlyOnceItHasSentItsResult() {
    Rig rig = new Rig(2, 1);
    CheckedSink sink = rig.watch(List.of(rig.subscribe(1, 1)));
    rig.awaitFresh(sink, 200);
    TestMatcher first = rig.serving();
    TestMatcher standby = rig.matchers.get(1 - rig.matchers.indexOf(first));
    first.node.setPaused(true);
    rig.world.network().cutOneWay(Rig.GATEWAY.address(), standby.spec.address());
    long post = rig.postNearer(1);
    rig.world.runFor(2000);
    assertThat(rig.client.position()).isEqualTo(post);
    assertThat(rig.figure("copy_switches_total")).isOne();
    assertThat(sink.progress).isLessThan(post);

    rig.world.network().heal();
    rig.awaitFresh(sink, 200);
  }

  @Test
  void aRetiredGroupNeverReportsPastItsSplit() {
    Rig rig = new Rig(2, 1);
    CheckedSink sink = rig.watch(rig.subscribeMany(8, 1, 2));
    rig.awaitFresh(sink, 200);
    Branch halves = new Branch.Fork(new Split.Hash(1), new Branch.Leaf(2), new Branch.Leaf(3));
    rig.change(3000, new Step.SplitGroup(1, halves, "test"));
    long split = rig.feed.position();
    SubscriptionKey later = rig.subscribe(1, 2);
    CheckedSink laterSink = rig.watch(List.of(later));
    rig.traffic = () -> rig.postNearer(1);
    rig.world.runFor(2500);
    assertThat(sink.position).isLessThanOrEqualTo(split);
    assertThat(laterSink.position).isZero();

    rig.awaitFresh(sink, 700);
    rig.awaitFresh(laterSink, 200);
  }

  @Test
  void aGroupWithNoCopyIsUnavailableAndNeverEmpty() {
    Rig rig = new Rig(4, 3);
    SubscriptionKey lost = rig.subscribe(1, 1);
    SubscriptionKey other = rig.subscribe(3, 1);
    rig.postNearer(1);
    CheckedSink both = rig.watch(List.of(lost, other));
    CheckedSink bystander = rig.watch(List.of(other));
    rig.awaitFresh(both, 200);
    long before = both.progress;
    rig.matchers.get(0).node.kill();
    rig.matchers.get(1).node.kill();
    rig.traffic = () -> rig.postNearer(3);

    assertThat(rig.read(lost, 0))
        .isInstanceOfSatisfying(
            ReadOutcome.Unavailable.class, no -> assertThat(no.reason()).contains("no matcher"));
    assertThat(rig.client.groupsWithoutCopy()).isOne();
    rig.awaitFresh(bystander, 150);
    assertThat(both.progress).isEqualTo(before);
    assertThat(both.position).as("the other group's results go on").isGreaterThan(before + 100);

    rig.matchers.get(1).boot(50);
    rig.awaitFresh(both, 1000);
  }
}
