package org.nearwatch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.client.DeliveryClient;

/** What counts against the limits on watches and reads, at each end. */
class RoomTest {
  private static final int LIMIT = 50;

  @Test
  void aSurvivorWithALostMatchersWatchesTakesReadsAndNewStreamsUpToTwiceItsLimit() {
    Rig rig = limited(3);
    List<CheckedSink> sinks = List.of(served(rig, 40, 1), served(rig, 40, 3));
    rig.matchers.get(1).node.kill();
    rig.traffic = () -> List.of(1, 3).forEach(rig::postNearer);
    sinks.forEach(sink -> rig.awaitFresh(sink, 2000));
    assertThat(rig.matchers.getFirst().watchers()).isEqualTo(80);
    assertThat(rig.read(rig.subscribe(1, 1), 0)).isInstanceOf(ReadOutcome.Found.class);

    // Group 3 has both its copies, and gets the room that it had. Group 1 gets the reserve.
    served(rig, 10, 3);
    refused(rig, 3);
    served(rig, 10, 1);
    refused(rig, 1);
    assertThat(rig.matchers.getFirst().watchers()).isEqualTo(2 * LIMIT);
    assertThat(rig.read(rig.subscribe(1, 1), 0)).isInstanceOf(ReadOutcome.Found.class);
  }

  @Test
  void waitingReadsHaveALimitOfTheirOwnAndKeepNoWatchOut() {
    Rig rig = limited(2);
    SubscriptionKey key = rig.subscribe(1, 1);
    List<ReadOutcome> outcomes = new ArrayList<>();
    for (int n = 0; n < 4 * LIMIT; n++) {
      rig.client.read(key, 1L << 40, 60_000_000_000L, outcomes::add);
    }
    rig.world.runFor(200);
    assertThat(outcomes).hasSize(4 * LIMIT - LIMIT / 4);
    served(rig, LIMIT, 1);
  }

  @Test
  void endedWatchesKeepPartOfTheirPlacesUntilTheirStreamCloses() {
    Rig rig = new Rig(1, 2, 1, new DeliveryLimits(1000, 10, 1 << 20, 1 << 20));
    List<SubscriptionKey> keys = rig.subscribeMany(601, 1, 1);
    keys.subList(1, 601).forEach(rig.feed::unsubscribe);
    CheckedSink sink = rig.watch(keys);
    rig.awaitFresh(sink, 1000);
    assertThat(rig.client.hasRoomFor(899)).isTrue();
    assertThat(rig.client.hasRoomFor(900)).isFalse();
    sink.stream.close();
    assertThat(rig.figure("watches")).isZero();
  }

  @Test
  void allLinksTogetherHaveBoundedFetchesAndAllAreServed() {
    assertThat(fetchFor(10, 40, 1).mostFetches).isBetween(10, 32 + 10);
  }

  /** Nothing tells how long a post is until it has been fetched. */
  @Test
  void theFetchesOfManyLinksFitInASmallHeapHoweverLongThePosts() {
    assertThat(fetchFor(40, 3, 20).mostFetchedRecords * (80L << 10)).isLessThan(20 << 20);
  }

  private static TestMatcher fetchFor(int links, int results, int k) {
    Rig rig = new Rig(2, 1);
    rig.matchers.getLast().node.kill();
    TestMatcher matcher = rig.matchers.getFirst();
    matcher.node.kill();
    matcher.maxRequests = 10_000;
    matcher.boot(0);
    List<SubscriptionKey> keys = rig.subscribeMany(results, 1, k);
    IntStream.range(0, k).forEach(_ -> rig.postNearer(1));
    matcher.coldThrough = rig.feed.position();
    matcher.diskMillis = 50;
    List<CheckedSink> sinks = new ArrayList<>();
    for (int n = 0; n < links; n++) {
      var client = new DeliveryClient(rig.world.node(new Address("other" + n, 1)).boot(), n);
      client.follow(rig.feed.plan());
      CheckedSink sink = new CheckedSink(rig.world, rig.feed, keys, 0, true);
      sink.stream = client.watch(new Watching(keys, 0, 0, true, 50), sink);
      sinks.add(sink);
    }
    sinks.forEach(sink -> rig.awaitFresh(sink, 3000));
    return matcher;
  }

  private static Rig limited(int matchers) {
    Rig rig = new Rig(matchers, matchers);
    for (TestMatcher matcher : rig.matchers) {
      matcher.node.kill();
      matcher.maxRequests = LIMIT;
      matcher.boot(0);
    }
    rig.world.runFor(3000);
    return rig;
  }

  private static void refused(Rig rig, int group) {
    CheckedSink sink = rig.watch(rig.subscribeMany(1, group, 1));
    rig.world.await("the refusal", 1000, () -> sink.refusal != null);
  }

  private static CheckedSink served(Rig rig, int watches, int group) {
    CheckedSink sink = rig.watch(rig.subscribeMany(watches, group, 1));
    rig.awaitFresh(sink, 1000);
    return sink;
  }
}
