package org.nearwatch.planner;

import static java.util.Comparator.comparingDouble;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Step;

class RepairTest {
  private static void assertIndependent(Rig rig) {
    for (Group group : rig.plan.groups().values()) {
      assertThat(group.matchers().stream().map(name -> rig.plan.members().get(name).node().host()))
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void theFirstPlanWaitsForListedNodesButNotForever() {
    Rig rig = new Rig(4, 4, 2);
    rig.down.add("m3");

    rig.run(19);
    assertThat(rig.plan.lanes()).isEmpty();
    rig.run(2);
    assertThat(rig.plan.lanes()).hasSizeGreaterThan(1);
    assertThat(rig.plan.groups().values()).noneMatch(group -> group.matchers().contains("m3"));
    assertThat(rig.plan.members()).as("so that it counts as down").containsKey("m3");

    rig.change(new Step.RemoveMember("m3"));
    rig.run(10);
    assertThat(rig.plan.members()).doesNotContainKey("m3");

    rig.down.clear();
    rig.run(1);
    assertThat(rig.plan.members()).containsKey("m3");
  }

  @Test
  void repairFillsNoSurvivorPastItsRoom() {
    Rig rig = new Rig(3, 3, 3);
    rig.run(120);
    long all = rig.matchers().stream().mapToLong(rig::bytes).sum();
    rig.roomBytes = all * 45 / 100;
    rig.run(30);

    rig.down.add("m0");
    rig.run(60);

    for (String survivor : List.of("m1", "m2")) {
      assertThat(rig.bytes(survivor)).isBetween(all * 38 / 100, rig.roomBytes);
    }
  }

  @ParameterizedTest(name = "with {0} blocks left from a surge")
  @ValueSource(ints = {0, 3})
  void aMatcherThatReturnsGetsItsShareOfTheLanesAgain(int left) {
    Rig rig = Rig.settled(6);
    for (int lane = 1; lane <= left; lane++) {
      rig.deal(lane, lane);
    }
    for (String matcher : List.of("m0", "m1", "m2")) {
      rig.down.add(matcher);
      rig.run(60);
      rig.down.clear();
      rig.run(120);
    }

    assertOneLaneEach(rig);
    assertIndependent(rig);
    assertThat(rig.isAtRest()).isTrue();
  }

  /** The next surge may come at any moment, and would find them where the moves had put them. */
  @Test
  void movesForLoadBringNoLanesTogether() {
    Rig rig = Rig.settled(6);
    rig.loadOfDealt = 0.1;
    for (int lane = 1; lane <= 3; lane++) {
      rig.deal(lane, lane);
    }
    rig.run(30);
    rig.slowness.put("m0", 1.6);

    for (int round = 0; round < 120; round++) {
      rig.run(0.5);
      assertOneLaneEach(rig);
    }
    assertThat(1.6 * rig.load("m0")).isLessThan(1.2 * rig.load("m1"));
  }

  @Test
  void theLanesAreEvenWhileThePlannerIsPaused() {
    Rig rig = Rig.settled(6);
    rig.down.add("m0");
    rig.run(60);
    rig.change(new Step.SetPaused(true));
    rig.down.clear();
    rig.run(120);

    assertOneLaneEach(rig);
  }

  @Test
  void aMatcherThatMostGatewaysCannotReachIsEmptiedUntilTheyCan() {
    Rig rig = withThreeGateways();
    rig.unreached.put("g0", List.of("m0"));
    rig.run(120);
    assertThat(rig.groupsOn("m0")).isNotEmpty();

    rig.unreached.put("g1", List.of("m0"));
    rig.await(120, "its copies to move", () -> rig.groupsOn("m0").isEmpty());
    rig.run(30);
    assertIndependent(rig);

    rig.unreached.clear();
    rig.await(120, "copies to return", () -> !rig.groupsOn("m0").isEmpty());
  }

  @Test
  void gatewaysThatReachFewMatchersHoldUpNoRepair() {
    Rig rig = withThreeGateways();
    List.of("g0", "g1", "g2")
        .forEach(each -> rig.unreached.put(each, List.of("m0", "m1", "m2", "m3", "m4")));
    rig.run(60);
    rig.down.add("m5");

    rig.await(120, "the repair", () -> rig.groupsOn("m5").isEmpty());
  }

  private static Rig withThreeGateways() {
    Rig rig = Rig.settled(6);
    List.of("g0", "g1", "g2").forEach(each -> rig.join(each, Role.GATEWAY, "h0"));
    return rig;
  }

  private static void assertOneLaneEach(Rig rig) {
    assertThat(rig.plan.lanes().stream().skip(1).flatMap(lane -> lane.groups().stream()))
        .flatMap(group -> rig.plan.groups().get(group).matchers())
        .containsExactlyInAnyOrderElementsOf(rig.matchers());
  }

  @Test
  void withAStoreEachMatcherGetsASecondLaneOnceAllHaveThreadsForIt() {
    Rig rig = new Rig(4, 4, 2);
    rig.join("store", Role.STORE, "its-own");
    rig.restartPlanners();
    rig.crewed.addAll(List.of("m0", "m1", "m2"));
    rig.run(30);
    assertOneLaneEach(rig);

    rig.crewed.add("m3");
    rig.run(30);
    assertThat(rig.plan.lanes().stream().skip(1).flatMap(lane -> lane.groups().stream()))
        .flatMap(group -> rig.plan.groups().get(group).matchers())
        .containsExactlyInAnyOrder("m0", "m0", "m1", "m1", "m2", "m2", "m3", "m3");
  }

  @Test
  void oneMatcherHasOneCopyUntilAnotherJoins() {
    Rig rig = new Rig(1, 1, 1);
    rig.run(3);
    assertThat(rig.plan.copies()).isEqualTo(1);

    rig.join("second", Role.MATCHER, "h0");
    rig.run(10);

    assertThat(rig.plan.copies()).isEqualTo(2);
    assertThat(rig.isAtRest()).isTrue();
  }

  @Test
  void copiesShareNoHost() {
    Rig rig = new Rig(24, 8, 6);
    rig.loadOfBlock = _ -> 1e-3;

    rig.run(60);

    assertIndependent(rig);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8, 9, 11})
  void unevenHostsComeToRestWithEqualWorkAndCopiesApart(int matchers) {
    Rig rig = new Rig(matchers, 4, 2);
    rig.loadOfBlock = _ -> 0.15 / 200;

    rig.run(90);
    rig.steps.clear();
    rig.run(120);

    assertThat(rig.steps).isEmpty();
    assertThat(rig.imbalance()).isLessThan(1.25);
    assertIndependent(rig);
  }

  @Test
  void aDeadMatchersCopiesGoToManySurvivorsWithinSeconds() {
    Rig rig = Rig.settled(24);

    rig.down.add("m5");

    rig.await(8, "repair", () -> rig.groupsOn("m5").isEmpty());
    assertThat(rig.steps(Step.AddCopy.class).stream().map(Step.AddCopy::matcher).distinct())
        .hasSizeGreaterThan(4);
    assertThat(rig.steps(Step.AddCopy.class).getFirst().reason()).isEqualTo("m5 is down");
    rig.await(30, "rest", rig::isAtRest);
    assertIndependent(rig);
  }

  /** Its new holder would try the feed from the group's birth, and so put trimming off. */
  @Test
  void aGroupThatItsFirstHoldersDoNotHaveIsNotMovedForItsLoad() {
    Rig rig = new Rig(6, 6, 2);
    IntStream.range(0, 6).forEach(i -> rig.neverDurable.add("m" + i));
    rig.loadOfBlock = _ -> 1e-4;
    rig.run(1);
    Group busiest = Collections.max(rig.plan.groups().values(), comparingDouble(rig::load));
    rig.slowness.put(busiest.matchers().getFirst(), 2.5);

    rig.run(60);

    assertThat(rig.steps(Step.AddCopy.class)).isEmpty();
  }

  @Test
  void aCheckpointThatHasNotCaughtUpReplacesNoSilentCopy() {
    Rig rig = Rig.settled(3);
    rig.down.add("m1");
    rig.neverLive.add("m2");

    rig.run(60);
    assertThat(rig.steps(Step.AddCopy.class)).isNotEmpty();
    assertThat(rig.steps(Step.DropCopy.class)).isEmpty();

    rig.neverLive.clear();
    rig.await(10, "repair", () -> rig.groupsOn("m1").isEmpty());
  }

  @Test
  void aGroupWhoseHoldersAreAllDownKeepsThem() {
    Rig rig = Rig.settled(12);
    Group group = rig.plan.groups().firstEntry().getValue();

    rig.down.addAll(group.matchers());
    rig.run(300);

    assertThat(rig.plan.groups().get(group.id())).isEqualTo(group);
  }

  @Test
  void aGeneralRestartMovesNothing() {
    Rig rig = Rig.settled(12);
    List<String> matchers = rig.matchers();

    rig.down.addAll(matchers);
    rig.restartPlanners();
    for (String matcher : matchers) {
      rig.run(2);
      rig.down.remove(matcher);
    }
    rig.run(30);

    assertThat(rig.steps(Step.AddCopy.class)).isEmpty();
  }

  @Test
  void aPlannerThatWasFrozenDoesNotCountTheTimeAgainstOthers() {
    Rig rig = Rig.settled(12);
    rig.down.add("m2");
    rig.run(1);

    rig.now += 60_000;
    rig.run(1);
    rig.down.clear();
    rig.run(10);

    assertThat(rig.steps(Step.AddCopy.class)).isEmpty();
  }

  @Test
  void theStandbyTakesOverOnlyFromADeadLeaderAndSeesItsMovesOut() {
    Rig rig = Rig.settled(12);
    assertThat(rig.plan.planner()).isEqualTo("p0");
    rig.join("new", Role.MATCHER, "its-own");
    rig.await(10, "a move", () -> !rig.isAtRest());

    rig.down.add("p0");
    rig.run(60);
    rig.down.clear();
    rig.run(10);

    assertThat(rig.plan.planner()).isEqualTo("p1");
    assertThat(rig.isAtRest()).isTrue();
    assertThat(rig.load("new")).isGreaterThan(0.5 * rig.meanLoad());
  }

  @Test
  void aCopyThatNeverLoadsIsMadeElsewhere() {
    Rig rig = Rig.settled(12);
    rig.neverDurable.add("full-disk");
    rig.join("full-disk", Role.MATCHER, "its-own");
    rig.await(10, "a move", () -> !rig.isAtRest());
    int group = rig.steps(Step.AddCopy.class).getFirst().group();

    rig.await(130, "giving up", () -> rig.plan.groups().get(group).holder("full-disk") == null);
  }

  @Test
  void aDrainNeverCostsACopyButWaitsForAnotherMatcher() {
    Rig rig = new Rig(2, 2, 1);
    rig.run(3);

    rig.drain("m0");
    rig.run(10);
    assertThat(rig.plan.copies()).isEqualTo(2);
    assertThat(rig.groupsOn("m0")).hasSameSizeAs(rig.plan.groups().keySet());

    rig.join("third", Role.MATCHER, "h0");
    rig.run(10);
    assertThat(rig.groupsOn("m0")).isEmpty();
  }

  @Test
  void drainedNodesAreEmptiedAndForgottenOnceStopped() {
    Rig rig = Rig.settled(12);

    rig.drain("m0");
    rig.drain("r0");
    rig.run(30);
    assertThat(rig.groupsOn("m0")).isEmpty();
    assertIndependent(rig);

    rig.down.addAll(List.of("m0", "r0"));
    rig.run(5);
    assertThat(rig.plan.members()).doesNotContainKeys("m0", "r0");
  }

  @Test
  void noCopyIsSentToAMatcherWhoseDiskTakesNoWrites() {
    Rig rig = Rig.settled(6);
    rig.diskFailing.add("m5");
    rig.down.add("m1");

    rig.await(30, "repair", () -> rig.groupsOn("m1").isEmpty());

    assertThat(rig.steps(Step.AddCopy.class)).map(Step.AddCopy::matcher).doesNotContain("m5");
  }

  @Test
  void aCopyOnItsWayToADiskThatFailsIsMadeElsewhere() {
    Rig rig = Rig.settled(6);
    rig.join("new", Role.MATCHER, "new");
    rig.neverDurable.add("new");
    rig.await(60, "a copy to be sent", () -> !rig.groupsOn("new").isEmpty());

    rig.diskFailing.add("new");
    rig.restartPlanners();

    rig.await(30, "it to be given up", () -> rig.groupsOn("new").isEmpty());
  }
}
