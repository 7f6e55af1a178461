package org.nearwatch.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.router.RoutingCluster.Matcher;

/** Legal ticks of which far more passes the summaries than the ticks themselves hold. */
class HeavyTickTest {
  private final Random random = new Random(1);
  private final RoutingCluster cluster = new RoutingCluster(1, 1);
  private final FeedBuilder feed = cluster.feed.builder;

  private int coordinate() {
    return random.nextInt(800_000_000);
  }

  private void subscribe(int group, List<String> keywords) {
    int lat = coordinate();
    int lon = coordinate();
    String joined = String.join("\n", keywords);
    long position = feed.subscribe(group, lat, lon, 3, joined);
    var _ = cluster.feed.truth.subscribe(position, group, lat, lon, 3, joined);
  }

  /** Until its matcher sends a box, it draws them all. */
  private void subscribeToEverySofa() {
    int lat = coordinate();
    int lon = coordinate();
    long position = feed.subscribeUnfollowed(1, lat, lon, 3, "sofa");
    var _ = cluster.feed.truth.subscribe(position, 1, lat, lon, 3, "sofa");
  }

  /** Copies that are opened together are asked for together. */
  private Matcher settled(int groups) {
    cluster.publish(feed.tick());
    Matcher matcher = cluster.matcher(IntStream.rangeClosed(1, groups).toArray());
    matcher.awaitExact();
    return matcher;
  }

  private void postCopies(int count, List<String> words) {
    for (int i = 0; i < count; i++) {
      feed.post(coordinate(), coordinate(), String.join(" ", words));
    }
    cluster.publish(feed.tick());
  }

  @Test
  void aLongPostIsMatchedByItsLastWords() {
    subscribe(1, List.of("damen ebike"));
    Matcher matcher = settled(1);
    postCopies(2, List.of("part ".repeat(80_000) + "damen", "ebike"));
    matcher.awaitExact();
  }

  @Test
  void wordyPostsReachHundredsOfNewGroups() {
    List<String> words = IntStream.range(0, 60).mapToObj(i -> "w" + i).toList();
    for (int group = 1; group <= 400; group++) {
      for (int first = 0; first < words.size(); first += 5) {
        subscribe(group, words.subList(first, first + 5));
      }
    }
    Matcher matcher = settled(400);
    postCopies(1500, words);
    matcher.awaitExact();
    assertThat(cluster.total("route_bytes_total")).isLessThan(2 << 20);
  }

  @Test
  void postsWithDozensOfPhrasesAtEachWordAreMatchedInSmallBatches() {
    List<String> words = random.ints(6000, 'a', 'z' + 1).mapToObj(Character::toString).toList();
    for (int first = 0; first + 50 <= words.size(); first++) {
      for (int length = 5; length < 50; length += 5) {
        int from = first;
        subscribe(
            1 + first % 2,
            IntStream.range(length, length + 5)
                .mapToObj(n -> String.join(" ", words.subList(from, from + n)))
                .toList());
      }
      if (first % 100 == 0) {
        cluster.publish(feed.tick());
      }
    }
    Matcher matcher = settled(2);
    postCopies(4, words);
    matcher.awaitExact();
    assertThat(matcher.mostTermsInABatch).isBetween(10_000, 50_000);
  }

  @Test
  void aSummaryThatIsMoreThanALinkMayHaveUnsentReachesANewRouter() {
    String start = "x".repeat(1400) + " ";
    for (int i = 0; i < 15_000; i++) {
      int first = 5 * i;
      subscribe(1, IntStream.range(first, first + 5).mapToObj(n -> start + n).toList());
      if (i % 400 == 0) {
        cluster.publish(feed.tick());
      }
    }
    Matcher matcher = settled(1);
    NodeSpec router = cluster.routers.getFirst();
    cluster.node(router).kill();
    cluster.start(router);
    postCopies(1, List.of(start + 7));
    matcher.awaitExact();
    assertThat(cluster.figure(router, "route_phrases")).isEqualTo(75_000);
  }

  @Test
  void withNoPostsARouterForgetsWhichSubscribesWidenedItsBoxes() {
    subscribe(1, List.of("sofa"));
    Matcher matcher = settled(1);
    long before = cluster.total(Signal.ROOM_LEFT_BYTES.label());
    for (int i = 1; i <= 20_000; i++) {
      subscribe(1, List.of("w" + i));
      if (i % 500 == 0) {
        cluster.publish(feed.tick());
      }
    }
    matcher.awaitExact();
    assertThat(before - cluster.total(Signal.ROOM_LEFT_BYTES.label()))
        .isBetween(20_000 * 60L, 20_000 * 92L);
  }

  @Test
  void aLargeTickWaitsInTheLinksOfOnlySomeMatchersThatDoNotRead() {
    subscribe(1, List.of("sofa"));
    List<Matcher> matchers = new ArrayList<>(List.of(settled(1)));
    while (matchers.size() < 40) {
      matchers.add(cluster.matcher(1));
    }
    cluster.awaitExact();
    cluster.world.runFor(1000);
    matchers.forEach(matcher -> cluster.node(matcher.spec).setPaused(true));

    feed.post(coordinate(), coordinate(), "sofa", 4 << 20);
    cluster.publish(feed.tick());
    cluster.world.runFor(1000);

    assertThat(cluster.total("route_bytes_total")).isBetween(32L << 20, 72L << 20);
    matchers.forEach(matcher -> cluster.node(matcher.spec).setPaused(false));
    cluster.awaitExact();
  }

  @Test
  void aHeldMatcherWhoseCopiesStandApartKeepsOnlySomeOfTheirNextTicks() {
    IntStream.rangeClosed(1, 4).forEach(group -> subscribe(group, List.of("w" + group)));
    Matcher matcher = settled(4);
    for (int group = 1; group <= 4; group++) {
      cluster.world.runFor(1000);
      matcher.client.close(group);
      feed.post(coordinate(), coordinate(), "w" + group, 15 << 20);
      for (int tick = 0; tick < 70; tick++) {
        postCopies(1, List.of("other"));
      }
    }
    matcher.held = true;
    long before = cluster.total("route_bytes_total");
    matcher.open(1, 2, 3, 4);
    cluster.world.await(
        "all are delivered", 60_000, () -> cluster.total("route_bytes_total") - before >= 60 << 20);
    matcher.held = false;
    matcher.awaitExact();
    assertThat(cluster.total("route_bytes_total") - before)
        .as("with one sent again")
        .isGreaterThan(75 << 20);
  }

  @Test
  void aStepOfLongPostsTakesOnlySomeMegabytes() {
    subscribeToEverySofa();
    Matcher matcher = settled(1);
    matcher.held = true;
    for (int tick = 0; tick < 31; tick++) {
      feed.post(coordinate(), coordinate(), "sofa", 1 << 20);
      cluster.publish(feed.tick());
    }
    cluster.world.runFor(1000);
    matcher.held = false;
    matcher.awaitExact();

    assertThat(matcher.mostTermsInABatch).isBetween(2, 8);
  }

  @Test
  void aHeldMatcherKeepsOnlySomeOfAWindowOfLargeTicks() {
    subscribeToEverySofa();
    Matcher matcher = settled(1);
    matcher.held = true;
    for (int tick = 0; tick < 50; tick++) {
      feed.post(coordinate(), coordinate(), "sofa", 1 << 20);
      cluster.publish(feed.tick());
    }
    cluster.world.await(
        "all are delivered", 60_000, () -> cluster.total("route_bytes_total") >= 50 << 20);
    matcher.held = false;
    matcher.awaitExact();
    assertThat(cluster.total("ticks_routed_total")).as("with those sent again").isGreaterThan(60);
  }
}
