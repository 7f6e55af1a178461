package org.nearwatch.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Tick;
import org.nearwatch.router.RoutingCluster.Matcher;
import org.nearwatch.routing.RouteProtocol;
import org.nearwatch.testkit.KnownBug;

/** Copies that are frozen, behind, retired or astray, fed by three routers. */
class RoutesTest {
  private final RoutingCluster cluster = new RoutingCluster(3, 100);
  private final FeedBuilder writes = cluster.feed.builder;

  private Matcher caughtUp(int... groups) {
    Matcher matcher = cluster.matcher(groups);
    matcher.awaitExact();
    return matcher;
  }

  @Test
  void aFrozenMatcherDelaysNobodyCostsOneWindowAndIsExactAfterwards() {
    Matcher frozen = caughtUp(1);
    Matcher other = caughtUp(2);
    cluster.feed.truth.needed(1).add(writes.subscribe(1, 0, 0, 20, "bike"));
    cluster.publish(writes.tick());
    cluster.awaitExact();
    cluster.world.runFor(500);
    cluster.node(frozen.spec).setPaused(true);
    for (int tick = 0; tick < 400; tick++) {
      writes.post(1000 * (400 - tick), 0, "bike");
      cluster.publish(writes.tick());
      assertThat(cluster.newestTick() - other.copy(2).tick).isLessThan(3);
    }
    assertThat(cluster.total("deliveries_total")).isBetween(1L, (long) RouteProtocol.WINDOW_TICKS);
    cluster.node(frozen.spec).setPaused(false);
    cluster.awaitExact();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aCopyThatLagsLeavesItsNewcomersToTheOtherWithNoNewSummary(int lagging) {
    List<Matcher> matchers = List.of(caughtUp(1), caughtUp(1));
    playPosts(400, 0);
    long summaries = cluster.total("summaries_total");
    cluster.node(matchers.get(lagging).spec).setPaused(true);
    cluster.feed.truth.needed(1).add(writes.subscribe(1, 0, 0, 1, "bike"));
    playPosts(1, 0);
    playPosts(150, 100_000_000);
    long deliveries = cluster.total("deliveries_total");
    playPosts(50, 100_000_000);
    assertThat(cluster.total("deliveries_total")).isEqualTo(deliveries);

    cluster.node(matchers.get(lagging).spec).setPaused(false);
    playPosts(500, 0);
    cluster.awaitExact();
    assertThat(cluster.total("summaries_total")).isEqualTo(summaries);
  }

  @Test
  void routersAgreeOnOneSourceAfterALag() {
    List<Matcher> matchers = List.of(caughtUp(1), caughtUp(1));
    for (Matcher lagging : matchers) {
      cluster.node(lagging.spec).setPaused(true);
      playPosts(150, 0);
      cluster.node(lagging.spec).setPaused(false);
    }
    NodeSpec restarted = cluster.routers.getFirst();
    cluster.node(restarted).kill();
    cluster.start(restarted);
    playPosts(1800, 0);
    cluster.feed.truth.needed(1).add(writes.subscribe(1, 0, 0, 1, "bike"));
    playPosts(20, 0);
    assertThat(matchers.stream().map(Matcher::boxesSent)).containsExactlyInAnyOrder(0L, 1L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void boxesThatAFormerSourceNeverFreedAreNotKept(int lagging) {
    List<Matcher> matchers = List.of(caughtUp(1), caughtUp(1));
    long leaving = writes.subscribe(1, 0, 0, 1, "bike");
    playPosts(500, 0);
    assertThat(cluster.total("route_boxes")).isEqualTo(3);
    cluster.node(matchers.get(lagging).spec).setPaused(true);
    writes.unsubscribe(1, leaving);
    playPosts(600, 0);
    assertThat(cluster.total("route_boxes")).isZero();
  }

  @Test
  void aCopyThatIsBehindGainsThoughEachStepHoldsItsMatcher() {
    Matcher matcher = caughtUp(1, 2);
    matcher.client.close(1);
    playPosts(100, 0);
    matcher.heldByEachStep = true;
    matcher.held = true;
    matcher.open(1);
    for (int turn = 0; turn < 50; turn++) {
      playPosts(10, 0);
      matcher.held = false;
      cluster.world.await("a step", 1000, () -> matcher.held);
    }

    assertThat(matcher.copy(1).tick).isGreaterThan(100);
    matcher.heldByEachStep = false;
    matcher.held = false;
    matcher.awaitExact();
  }

  private static void playPosts(RoutingCluster on, int ticks) {
    for (int tick = 0; tick < ticks; tick++) {
      on.publish(on.feed.next(1, 15));
    }
  }

  private void playPosts(int ticks, int latE7) {
    for (int tick = 0; tick < ticks; tick++) {
      writes.post(latE7, 0, "bike");
      cluster.publish(writes.tick());
    }
  }

  @Test
  void aMatcherSomeSecondsBehindIsServedFromKeptTicksThoughNoOtherHasItsGroups() {
    RoutingCluster roomy = new RoutingCluster(3, 2, 1L << 30);
    Matcher behind = roomy.matcher(1);
    roomy.matcher(2);
    roomy.awaitExact();
    roomy.play(100);
    roomy.node(behind.spec).setPaused(true);
    roomy.play(400);
    roomy.node(behind.spec).setPaused(false);
    roomy.awaitExact();
    assertThat(roomy.total("ticks_replayed_total")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHundredCopiesAtAHundredOldPositionsReplayInAboutOnePass(boolean routersRestart) {
    int[] groups = IntStream.rangeClosed(1, 100).toArray();
    Matcher matcher = caughtUp(groups);
    for (int group : groups) {
      cluster.play(10);
      matcher.client.close(group);
    }
    cluster.play(500);
    if (routersRestart) {
      cluster.routers.forEach(router -> cluster.node(router).kill());
      cluster.routers.forEach(cluster::start);
    }
    long before = cluster.total("ticks_routed_total");
    matcher.open(groups);
    cluster.play(100);
    matcher.awaitExact();
    assertThat(matcher.events).isEmpty();
    long pass = cluster.newestTick() - 10;
    assertThat(cluster.total("ticks_routed_total") - before).isBetween(pass, 2 * pass);
  }

  @Test
  void whenAllRestartEachGroupsForemostCopyGoesFirstAndMatchersShareTheirReplays() {
    restartAll(25, 6, 2000);
  }

  /** Checkpoints are 90 s apart, and the routers can do twice the feed's rate. */
  @Test
  @KnownBug(
      value = "after a restart of all, results wait for a replay at the routers' spare speed",
      failsWith = "[ticks until every group has a live copy]")
  void whenAllRestartUnderHeavyLoadResultsAreBackInHalfAMinute() {
    restartAll(56, 10, 3000);
  }

  private void restartAll(int ticksBetweenCheckpoints, int routerMillis, int mostTicks) {
    RoutingCluster roomy = new RoutingCluster(2, 80, 1L << 30);
    List<Matcher> matchers = IntStream.range(0, 8).mapToObj(_ -> roomy.matcher()).toList();
    for (int copy = 0; copy < 160; copy++) {
      matchers.get((copy + copy / 80) % 8).open(copy % 80 + 1);
    }
    for (int copy = 0; copy < 160; copy++) {
      playPosts(roomy, ticksBetweenCheckpoints);
      matchers.get((copy + copy / 80) % 8).client.close(copy % 80 + 1);
    }
    for (NodeSpec router : roomy.routers) {
      roomy.node(router).kill();
      roomy.startSlow(router, routerMillis);
    }
    long restartedAt = roomy.newestTick();
    for (Matcher matcher : matchers) {
      matcher.restart();
      playPosts(roomy, 50);
    }

    while (!IntStream.range(0, 80)
        .allMatch(i -> matchers.get((i + 1) % 8).client.isCaughtUp(i + 1))) {
      playPosts(roomy, 10);
      assertThat(roomy.newestTick() - restartedAt)
          .as("ticks until every group has a live copy")
          .isLessThan(mostTicks);
    }
    roomy.awaitExact();
  }

  @Test
  void aSourceReplaysBeforeAnOlderCopyThatNobodyWaitsFor() {
    Matcher live = caughtUp(1);
    Matcher older = caughtUp(1);
    Matcher only = caughtUp(2);
    older.client.close(1);
    playPosts(cluster, 2000);
    only.client.close(2);
    playPosts(cluster, 500);
    for (NodeSpec router : cluster.routers) {
      cluster.node(router).kill();
      cluster.startSlow(router, 10);
    }
    playPosts(cluster, 100);
    live.awaitExact();

    older.open(1);
    only.open(2);
    playPosts(cluster, 500);

    assertThat(only.client.isCaughtUp(2)).isTrue();
    cluster.awaitExact();
  }

  @Test
  void trapCopiesThatSkipTicksStillMeet() {
    Matcher matcher = caughtUp(1);
    cluster.play(3);
    cluster.node(matcher.spec).setPaused(true);
    cluster.play(150);
    cluster.node(matcher.spec).setPaused(false);
    matcher.awaitExact();
    List<Long> ends = matcher.copy(1).stepEnds;
    assertThat(ends).hasSizeLessThan(153).contains(32L, 64L, 96L, 128L, 153L);
    for (int i = 1; i < ends.size(); i++) {
      int roundness = Long.numberOfTrailingZeros(ends.get(i));
      assertThat(LongStream.range(ends.get(i - 1) + 1, ends.get(i)).boxed())
          .allMatch(skipped -> Long.numberOfTrailingZeros(skipped) < roundness);
    }
  }

  @Test
  void trapARetiredGroupNeverMovesPastItsPlanRecord() {
    Matcher live = caughtUp(1, 2, 3);
    cluster.play(20);
    Tick merge = writes.planTick(new Step.MergeGroups(1, 2, 200, "cold"));
    cluster.publish(merge);
    cluster.play(20);
    Matcher late = caughtUp(1, 2, 3);
    live.awaitExact();
    long at = merge.endPosition();
    for (Matcher matcher : List.of(live, late)) {
      assertThat(matcher.events).containsExactly("retired 1 at " + at, "retired 2 at " + at);
    }
  }

  @Test
  void aCopyOlderThanTheLogIsToldSoAndOthersGoOn() {
    Matcher matcher = caughtUp(1);
    cluster.play(600);
    matcher.awaitExact();
    cluster.trimLog();
    matcher.open(2);
    cluster.play(100);
    matcher.awaitExact();
    assertThat(matcher.events).containsExactly("trimmed 2");
  }

  @Test
  void copiesFollowALeapUnlessTheyStandInWhatItLeaptOver() {
    Matcher matcher = caughtUp(1);
    cluster.play(100);
    long from = writes.position();
    matcher.copy(2).position = from + 7;
    matcher.open(2);
    while (writes.position() < from + (1L << 40)) {
      writes.leap();
    }
    cluster.play(100);
    matcher.awaitExact();
    assertThat(matcher.events).containsExactly("trimmed 2");
  }
}
