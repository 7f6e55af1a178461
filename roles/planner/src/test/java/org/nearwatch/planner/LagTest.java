package org.nearwatch.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.plan.Step;

/** What waits while matchers or routers are behind the feed, and what must not. */
class LagTest {
  private static final double EVEN = 0.25 / 200;
  private static final List<String> ROUTERS = List.of("r0", "r1", "r2", "r3", "r4", "r5");

  private static Rig lagging(int matchers) {
    Rig rig = Rig.settled(matchers);
    rig.behind.addAll(rig.matchers());
    rig.run(3);
    return rig;
  }

  @Test
  void aMildImbalanceWaitsForCongestedRouters() {
    Rig rig = Rig.settled(12);
    rig.behind.addAll(ROUTERS);
    rig.slowness.put("m3", 1.5);
    rig.run(180);
    assertThat(rig.steps).isEmpty();

    rig.behind.clear();

    rig.await(10, "a move", () -> !rig.steps(Step.AddCopy.class).isEmpty());
  }

  @Test
  void aNewMatcherIsFedOnlyOnceTheOthersHaveCaughtUp() {
    Rig rig = lagging(12);
    rig.join("new", Role.MATCHER, "its-own");
    rig.run(60);
    assertThat(rig.steps(Step.AddCopy.class)).isEmpty();

    rig.behind.clear();

    rig.await(60, "its share", () -> rig.load("new") > 0.8 * rig.meanLoad());
  }

  @Test
  void aMatcherThatLagsBecauseItIsOverloadedStillSheds() {
    Rig rig = Rig.settled(12);
    rig.behind.addAll(List.of("m3", "m4"));

    rig.slowness.put("m3", 1.6);
    rig.run(180);

    assertThat(rig.load("m3") / rig.meanLoad()).isLessThan(0.85);
    assertThat(rig.steps(Step.AddCopy.class)).noneMatch(move -> move.matcher().equals("m4"));
  }

  @Test
  void aMatcherThatStaysBehindShedsWhateverItsFiguresSayAndKeepsItsLighterShare() {
    Rig rig = Rig.settled(12);

    rig.behind.add("m3");
    rig.await(30, "relief", () -> rig.load("m3") < 0.8 * rig.meanLoad());
    rig.behind.clear();
    rig.run(120);

    assertThat(rig.load("m3") / rig.meanLoad()).isBetween(0.6, 0.8);
    assertThat(rig.steps(Step.AddCopy.class)).allMatch(move -> move.reason().startsWith("m3 "));
  }

  @Test
  void aMatcherThatWasLongBehindGetsWorkAgainOnceItKeepsUp() {
    Rig rig = Rig.settled(12);
    rig.behind.add("m3");
    rig.await(120, "much relief", () -> rig.load("m3") < 0.55 * rig.meanLoad());

    rig.behind.clear();

    rig.await(180, "more work", () -> rig.load("m3") > 0.7 * rig.meanLoad());
  }

  @Test
  void aBulkLoadIsSplitAndSpreadThoughEveryoneIsBehind() {
    Rig rig = new Rig(6, 6, 3);
    rig.behind.addAll(List.of("r0", "r1", "r2", "m0", "m1", "m2", "m3", "m4", "m5"));
    rig.blockSize = 5_000;
    rig.roomBytes = 900 << 20;

    rig.run(300);

    assertThat(rig.plan.groups().values()).allMatch(group -> rig.size(group) <= 60_000);
    assertThat(rig.matchers()).allMatch(name -> rig.bytes(name) <= 0.9 * rig.roomBytes);
  }

  @Test
  void matchersThatALoadHasSwampedAreNotFilledWithPiecesThatCannotLeave() {
    Rig rig = new Rig(60, 60, 6);
    rig.blockSize = 0;
    rig.run(3);
    rig.blockSize = 8;
    List<String> idle = rig.matchers().stream().filter(name -> rig.bytes(name) == 0).toList();
    rig.neverDurable.addAll(idle);
    rig.behind.addAll(rig.matchers().stream().filter(name -> !idle.contains(name)).toList());
    rig.loadOfBlock = _ -> EVEN;

    rig.run(30);

    assertThat(rig.steps(Step.AddCopy.class)).isNotEmpty();
    assertThat(rig.matchers()).allMatch(name -> rig.groupsOn(name).size() < 25);
  }

  @Test
  void aMatcherThatIsFurtherBehindThanTheRestShedsThoughAllAreBehind() {
    Rig rig = lagging(12);

    rig.furtherBehind.add("m3");

    rig.await(60, "relief", () -> rig.load("m3") < 0.8 * rig.meanLoad());
    assertThat(rig.steps(Step.AddCopy.class)).allMatch(move -> move.reason().startsWith("m3 "));
  }

  @Test
  void aYoungLoadIsNotCutFinerWhileEveryoneIsFarBehind() {
    Rig rig = new Rig(60, 60, 6);
    rig.blockSize = 0;
    rig.run(3);
    rig.behind.addAll(rig.matchers());
    rig.run(10);
    rig.steps.clear();
    rig.blockSize = 4;
    rig.loadOfBlock = _ -> EVEN;
    rig.run(60);
    assertThat(rig.steps).isEmpty();

    rig.behind.clear();

    rig.await(120, "an even load", () -> rig.imbalance() < 1.3);
  }

  @Test
  void repairDoesNotWait() {
    Rig rig = lagging(24);

    rig.down.add("m5");

    rig.await(8, "repair", () -> rig.groupsOn("m5").isEmpty());
  }

  @Test
  void coldSiblingsAreNotMergedOnMatchersThatAreBehind() {
    Rig rig = Rig.settled(6);
    rig.blockSize = 5_000;
    rig.run(60);
    rig.behind.addAll(rig.matchers());
    rig.blockSize = 1;
    rig.loadOfBlock = _ -> 0;
    rig.run(300);
    assertThat(rig.steps(Step.MergeGroups.class)).isEmpty();

    rig.behind.clear();

    rig.await(10, "a merge", () -> !rig.steps(Step.MergeGroups.class).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 13, 16, 20})
  void coldGroupsAreNotPiledOnOneMatcherToEvenOutTheLoad(int matchers) {
    Rig rig = new Rig(matchers, matchers, 6);
    rig.loadOfBlock = block -> block < 100 * matchers ? 2 * EVEN : EVEN / 50;
    rig.blockSize = 1_000;
    rig.roomBytes = 250 << 20;

    rig.run(180);

    double mean = rig.matchers().stream().mapToLong(rig::bytes).average().orElseThrow();
    assertThat(rig.matchers()).allMatch(name -> rig.bytes(name) <= 1.3 * mean);
    assertThat(rig.imbalance()).isLessThan(1.25);
    rig.steps.clear();
    rig.run(400);
    assertThat(rig.steps(Step.AddCopy.class)).isEmpty();
  }
}
