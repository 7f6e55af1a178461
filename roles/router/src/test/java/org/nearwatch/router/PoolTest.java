package org.nearwatch.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.router.RoutingCluster.Matcher;

/** How routers share the ticks, when they are healthy and when they fail, come and go. */
class PoolTest {
  private static final String ROUTED = "ticks_routed_total";

  /** A lost router may hold copies up for its 400 ms of silence and a little more. */
  private static final int MOST_LAG_TICKS = 60;

  enum Fault {
    FROZEN,
    SLOW,
    KILLED
  }

  private static List<Matcher> warmUp(RoutingCluster cluster) {
    List<Matcher> matchers =
        List.of(cluster.matcher(1, 2, 3), cluster.matcher(1, 4), cluster.matcher(1, 2, 3, 4));
    cluster.awaitExact();
    cluster.play(200);
    cluster.awaitExact();
    return matchers;
  }

  private static void playKeepingUp(RoutingCluster cluster, List<Matcher> matchers, int ticks) {
    for (int i = 0; i < ticks; i++) {
      cluster.play(1);
      for (Matcher matcher : matchers) {
        assertThat(cluster.newestTick() - matcher.copy(1).tick).isLessThan(MOST_LAG_TICKS);
      }
    }
    cluster.awaitExact();
  }

  /** Plays 300 ticks, and gives the number that each of these routers routed. */
  private static long[] shares(
      RoutingCluster cluster, List<Matcher> matchers, List<NodeSpec> routers) {
    long[] routed = routers.stream().mapToLong(router -> cluster.figure(router, ROUTED)).toArray();
    playKeepingUp(cluster, matchers, 300);
    Arrays.setAll(routed, i -> cluster.figure(routers.get(i), ROUTED) - routed[i]);
    return routed;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void eachTickIsRoutedOnce(int routers) {
    RoutingCluster cluster = new RoutingCluster(routers, 4);
    List<Matcher> matchers = warmUp(cluster);
    assertThat(shares(cluster, matchers, cluster.routers)).containsOnly(300 / routers);
    assertThat(matchers).allMatch(matcher -> matcher.dealtAgain() == 0);
    assertThat(cluster.total("summaries_total")).isEqualTo(4L * routers);
  }

  @ParameterizedTest
  @EnumSource
  void aFaultyRoutersTicksGoToTheOthersWithNoSummarySentAgain(Fault fault) {
    RoutingCluster cluster = new RoutingCluster(3, 4);
    NodeSpec faulty = cluster.routers.getFirst();
    cluster.node(faulty).kill();
    SlowFeed slow = new SlowFeed(cluster.node(faulty).boot());
    cluster.start(faulty, slow.env());
    List<Matcher> matchers = warmUp(cluster);
    long summaries = cluster.total("summaries_total");
    switch (fault) {
      case FROZEN -> cluster.node(faulty).setPaused(true);
      case SLOW -> slow.gapMillis = 100;
      case KILLED -> cluster.node(faulty).kill();
    }
    long[] others = shares(cluster, matchers, cluster.routers.subList(1, 3));
    assertThat(Arrays.stream(others).boxed())
        .allSatisfy(share -> assertThat(share).isBetween(140L, 160L));
    assertThat(cluster.total("summaries_total")).isEqualTo(summaries);

    slow.gapMillis = 0;
    cluster.node(faulty).setPaused(false);
    if (fault == Fault.KILLED) {
      cluster.start(faulty);
    }
    playKeepingUp(cluster, matchers, 400);
    assertThat(shares(cluster, matchers, cluster.routers)).containsOnly(100);
    assertThat(cluster.total("summaries_total")).isEqualTo(summaries);
  }

  @Test
  void aRouterThatDeclinedWhileItStartedIsAskedAgainWhenTheOtherTurnsSlow() {
    RoutingCluster cluster = new RoutingCluster(2, 4);
    NodeSpec first = cluster.routers.getFirst();
    NodeSpec second = cluster.routers.getLast();
    cluster.node(first).kill();
    SlowFeed slow = new SlowFeed(cluster.node(first).boot());
    cluster.start(first, slow.env());
    cluster.node(second).kill();
    SlowFeed starting = new SlowFeed(cluster.node(second).boot());
    starting.gapMillis = 300;
    cluster.start(second, starting.env());
    List<Matcher> matchers = List.of(cluster.matcher(1, 2, 3), cluster.matcher(1, 4));
    cluster.world.runFor(2000);
    starting.gapMillis = 0;
    cluster.world.runFor(2000);

    slow.gapMillis = 100;

    playKeepingUp(cluster, matchers, 300);
  }

  @Test
  void routersThatAreAllSlowByTurnsKeepTheirTicks() {
    RoutingCluster cluster = new RoutingCluster(3, 4);
    List<Matcher> matchers = warmUp(cluster);
    long dealtAgain = 0;
    for (int turn = 0; turn < 30; turn++) {
      dealtAgain = turn == 6 ? matchers.getFirst().dealtAgain() : dealtAgain;
      NodeSpec busy = cluster.routers.get(turn % 3);
      cluster.node(busy).setPaused(true);
      cluster.play(24);
      cluster.node(busy).setPaused(false);
      cluster.play(2);
    }
    cluster.awaitExact();
    assertThat(matchers.getFirst().dealtAgain()).isEqualTo(dealtAgain);
  }

  @Test
  void oneQuickRouterAmongManySlowOnesIsNotGivenTheirTicks() {
    RoutingCluster cluster = new RoutingCluster(5, 4);
    List<Matcher> matchers = warmUp(cluster);
    List<NodeSpec> slow = cluster.routers.subList(1, 5);
    long dealtAgain = 0;
    for (int turn = 0; turn < 20; turn++) {
      dealtAgain = turn == 6 ? matchers.getFirst().dealtAgain() : dealtAgain;
      slow.forEach(router -> cluster.node(router).setPaused(true));
      cluster.play(30);
      slow.forEach(router -> cluster.node(router).setPaused(false));
      cluster.play(2);
    }
    cluster.awaitExact();
    assertThat(matchers.getFirst().dealtAgain()).isEqualTo(dealtAgain);
  }

  @Test
  void routersWhoseNetworksAreTheLimitSendLittleTwiceAndKeepTheirLinks() {
    int groups = 30;
    RoutingCluster cluster = new RoutingCluster(14, groups, 1L << 30);
    List<NarrowUplink> uplinks = new ArrayList<>();
    for (NodeSpec router : cluster.routers) {
      cluster.node(router).kill();
      uplinks.add(new NarrowUplink(cluster.node(router).boot()));
      cluster.start(router, uplinks.getLast().env());
    }
    IntStream.rangeClosed(1, groups).forEach(cluster::matcher);
    cluster.awaitExact();
    cluster.play(100);
    long summaries = cluster.total("summaries_total");
    // They carry 40 ticks a second between them, of the feed's 100.
    uplinks.forEach(uplink -> uplink.deliveriesASecond = 40.0 * groups / uplinks.size());
    cluster.play(1000);
    cluster.awaitExact();
    assertThat(uplinks.stream().mapToLong(uplink -> uplink.deliveries).sum())
        .isLessThan(cluster.newestTick() * groups * 6 / 5);
    assertThat(cluster.total("summaries_total")).isEqualTo(summaries);
  }

  @Test
  void routersAreAddedDrainedAndRemovedUnderLoad() throws Plan.RejectedException {
    RoutingCluster cluster = new RoutingCluster(2, 4);
    List<Matcher> matchers = warmUp(cluster);
    List<NodeSpec> all = new ArrayList<>(cluster.routers);
    all.add(RoutingCluster.spec("added", Role.ROUTER));
    cluster.start(all.getLast());
    cluster.plan(all, List.of());
    playKeepingUp(cluster, matchers, 200);
    assertThat(shares(cluster, matchers, all)).containsExactly(100, 100, 100);

    cluster.plan(all.subList(1, 3), all.subList(0, 1));
    playKeepingUp(cluster, matchers, 100);
    assertThat(shares(cluster, matchers, all)).containsExactly(0, 150, 150);
    assertThat(cluster.figure(all.getFirst(), "matchers")).isZero();

    cluster.plan(all.subList(2, 3), List.of());
    cluster.routers.forEach(router -> cluster.node(router).cutPower());
    assertThat(shares(cluster, matchers, all)).containsExactly(0, 0, 300);
  }

  @Test
  void aDrainedRouterServesWhileTheOnlyOtherIsDown() throws Plan.RejectedException {
    RoutingCluster cluster = new RoutingCluster(2, 4);
    List<Matcher> matchers = warmUp(cluster);
    List<NodeSpec> all = cluster.routers;
    cluster.plan(all.subList(1, 2), all.subList(0, 1));
    playKeepingUp(cluster, matchers, 100);

    cluster.node(all.getLast()).cutPower();
    cluster.play(10);
    cluster.awaitExact();

    cluster.start(all.getLast());
    cluster.world.await(
        "the drained one to be let go",
        10_000,
        () -> cluster.figure(all.getFirst(), "matchers") == 0);
    cluster.play(10);
    cluster.awaitExact();
  }

  @Test
  void aMatcherThatHasReplayedAFeedAtRestReportsNoLag() {
    RoutingCluster cluster = new RoutingCluster(2, 4);
    cluster.play(5);
    cluster.world.runFor(5000);
    Matcher matcher = cluster.matcher(1);
    matcher.awaitExact();
    assertThat(matcher.lagMillis()).isGreaterThan(2000);

    cluster.world.await("the lag to end", 5000, () -> matcher.lagMillis() == 0);
  }

  @Test
  void aRouterIsAskedForNothingWhileItTakesInSummaries() throws Plan.RejectedException {
    int groups = 150;
    RoutingCluster cluster = new RoutingCluster(2, groups);
    List<Matcher> matchers = List.of(cluster.matcher(IntStream.rangeClosed(1, groups).toArray()));
    cluster.awaitExact();
    cluster.play(200);
    List<NodeSpec> all = new ArrayList<>(cluster.routers);
    NodeSpec added = RoutingCluster.spec("added", Role.ROUTER);
    all.add(added);
    SlowFeed slow = new SlowFeed(cluster.node(added).boot());
    slow.matchersGapMillis = 20;
    cluster.start(added, slow.env());
    cluster.play(20);
    cluster.plan(all, List.of());
    cluster.play(100);
    long dealtAgain = matchers.getFirst().dealtAgain();
    cluster.play(100);
    assertThat(cluster.figure(added, "summaries_total")).isBetween(1L, groups - 10L);
    assertThat(matchers.getFirst().dealtAgain()).isEqualTo(dealtAgain);

    slow.matchersGapMillis = 0;
    playKeepingUp(cluster, matchers, 200);
    assertThat(shares(cluster, matchers, all)).containsExactly(100, 100, 100);
  }
}
