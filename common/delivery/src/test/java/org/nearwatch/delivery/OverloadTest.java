package org.nearwatch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.client.DeliveryClient;
import org.nearwatch.testkit.SimNode;

class OverloadTest {
  @Test
  void aReaderThatStopsCostsBoundedMemoryDelaysNoOneAndGetsTheNewestState() {
    Rig rig = new Rig(2, 1);
    List<SubscriptionKey> keys = rig.subscribeMany(10, 1, 2);
    CheckedSink slow = rig.watch(keys);
    CheckedSink other = rig.watch(keys.subList(0, 1));
    rig.awaitFresh(slow, 200);
    slow.allow(0);
    rig.traffic = () -> rig.postNearer(1, 1000);
    for (int n = 0; n < 50; n++) {
      rig.awaitFresh(other, 150);
      assertThat(rig.figure("unsent_result_bytes")).isLessThan(11L * 2 * 1100);
    }
    rig.traffic = () -> {};
    rig.world.runFor(100);
    slow.allow(Long.MAX_VALUE);
    rig.awaitFresh(slow, 100);
    assertThat(slow.results).isEqualTo(20);
  }

  @Test
  void shortOfMemoryAStalledStreamHoldsNothingAndResumesWithExactDeltas() {
    Rig rig = new Rig(1, 2, 1, new DeliveryLimits(1000, 10, 10_000, 10_000));
    CheckedSink slow = rig.watch(rig.subscribeMany(100, 1, 20));
    rig.postNearer(1);
    rig.awaitFresh(slow, 200);
    slow.allow(30);
    for (int n = 0; n < 10; n++) {
      rig.postNearer(1, 1000);
      rig.world.runFor(200);
    }
    assertThat(rig.figure("unsent_result_bytes")).isZero();
    assertThat(rig.matchersFigure("watches")).isZero();
    slow.allow(Long.MAX_VALUE);
    rig.awaitFresh(slow, 500);
  }

  @Test
  void aReaderSlowerThanItsSubscriptionsStillGetsProgress() {
    Rig rig = new Rig(2, 1);
    CheckedSink slow = rig.watch(rig.subscribeMany(100, 1, 1));
    rig.traffic =
        () -> {
          rig.postNearer(1);
          slow.allow(5);
        };
    for (int n = 0; n < 5; n++) {
      rig.awaitFresh(slow, 1000);
    }
  }

  @Test
  void streamsWithoutDeltasKeepNoMoreBodiesThanTheLimit() {
    Rig rig = new Rig(1, 2, 1, new DeliveryLimits(1000, 10, 1 << 30, 20_000));
    CheckedSink sink = rig.watch(rig.subscribeMany(50, 1, 5), 0, false, 50);
    rig.traffic = () -> rig.postNearer(1, 1000);
    for (int n = 0; n < 20; n++) {
      rig.awaitFresh(sink, 300);
      assertThat(rig.figure("kept_result_bytes")).isLessThanOrEqualTo(20_000);
    }
  }

  /** Credit comes back late from a busy gateway, just as over a slow link. */
  @Test
  void aGatewayThatIsSlowToGiveCreditGetsFewerCutsAndStillProgress() {
    Rig rig = new Rig(3, 2);
    List<SubscriptionKey> keys = rig.subscribeMany(300, 1, 2);
    keys.addAll(rig.subscribeMany(300, 2, 2));
    CheckedSink crowd = rig.watch(keys);
    CheckedSink bystander = rig.watch(List.of(rig.feed.subscribe(0, 0, "rare", 5)));
    rig.awaitFresh(crowd, 500);
    rig.delayRequests(200);
    rig.traffic = () -> List.of(1, 2).forEach(group -> rig.postNearer(group, 16_000));
    rig.world.runFor(1000);
    int results = crowd.results;
    long start = rig.world.nowMillis();
    for (int n = 0; n < 10; n++) {
      rig.feed.post(0, 0, "rare", 1);
      rig.awaitFresh(bystander, 150);
      rig.awaitFresh(crowd, 900);
    }
    long ticks = (rig.world.nowMillis() - start) / Rig.TICK_MILLIS;
    assertThat(crowd.results - results).isLessThan((int) (600 * ticks / 3));

    rig.traffic = () -> {};
    rig.awaitFresh(crowd, 400);
  }

  @Test
  void aCrowdThatUsesUpTheCreditDoesNotKeepANewStreamOut() {
    Rig rig = new Rig(2, 1);
    SubscriptionKey quiet = rig.feed.subscribe(0, 0, "rare", 1);
    rig.awaitFresh(rig.watch(rig.subscribeMany(10_000, 1, 1)), 1000);
    rig.delayRequests(300);
    rig.traffic = () -> rig.postNearer(1);
    rig.world.runFor(1000);
    CheckedSink newcomer = rig.watch(List.of(quiet));
    rig.world.await("its first result", 400, () -> newcomer.results == 1);
  }

  @Test
  void aGatewayWithTimeToSpareGetsACrowdAndItsNeighbourAtEveryCut() {
    Rig rig = new Rig(2, 1);
    CheckedSink crowd = rig.watch(rig.subscribeMany(600, 1, 1));
    CheckedSink newcomer = rig.watch(List.of(rig.feed.subscribe(0, 0, "w1", 1)));
    rig.traffic = () -> rig.postNearer(1);
    rig.world.runFor(1000);
    for (int n = 0; n < 20; n++) {
      rig.awaitFresh(newcomer, 100);
      rig.awaitFresh(crowd, 100);
    }
  }

  @Test
  void largePostsThatEachChangeAWholeCrowdCrossTheLinkOnlyAFewTimes() {
    Rig rig = new Rig(2, 1);
    CheckedSink crowd = rig.watch(rig.subscribeMany(1000, 1, 20));
    rig.awaitFresh(crowd, 500);
    for (int n = 0; n < 20; n++) {
      rig.postNearer(1, 16_000);
    }
    rig.awaitFresh(crowd, 900);
    assertThat(rig.matchersFigure("delivery_bytes_total")).isLessThan(2 * 20 * 16_000);
  }

  @Test
  void aGatewayThatStopsReadingCostsTheMatcherBoundedMemory() {
    Rig rig = new Rig(2, 1);
    List<SubscriptionKey> keys =
        IntStream.range(0, 20).mapToObj(n -> rig.feed.subscribe(0, 0, "own" + n, 20)).toList();
    CheckedSink sink = rig.watch(keys);
    rig.awaitFresh(sink, 200);
    rig.world.node(Rig.GATEWAY.address()).setPaused(true);
    rig.traffic =
        () -> {
          for (int n = 0; n < 10; n++) {
            int at = (int) rig.feed.position();
            rig.feed.post(Rig.DEGREE - 100 * at, 0, "own" + at % 20, 16_000);
          }
        };
    rig.world.runFor(3000);
    assertThat(rig.matchersFigure("delivery_bytes_total")).isBetween(8L << 20, 11L << 20);
    rig.world.node(Rig.GATEWAY.address()).setPaused(false);
    rig.awaitFresh(sink, 1500);
  }

  @Test
  void manyGatewaysThatStopReadingShareOneBoundAndDelayNoOther() {
    Rig rig = new Rig(2, 1);
    rig.matchers.forEach(matcher -> matcher.node.kill());
    rig.matchers.getFirst().maxRequests = 1000;
    rig.matchers.getFirst().boot(0);
    rig.world.runFor(3000);
    List<SubscriptionKey> keys =
        IntStream.range(0, 20).mapToObj(n -> rig.feed.subscribe(0, 0, "own" + n, 20)).toList();
    CheckedSink bystander = rig.watch(rig.subscribeMany(1, 1, 1));
    List<SimNode> gateways = new ArrayList<>();
    List<CheckedSink> sinks = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      gateways.add(rig.world.node(new Address("other-" + i, 1)));
      var client = new DeliveryClient(gateways.getLast().boot(), 0, DeliveryLimits.DEFAULT);
      client.follow(rig.feed.plan());
      sinks.add(new CheckedSink(rig.world, rig.feed, keys, 0, true));
      sinks.getLast().stream = client.watch(new Watching(keys, 0, 0, true, 50), sinks.getLast());
      rig.awaitFresh(sinks.getLast(), 2000);
    }
    gateways.forEach(gateway -> gateway.setPaused(true));
    rig.traffic =
        () -> {
          rig.postNearer(1);
          for (int n = 0; n < 10; n++) {
            int at = (int) rig.feed.position();
            rig.feed.post(Rig.DEGREE - 100 * at, 0, "own" + at % 20, 16_000);
          }
        };
    rig.world.runFor(3000);

    assertThat(rig.matchers.getFirst().figure("delivery_bytes_total")).isLessThan(16L << 20);
    rig.awaitFresh(bystander, 200);
    gateways.forEach(gateway -> gateway.setPaused(false));
    sinks.forEach(sink -> rig.awaitFresh(sink, 3000));
  }

  @Test
  void watchesBeyondAGatewaysOrAMatchersLimitAreRefusedAndHarmNoOthers() {
    Rig rig = new Rig(1, 2, 1, new DeliveryLimits(100, 10, 1 << 20, 1 << 20));
    for (TestMatcher matcher : rig.matchers) {
      matcher.node.kill();
      matcher.maxRequests = 50;
      matcher.boot(0);
    }
    rig.world.runFor(3000);
    List<SubscriptionKey> keys = rig.subscribeMany(70, 1, 1);
    CheckedSink first = rig.watch(keys.subList(0, 40));
    rig.awaitFresh(first, 1000);
    assertThat(rig.client.hasRoomFor(61)).isFalse();
    CheckedSink tooWide = rig.watch(keys);
    CheckedSink second = rig.watch(keys.subList(40, 70));
    rig.postNearer(1);
    rig.awaitFresh(first, 200);
    assertThat(tooWide.refusal).contains("limit of 100");
    assertThat(second.refusal).contains("matcher m");
    assertThat(rig.figure("watches")).isEqualTo(40);
  }

  @Test
  void watchesFailOverToAMatcherThatIsAtItsLimit() {
    Rig rig = new Rig(3, 3);
    for (TestMatcher matcher : rig.matchers) {
      matcher.node.kill();
      matcher.maxRequests = 50;
      matcher.boot(0);
    }
    rig.world.runFor(3000);
    List<CheckedSink> sinks =
        List.of(rig.watch(rig.subscribeMany(50, 1, 1)), rig.watch(rig.subscribeMany(50, 3, 1)));
    sinks.forEach(sink -> rig.awaitFresh(sink, 500));
    rig.matchers.get(1).node.kill();
    rig.traffic = () -> List.of(1, 3).forEach(rig::postNearer);
    sinks.forEach(sink -> rig.awaitFresh(sink, 2000));
    assertThat(rig.matchers.getFirst().watchers()).isEqualTo(100);
    assertThat(sinks).allMatch(sink -> sink.refusal == null);
  }

  @Test
  void aCrowdThatFillsItsLinkEveryRoundDoesNotStarveAnotherGroup() {
    Rig rig = new Rig(2, 2);
    rig.matchers.getLast().node.kill();
    CheckedSink crowd = rig.watch(rig.subscribeMany(100, 1, 20));
    CheckedSink bystander = rig.watch(rig.subscribeMany(1, 2, 1));
    rig.awaitFresh(crowd, 500);
    rig.traffic =
        () -> {
          rig.feed.post(0, 0, "unwatched", 1);
          if (rig.feed.ticks.size() % 32 == 0) {
            for (int n = 0; n < 20; n++) {
              rig.postNearer(1, 60_000);
            }
            rig.postNearer(2);
          }
        };
    for (int n = 0; n < 3; n++) {
      rig.world.runFor(500);
      rig.awaitFresh(bystander, 2000);
      rig.awaitFresh(crowd, 2000);
    }
  }
}
