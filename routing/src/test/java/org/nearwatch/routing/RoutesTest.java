package org.nearwatch.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.routing.RoutingCluster.LOG;
import static org.nearwatch.routing.RoutingCluster.ROUTER_A;
import static org.nearwatch.routing.RoutingCluster.ROUTER_B;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Tick;
import org.nearwatch.routing.RoutingCluster.Matcher;

/** Routers and route clients together, over simulated links. */
class RoutesTest {
  private static final long SMALL_RING = 20_000;

  private final RoutingCluster cluster = new RoutingCluster(1, 100, SMALL_RING);
  private final FeedBuilder writes = cluster.feed.builder;

  private Matcher caughtUp(String name, int... groups) {
    Matcher matcher = cluster.matcher(name, ROUTER_A).open(groups);
    matcher.awaitExact();
    return matcher;
  }

  @Test
  void aMatchersRoutesShareOneDeliveryOfAPost() {
    Matcher matcher = caughtUp("m", 1, 2, 3);
    IntStream.rangeClosed(1, 3).forEach(group -> writes.subscribe(group, 0, 0, 1, "bike"));
    long post = writes.post(0, 0, "bike");
    writes.post(0, 0, "sofa");
    cluster.publish(writes.tick());
    matcher.awaitExact();
    assertThat(matcher.copies.values()).allMatch(copy -> copy.given.contains(post));
    assertThat(matcher.records).isEqualTo(4);
    assertThat(cluster.figure(ROUTER_A, "posts_routed_total")).isEqualTo(2);
    assertThat(cluster.figure(ROUTER_A, "deliveries_total")).isEqualTo(1);
  }

  @Test
  void aHundredRoutesAtAHundredOldPositionsCatchUpInAboutOnePass() {
    int[] groups = IntStream.rangeClosed(1, 100).toArray();
    Matcher matcher = caughtUp("m", groups);
    for (int group : groups) {
      cluster.play(5);
      matcher.client.close(group);
    }
    cluster.play(200);
    matcher.open(groups);
    cluster.play(100);
    matcher.awaitExact();
    assertThat(cluster.figure(ROUTER_A, "catch_up_records_total"))
        .isBetween(writes.position() / 2, 2 * writes.position());
  }

  @Test
  void matchersThatAreAllOlderThanTheRingShareAPassOverTheLog() {
    List<Matcher> matchers =
        IntStream.rangeClosed(1, 20).mapToObj(group -> caughtUp("m" + group, group)).toList();
    for (int i = 0; i < matchers.size(); i++) {
      cluster.play(5);
      matchers.get(i).client.close(i + 1);
    }
    cluster.play(2000);
    for (int i = 0; i < matchers.size(); i++) {
      matchers.get(i).open(i + 1);
    }
    matchers.forEach(Matcher::awaitExact);
    assertThat(cluster.figure(ROUTER_A, "catch_up_records_total"))
        .isBetween(writes.position() / 2, 3 * writes.position());
  }

  @Test
  void aLargeSummaryArrivesWhole() {
    Matcher matcher = caughtUp("m", 1);
    for (int i = 0; i < 50_000; i++) {
      writes.subscribe(1, 0, 0, 1, "word" + i);
    }
    cluster.publish(writes.tick());
    matcher.awaitExact();
    matcher.client.close(1);
    matcher.open(1);
    List<Long> posts =
        IntStream.range(0, 50_000).mapToObj(i -> writes.post(0, 0, "word" + i)).toList();
    cluster.publish(writes.tick());
    matcher.awaitExact();
    assertThat(posts).allMatch(matcher.copy(1).given::contains);
  }

  @Test
  void aFrozenMatcherCostsOneWindowAndDelaysNobody() {
    Matcher frozen = caughtUp("frozen", 1);
    Matcher other = caughtUp("other", 2);
    writes.subscribe(1, 0, 0, 1, "bike");
    cluster.node(frozen.spec).setPaused(true);
    for (int tick = 0; tick < 200; tick++) {
      writes.post(0, 0, "bike", 100_000);
      cluster.publish(writes.tick());
      assertThat(other.copy(2).position).isGreaterThan(writes.position() - 5);
    }
    assertThat(cluster.figure(ROUTER_A, "route_bytes_total"))
        .isLessThan(RouteProtocol.WINDOW_BYTES + 200_000);
    cluster.node(frozen.spec).setPaused(false);
    frozen.awaitExact();
    assertThat(frozen.copy(1).given).hasSize(201);
  }

  @Test
  void routesThatAreBehindStandApartUntilTheyHaveCaughtUp() {
    Matcher frozen = caughtUp("frozen", 1);
    Matcher other = caughtUp("other", 2);
    assertThat(cluster.figure(ROUTER_A, "route_shelves")).isEqualTo(2);
    playUntilShelves(1);
    writes.subscribe(1, 0, 0, 1, "bike");
    cluster.node(frozen.spec).setPaused(true);
    for (int tick = 0; tick < 100; tick++) {
      writes.post(0, 0, "bike", 100_000);
      cluster.publish(writes.tick());
    }
    playUntilShelves(2);
    cluster.node(frozen.spec).setPaused(false);
    playUntilShelves(1);
    frozen.awaitExact();
    other.awaitExact();
  }

  private void playUntilShelves(int shelves) {
    for (int tick = 0;
        tick < 1000 && cluster.figure(ROUTER_A, "route_shelves") != shelves;
        tick++) {
      cluster.play(1);
    }
    assertThat(cluster.figure(ROUTER_A, "route_shelves")).isEqualTo(shelves);
  }

  @Test
  void trapCopiesThatSkipTicksStillMeet() {
    Matcher matcher = caughtUp("m", 1);
    cluster.play(3);
    cluster.node(matcher.spec).setPaused(true);
    cluster.play(150);
    cluster.node(matcher.spec).setPaused(false);
    matcher.awaitExact();
    List<Long> ends = matcher.copy(1).stepEnds;
    assertThat(ends).hasSizeLessThan(50).contains(32L, 64L, 96L, 128L, 153L);
    for (int i = 1; i < ends.size(); i++) {
      int roundness = Long.numberOfTrailingZeros(ends.get(i));
      assertThat(LongStream.range(ends.get(i - 1) + 1, ends.get(i)).boxed())
          .allMatch(skipped -> Long.numberOfTrailingZeros(skipped) < roundness);
    }
  }

  @Test
  void trapARetiredGroupNeverMovesPastItsPlanRecord() {
    cluster.play(20);
    Tick merge = writes.planTick(new Step.MergeGroups(1, 2, 200, "cold"));
    cluster.publish(merge);
    cluster.play(20);
    Matcher matcher = cluster.matcher("m", ROUTER_A).open(1, 2, 3);
    cluster.world.await("the end", 5000, () -> matcher.copy(3).position == writes.position());
    long at = merge.endPosition();
    assertThat(matcher.events).containsExactly("retired 1 at " + at, "retired 2 at " + at);
    assertThat(matcher.copy(1).position).isEqualTo(at);
    assertThat(cluster.figure(ROUTER_A, "routes")).isEqualTo(1);
  }

  @Test
  void aRouteOlderThanTheLogIsToldSoAndOthersGoOn() {
    Matcher matcher = caughtUp("m", 1);
    cluster.play(200);
    cluster.trimLog();
    matcher.open(2);
    cluster.world.await("the refusal", 5000, () -> !matcher.events.isEmpty());
    assertThat(matcher.events).containsExactly("trimmed 2");
    matcher.copies.remove(2);
    cluster.play(10);
    matcher.awaitExact();
  }

  @Test
  void routesFollowALeapOfTheFeedUnlessTheyStandWhereItLeapt() {
    Matcher matcher = caughtUp("m", 1);
    cluster.play(3);
    matcher.copy(2).position = writes.position() + 7;
    matcher.open(2);
    writes.leap();
    cluster.play(10);
    assertThat(matcher.events).containsExactly("trimmed 2");
    matcher.copies.remove(2);
    matcher.awaitExact();
  }

  @Test
  void aMatcherLeavesAFrozenRouterWithinTwoSecondsAndLaterReturns() {
    Matcher matcher = caughtUp("m", 1, 2, 3);
    cluster.node(ROUTER_A).setPaused(true);
    cluster.play(130);
    assertThat(matcher.copy(1).position).isGreaterThan(writes.position() - 50);
    assertThat(cluster.figure(ROUTER_B, "routes")).isEqualTo(3);
    cluster.node(ROUTER_A).setPaused(false);
    cluster.play(500);
    matcher.awaitExact();
    assertThat(cluster.figure(ROUTER_A, "routes")).isEqualTo(3);
    assertThat(cluster.figure(ROUTER_B, "matchers")).isZero();
  }

  @Test
  void theOtherRouterHasProvedItselfByTheTimeASilentOneIsGivenUp() {
    caughtUp("m", 1);
    cluster.play(50);
    cluster.node(ROUTER_A).setPaused(true);
    cluster.play(55);
    assertThat(cluster.figure(ROUTER_B, "routes")).isZero();
    cluster.play(13);
    assertThat(cluster.figure(ROUTER_B, "routes")).isEqualTo(1);
  }

  @Test
  void aRouterThatCannotCatchRoutesUpIsGivenOnlyOne() {
    Matcher matcher = caughtUp("m", IntStream.rangeClosed(1, 40).toArray());
    cluster.node(ROUTER_A).kill();
    cluster.play(100);
    SlowFeed slow = new SlowFeed(cluster.node(ROUTER_A).boot());
    slow.deafToMatchers = true;
    cluster.startRouter(ROUTER_A, slow.env());
    cluster.play(600);
    assertThat(matcher.copies.values())
        .filteredOn(copy -> copy.position < writes.position() - 100)
        .hasSize(1);
    slow.deafToMatchers = false;
    cluster.play(400);
    assertThat(cluster.figure(ROUTER_A, "routes")).isEqualTo(40);
    matcher.awaitExact();
  }

  @Test
  void aMatcherLeavesARouterThatSpeaksButFallsBehind() {
    cluster.node(ROUTER_A).kill();
    SlowFeed slow = new SlowFeed(cluster.node(ROUTER_A).boot());
    cluster.startRouter(ROUTER_A, slow.env());
    Matcher matcher = caughtUp("m", 1, 2);
    cluster.play(200);
    assertThat(cluster.figure(ROUTER_A, "routes")).isEqualTo(2);
    slow.gapMillis = 100;
    cluster.play(200);
    assertThat(cluster.figure(ROUTER_B, "routes")).isEqualTo(2);
    matcher.awaitExact();
    slow.gapMillis = 0;
    cluster.play(500);
    assertThat(cluster.figure(ROUTER_B, "routes")).isEqualTo(2);
    cluster.world.await("the return", 40_000, () -> cluster.figure(ROUTER_A, "routes") == 2);
    matcher.awaitExact();
  }

  @Test
  void aMatcherWhoseGroupsHaveOtherCopiesBearsASlowRouterForSomeSeconds() {
    cluster.node(ROUTER_A).kill();
    SlowFeed slow = new SlowFeed(cluster.node(ROUTER_A).boot());
    cluster.startRouter(ROUTER_A, slow.env());
    Matcher matcher = caughtUp("m", 1, 2);
    matcher.client.follow(RoutingCluster.planWith(matcher.spec, ROUTER_A, new Step.SetCopies(2)));
    cluster.play(200);
    slow.gapMillis = 100;
    cluster.play(500);
    assertThat(cluster.figure(ROUTER_B, "routes")).isZero();
    cluster.world.await("the change", 30_000, () -> cluster.figure(ROUTER_B, "routes") == 2);
    matcher.awaitExact();
  }

  @Test
  void aMatcherThatIsItselfLateBlamesNoRouterUntilItIsCalm() {
    cluster.node(ROUTER_A).kill();
    SlowFeed slow = new SlowFeed(cluster.node(ROUTER_A).boot());
    cluster.startRouter(ROUTER_A, slow.env());
    Matcher matcher = caughtUp("m", 1, 2);
    cluster.play(200);
    slow.gapMillis = 100;
    for (int stall = 0; stall < 20; stall++) {
      cluster.node(matcher.spec).setPaused(true);
      cluster.play(15);
      cluster.node(matcher.spec).setPaused(false);
      cluster.play(5);
      assertThat(cluster.figure(ROUTER_B, "routes")).isZero();
    }
    cluster.play(100);
    assertThat(cluster.figure(ROUTER_B, "routes")).isEqualTo(2);
    matcher.awaitExact();
  }

  @Test
  void aSilentLogMovesNobody() {
    Matcher matcher = caughtUp("m", 1);
    cluster.node(LOG).setPaused(true);
    cluster.world.afterEachEvent(() -> assertThat(cluster.figure(ROUTER_B, "routes")).isZero());
    cluster.world.runFor(2000);
    cluster.node(LOG).setPaused(false);
    cluster.play(100);
    matcher.awaitExact();
  }

  @Test
  void aRouterReadsFromItsUpstreamRouterAndFallsBackToTheLog() {
    cluster.router(ROUTER_A).follow(RoutingCluster.planWith(ROUTER_A, ROUTER_B));
    Matcher matcher = caughtUp("m", 1);
    cluster.play(400);
    assertThat(cluster.figure(ROUTER_B, "relay_readers")).isEqualTo(1);
    cluster.node(ROUTER_B).cutPower();
    cluster.play(100);
    matcher.awaitExact();
  }

  static LongStream seeds() {
    return LongStream.range(0, 25);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingIsMissedThroughFaults(long seed) {
    RoutingCluster faulty = new RoutingCluster(seed, 4, SMALL_RING);
    SplittableRandom random = new SplittableRandom(seed);
    List<Matcher> matchers =
        List.of(
            faulty.matcher("m1", ROUTER_A).open(1, 2, 3, 4),
            faulty.matcher("m2", ROUTER_B).open(1, 2, 3, 4));
    for (int round = 0; round < 10; round++) {
      NodeSpec router = random.nextBoolean() ? ROUTER_A : ROUTER_B;
      Matcher matcher = matchers.get(random.nextInt(2));
      int group = 1 + random.nextInt(4);
      int ticks = random.nextInt(150);
      matcher.client.close(group);
      switch (random.nextInt(5)) {
        case 0 -> faulty.node(router).kill();
        case 1 -> faulty.node(router).setPaused(true);
        case 2 -> faulty.world.network().cut(router.address(), LOG.address());
        case 3 -> faulty.world.network().cutOneWay(matcher.spec.address(), router.address());
        default -> faulty.world.network().resetLinks(matcher.spec.address());
      }
      faulty.play(ticks);
      matcher.open(group);
      faulty.world.network().heal();
      faulty.node(router).setPaused(false);
      if (!faulty.node(router).isRunning()) {
        faulty.startRouter(router);
      }
      faulty.play(random.nextInt(50));
    }
    matchers.forEach(Matcher::awaitExact);
  }
}
