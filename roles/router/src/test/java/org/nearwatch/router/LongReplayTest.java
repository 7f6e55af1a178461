package org.nearwatch.router;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.router.RoutingCluster.Matcher;

/** All copies of some groups replay a long feed of subscriptions that came and went. */
class LongReplayTest {
  /** Long keywords, so that a short test's feed is several times what may wait. */
  private static final String KEYWORDS =
      IntStream.range(0, 5).mapToObj(i -> "x".repeat(1400) + " " + i).collect(joining("\n"));

  @ParameterizedTest(name = "{0} routers, {1} groups")
  @CsvSource({"1, 1", "2, 3"})
  void aRouterReadsOnlySoFarAheadOfThemAndTheyComeOutExact(int routers, int groups) {
    RoutingCluster cluster = new RoutingCluster(routers, groups);
    FeedBuilder feed = cluster.feed.builder;
    cluster.routers.forEach(router -> cluster.node(router).kill());
    for (int tick = 0; tick < 600; tick++) {
      int group = 1 + tick % groups;
      LongStream.range(0, 25)
          .forEach(_ -> feed.unsubscribe(group, feed.subscribe(group, 0, 0, 1, KEYWORDS)));
      long kept = feed.subscribe(group, 0, 0, 3, "w" + tick);
      var _ = cluster.feed.truth.subscribe(kept, group, 0, 0, 3, "w" + tick);
      feed.post(tick, tick, "w%d w%d".formatted(tick, tick / 2));
      cluster.publish(feed.tick());
    }
    cluster.routers.forEach(cluster::start);
    NodeSpec router = cluster.routers.getFirst();
    long empty = cluster.figure(router, Signal.ROOM_LEFT_BYTES.label());

    Matcher matcher = cluster.matcher(IntStream.rangeClosed(1, groups).toArray());
    matcher.held = true;
    cluster.world.runFor(5000);

    assertThat(empty - cluster.figure(router, Signal.ROOM_LEFT_BYTES.label()))
        .isBetween(1L << 20, 2 * RouterHeap.OWN.readAheadBytes());
    matcher.held = false;
    matcher.awaitExact();
  }
}
