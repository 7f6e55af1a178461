package org.nearwatch.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.router.RoutingCluster.Matcher;

/** Many routers: how they divide their upkeep, and how boxes reach each in time. */
class RouterSetsTest {
  private static final int GROUPS = 24;

  /** As for one pool. */
  private static final int MOST_LAG_TICKS = 60;

  private final List<Matcher> matchers = new ArrayList<>();

  /** Matcher m has the groups m + 1 and the next. */
  private RoutingCluster start(int routers, int sets) {
    Settings settings =
        Settings.DEFAULTS.with(Setting.ROUTER_SETS, sets).with(Setting.ROUTER_RING_BYTES, 20_000);
    RoutingCluster cluster = new RoutingCluster(routers, GROUPS, settings);
    matchers.clear();
    for (int m = 0; m < GROUPS; m++) {
      matchers.add(cluster.matcher(m + 1, (m + 1) % GROUPS + 1));
    }
    cluster.awaitExact();
    cluster.play(200);
    cluster.awaitExact();
    return cluster;
  }

  /** Gives the most ticks that any copy was behind. */
  private long play(RoutingCluster cluster, int ticks) {
    long most = 0;
    for (int i = 0; i < ticks; i++) {
      cluster.play(1);
      for (int m = 0; m < GROUPS; m++) {
        most = Math.max(most, cluster.newestTick() - matchers.get(m).copy(m + 1).tick);
      }
    }
    cluster.awaitExact();
    return most;
  }

  @Test
  void eachSetRoutesEachTickOnceAndHasOnlyItsMatchersGroups() {
    RoutingCluster cluster = start(12, 4);
    long routed = cluster.total("ticks_routed_total");

    assertThat(play(cluster, 300)).isLessThan(5);

    assertThat(cluster.total("ticks_routed_total") - routed).isEqualTo(4 * 300);
    assertThat(cluster.total("route_groups")).isLessThanOrEqualTo(2 * 3 * GROUPS);
    assertThat(cluster.total("matchers")).isEqualTo(3 * GROUPS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRouterThatIsLostInEachSetCostsNoSummary(boolean freezes) {
    RoutingCluster cluster = start(12, 4);
    List<NodeSpec> byName = sorted(cluster);
    long summaries = total(cluster, byName.subList(4, 12), "summaries_total");
    for (NodeSpec router : byName.subList(0, 4)) {
      if (freezes) {
        cluster.node(router).setPaused(true);
      } else {
        cluster.node(router).kill();
      }
    }

    assertThat(play(cluster, 400)).isLessThan(MOST_LAG_TICKS);

    assertThat(total(cluster, byName.subList(4, 12), "summaries_total")).isEqualTo(summaries);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theMatchersOfALostSetTurnToOthersAndComeBack(boolean freezes) {
    RoutingCluster cluster = start(12, 4);
    List<NodeSpec> lost = IntStream.of(0, 4, 8).mapToObj(sorted(cluster)::get).toList();
    assertThat(total(cluster, lost, "matchers")).isPositive();
    lost.forEach(router -> cluster.node(router).setPaused(true));
    lost.stream().filter(_ -> !freezes).forEach(router -> cluster.node(router).kill());

    assertThat(play(cluster, 400)).isLessThan(200);

    lost.forEach(router -> cluster.node(router).setPaused(false));
    lost.stream().filter(_ -> !freezes).forEach(cluster::start);
    assertThat(play(cluster, 1200)).isLessThan(MOST_LAG_TICKS);
    assertThat(cluster.total("matchers")).isEqualTo(3 * GROUPS);
  }

  @Test
  void theFirstRouterToReturnServesItsOwnSetAndTakesOfOthersOnlyWhatFits() {
    RoutingCluster cluster = start(12, 4);
    NodeSpec first = sorted(cluster).getFirst();
    long own = RouterHeap.OWN.leftBeside(0) - cluster.figure(first, "room_left_bytes");
    long ownMatchers = cluster.figure(first, "matchers");
    // The heap is so small that the table's share is an eighth of it.
    var heap = new RouterHeap(8 * own, /* isShared= */ false);
    cluster.routers.forEach(router -> cluster.node(router).kill());
    cluster.world.runFor(3000);

    cluster.startWithHeap(first, heap.bytes());
    for (int looks = 0; looks < 20; looks++) {
      cluster.world.runFor(1000);
      long table = heap.leftBeside(0) - cluster.figure(first, "room_left_bytes");
      assertThat(table).isLessThanOrEqualTo(heap.mostTableBytes());
    }
    cluster.play(5);
    cluster.world.runFor(3000);

    long served =
        IntStream.range(0, GROUPS)
            .filter(m -> matchers.get(m).copy(m + 1).tick == cluster.newestTick())
            .count();
    assertThat(served).isBetween(ownMatchers, GROUPS - 1L);
    sorted(cluster).subList(1, 12).forEach(cluster::start);
    cluster.awaitExact();
  }

  @Test
  void serviceIsBackAsSoonAsTheOtherSetsAreThoughEveryRouterIsCrowdedAtItsStart() {
    RoutingCluster cluster = start(14, 7);
    long fullest =
        cluster.routers.stream()
            .mapToLong(
                each -> RouterHeap.OWN.leftBeside(0) - cluster.figure(each, "room_left_bytes"))
            .max()
            .orElseThrow();
    cluster.routers.forEach(router -> cluster.node(router).kill());
    cluster.world.runFor(3000);
    for (NodeSpec router : sorted(cluster)) {
      cluster.startWithHeap(router, 8 * fullest);
      cluster.play(router.equals(sorted(cluster).getFirst()) ? 1500 : 100);
    }

    cluster.play(200);

    assertThat(play(cluster, 100)).isLessThan(MOST_LAG_TICKS);
  }

  @Test
  void aNewRouterMayChangeEverySetAndNoCopyWaitsForThat() throws Plan.RejectedException {
    RoutingCluster cluster = start(12, 4);
    List<NodeSpec> all = new ArrayList<>(cluster.routers);
    NodeSpec added = RoutingCluster.spec("added", Role.ROUTER);
    all.add(added);
    cluster.start(added);

    cluster.plan(all, List.of());

    assertThat(play(cluster, 1200)).isLessThan(MOST_LAG_TICKS);
    assertThat(total(cluster, all, "matchers")).isBetween(3L * GROUPS + 1, 4L * GROUPS - 1);
    assertThat(cluster.figure(added, "ticks_routed_total")).isGreaterThan(200);
  }

  @Test
  void amongManyRoutersABoxIsInForceAsSoonAsAmongFew() {
    double few = ticksOpen(2);
    double many = ticksOpen(20);

    assertThat(few).isBetween(5.0, 10.0);
    assertThat(many).isLessThan(few + 1);
  }

  /**
   * For how long a newcomer draws far posts with its word, if routers are five ticks away. Its
   * result is full at once.
   */
  private static double ticksOpen(int routers) {
    int newcomers = 20;
    int postsATick = 50;
    RoutingCluster cluster = new RoutingCluster(routers, 1);
    Matcher matcher = cluster.matcher(1);
    for (NodeSpec router : cluster.routers) {
      cluster.world.network().delayOneWay(router.address(), matcher.spec.address(), 50);
    }
    cluster.awaitExact();
    cluster.play(500);
    cluster.awaitExact();
    long before = cluster.total("deliveries_total");
    FeedBuilder feed = cluster.feed.builder;
    for (int newcomer = 0; newcomer < newcomers; newcomer++) {
      String word = "word" + (char) ('a' + newcomer);
      var _ = feed.subscribeUnfollowed(1, 0, 0, 1, word);
      var _ = feed.post(0, 0, word);
      for (int tick = 0; tick < 47; tick++) {
        for (int i = 0; i < postsATick; i++) {
          var _ = feed.post(500_000_000, 500_000_000, word);
        }
        cluster.publish(feed.tick());
      }
    }
    return (cluster.total("deliveries_total") - before) / (double) (newcomers * postsATick);
  }

  private static List<NodeSpec> sorted(RoutingCluster cluster) {
    return cluster.routers.stream().sorted((a, b) -> a.name().compareTo(b.name())).toList();
  }

  private static long total(RoutingCluster cluster, List<NodeSpec> routers, String figure) {
    return routers.stream().mapToLong(router -> cluster.figure(router, figure)).sum();
  }
}
