package org.nearwatch.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Step;

class BalanceTest {
  private static final double EVEN = 0.25 / 200;

  /** Three tenths of the load goes to forty blocks. */
  private static void heat(Rig rig, int firstBlock) {
    heat(rig, firstBlock, 0.3);
  }

  private static void heat(Rig rig, int firstBlock, double share) {
    double hot = share * EVEN * rig.blocks / 40;
    rig.loadOfBlock =
        block -> (1 - share) * EVEN + (block >= firstBlock && block < firstBlock + 40 ? hot : 0);
  }

  @Test
  void aLoadThatLandsInOneGroupIsSpreadInRunsOfNeighboursIfRunsMayBeLong() {
    Rig rig = new Rig(18, 18, 6);
    PlannerRules usual = rig.rules;
    rig.rules =
        new PlannerRules(2, 60_000, 120_000, 0.05, usual.deadBand(), usual.affinity(), 1, true);
    rig.restartPlanners();
    rig.loadOfBlock = _ -> EVEN;

    rig.run(60);

    assertThat(rig.imbalance()).isLessThan(1.15);
    assertThat(shareBesideANeighbour(rig)).isGreaterThan(2 / 3.0);
  }

  @Test
  void aTownIsDealtOverManyMatchersBeforeAnyHotspotComes() {
    Rig rig = new Rig(30, 30, 6);
    rig.loadOfBlock = _ -> EVEN;
    rig.blockSize = 500;
    rig.run(90);
    assertThat(rig.imbalance()).isLessThan(1.15);
    assertThat(shareBesideANeighbour(rig)).isLessThan(1 / 3.0);

    heat(rig, 500);

    // With the forty blocks on one pair of matchers it would be 9.7.
    assertThat(rig.imbalance()).isLessThan(5);
  }

  @Test
  void manyMatchersGetEqualWorkThoughEachHasLittle() {
    Rig rig = new Rig(100, 100, 6);
    rig.blockSize = 600;
    rig.loadOfBlock = _ -> EVEN / 40;
    rig.run(180);
    assertThat(rig.imbalance()).isLessThan(1.25);

    rig.loadOfBlock = block -> (block < 200 ? 8 : 1) * EVEN / 40;
    assertThat(rig.imbalance()).isGreaterThan(1.4);
    rig.run(40);

    assertThat(rig.imbalance()).isLessThan(1.25);
  }

  @Test
  void machinesOfAnySpeedGetEqualWorkWhileEachHasLittle() {
    Rig rig = new Rig(100, 100, 6);
    rig.blockSize = 600;
    rig.loadOfBlock = _ -> EVEN / 40;
    for (int i = 0; i < 100; i++) {
      rig.slowness.put("m" + i, i % 4 == 0 ? 0.6 : 1.2);
    }

    rig.run(240);

    assertThat(rig.imbalance()).isLessThan(1.25);
  }

  @Test
  void speedsThatDriftMoveNothingWhileTheSlowestHasTimeToSpare() {
    Rig rig = new Rig(40, 40, 6);
    rig.loadOfBlock = _ -> EVEN / 7;
    rig.run(120);
    assertThat(rig.meanLoad()).isBetween(0.06, 0.08);
    rig.steps.clear();

    for (int i = 0; i < 40; i++) {
      rig.slowness.put("m" + i, i % 4 == 0 ? 0.6 : 1.4);
    }
    rig.run(120);

    assertThat(rig.steps(Step.AddCopy.class)).isEmpty();
  }

  @Test
  void amongManyMatchersAHotGroupIsSplitSoonAndItsColdNeighboursStay() {
    Rig rig = new Rig(100, 100, 6);
    rig.blockSize = 600;
    rig.loadOfBlock = _ -> EVEN / 20;
    rig.run(180);
    int hot = rig.plan.lanes().getFirst().groups().get(300);
    Set<Integer> blocks = Set.copyOf(rig.blocksOf(hot));
    Set<String> holders = Set.copyOf(rig.plan.groups().get(hot).matchers());
    double more = 0.8 * rig.meanLoad() / blocks.size();
    rig.steps.clear();

    rig.loadOfBlock = block -> EVEN / 20 + (blocks.contains(block) ? more : 0);

    rig.await(5, "a split", () -> !rig.steps(Step.SplitGroup.class).isEmpty());
    assertThat(rig.steps(Step.AddCopy.class)).isEmpty();
    rig.await(
        8, "balance", () -> holders.stream().allMatch(m -> rig.load(m) < 1.2 * rig.meanLoad()));
  }

  private static double shareBesideANeighbour(Rig rig) {
    List<Integer> order = rig.plan.lanes().getFirst().groups();
    int together = 0;
    int copies = 0;
    for (int i = 1; i < order.size(); i++) {
      if (rig.size(rig.plan.groups().get(order.get(i))) > 0) {
        for (String matcher : rig.plan.groups().get(order.get(i)).matchers()) {
          together += rig.plan.groups().get(order.get(i - 1)).holder(matcher) == null ? 0 : 1;
          copies++;
        }
      }
    }
    return together / (double) copies;
  }

  @Test
  void tenSteadyMinutesMoveNothing() {
    Rig rig = Rig.settled(12);

    rig.run(600);

    assertThat(rig.steps(Step.AddCopy.class)).isEmpty();
  }

  @Test
  void trafficThatStopsMovesNothingThoughForecastsFallOneByOne() {
    Rig rig = Rig.settled(12);

    for (int quiet = 0; quiet <= rig.blocks; quiet += rig.blocks / 6) {
      int below = quiet;
      rig.loadOfBlock = block -> block < below ? 0 : EVEN;
      rig.run(0.5);
    }
    rig.run(100);

    assertThat(rig.steps(Step.AddCopy.class)).isEmpty();
  }

  @Test
  void aHotspotIsSpreadWithinThirtySeconds() {
    Rig rig = Rig.settled(12);

    heat(rig, 500);

    assertThat(rig.imbalance()).isGreaterThan(1.5);
    rig.await(30, "balance", () -> rig.isAtRest() && rig.imbalance() < 1.25);
    assertThat(rig.steps(Step.AddCopy.class)).allMatch(step -> step.reason().contains("the mean"));
  }

  @Test
  void aHotspotThatDoublesAMatchersLoadIsSpreadAsFast() {
    Rig rig = Rig.settled(12);

    heat(rig, 500, 0.5);

    assertThat(rig.imbalance()).isGreaterThan(2);
    rig.await(30, "balance", () -> rig.isAtRest() && rig.imbalance() < 1.25);
  }

  @Test
  void aMatcherWithTimeToSpareSplitsLateAndOneGroupAtATime() {
    Rig rig = new Rig(12, 12, 6);
    rig.loadOfBlock = _ -> EVEN / 6;
    rig.run(90);
    rig.steps.clear();

    rig.loadOfBlock = block -> block >= 500 && block < 600 ? EVEN : EVEN / 6;
    rig.run(7);
    assertThat(rig.steps(Step.SplitGroup.class)).isEmpty();

    for (int round = 0; round < 60; round++) {
      Plan before = rig.plan;
      rig.steps.clear();
      rig.run(0.5);
      assertThat(rig.steps(Step.SplitGroup.class))
          .flatMap(split -> before.groups().get(split.group()).matchers())
          .doesNotHaveDuplicates();
    }
    assertThat(rig.imbalance()).isLessThan(1.25);
  }

  @Test
  void sizesThatAHotspotLeftUnequalAreNotEvenedOutWhenTrafficStops() {
    Rig rig = new Rig(12, 12, 6);
    rig.blockSize = 1_000;
    rig.loadOfBlock = block -> block < 1200 ? 1.6 * EVEN : EVEN;
    rig.run(120);
    rig.steps.clear();

    rig.loadOfBlock = _ -> 0;
    rig.run(100);

    assertThat(rig.steps(Step.AddCopy.class)).isEmpty();
  }

  @Test
  void aHotspotThatFlipsCausesNoPingPong() {
    Rig rig = Rig.settled(12);
    for (int flip = 0; flip < 30; flip++) {
      if (flip == 8) {
        rig.steps.clear();
      }
      heat(rig, flip % 2 == 0 ? 500 : 1700);
      rig.run(20);
    }

    assertThat(rig.steps(Step.AddCopy.class)).isEmpty();
    assertThat(rig.imbalance()).isLessThan(1.25);
  }

  @Test
  void aNewMatcherGetsAboutItsShareAndLittleElseMoves() {
    Rig rig = Rig.settled(12);

    rig.join("new", Role.MATCHER, "its-own");
    rig.run(60);

    assertThat(rig.load("new") / rig.meanLoad()).isBetween(0.8, 1.15);
    List<Step.AddCopy> moves = rig.steps(Step.AddCopy.class);
    assertThat(moves.stream().filter(move -> move.matcher().equals("new")).count())
        .isGreaterThan(moves.size() * 2L / 3);
  }

  @Test
  void anIdleClusterStillSpreadsItsSubscriptionsInGroupsOfBoundedSize() {
    Rig rig = new Rig(6, 6, 3);
    rig.blockSize = 5_000;

    rig.run(120);

    assertThat(rig.plan.groups().values()).allMatch(group -> rig.size(group) <= 60_000);
    long mean = (long) rig.matchers().stream().mapToLong(rig::bytes).average().orElseThrow();
    assertThat(rig.matchers()).allMatch(name -> rig.bytes(name) < 1.2 * mean);
  }

  @Test
  void aSurgeHoldsMovesButNotTheSplitsOfHomeGroupsThatAreTooLarge() {
    Rig rig = Rig.settled(6);
    rig.rules = PlannerRules.of(Settings.DEFAULTS.with(Setting.GROUP_SUBSCRIPTIONS, 2_000));
    rig.restartPlanners();
    rig.run(0.5);

    rig.crowding = true;
    heat(rig, 500);
    rig.run(25);

    assertThat(rig.steps(Step.SplitGroup.class)).isNotEmpty();
    assertThat(rig.steps(Step.AddCopy.class)).isEmpty();
  }

  @Test
  void anImportThatLooksLikeASurgeIsSpreadAsItComes() {
    Rig rig = Rig.settled(6);

    rig.crowding = true;
    rig.blockSize = 200;
    heat(rig, 500);

    rig.await(25, "balance", () -> rig.isAtRest() && rig.imbalance() < 1.25);
  }

  @Test
  void memoryComesBeforeEqualWork() {
    Rig rig = new Rig(6, 6, 3);
    rig.loadOfBlock = block -> block < 100 ? 0.02 : 1e-5;
    rig.roomBytes = 18 << 20;

    rig.run(120);

    assertThat(rig.matchers()).allMatch(name -> rig.bytes(name) <= rig.roomBytes);
  }

  @Test
  void threeMatchersGetEqualWork() {
    Rig rig = new Rig(3, 3, 2);
    rig.loadOfBlock = _ -> EVEN;

    rig.run(60);

    assertThat(rig.imbalance()).isLessThan(1.15);
  }

  @Test
  void sevenMatchersGetEqualWork() {
    Rig rig = new Rig(7, 7, 2);
    rig.loadOfBlock = _ -> 0.35 / 200;

    rig.run(120);

    assertThat(rig.imbalance()).isLessThan(1.15);
  }

  @Test
  void aLoadThatWaversRoundHalfACoreMovesNothing() {
    Rig rig = new Rig(7, 7, 2);
    for (int swing = 0; swing < 8; swing++) {
      double factor = swing % 2 == 0 ? 1.05 : 0.95;
      rig.loadOfBlock = _ -> factor * EVEN;
      rig.steps.clear();

      rig.run(120);

      if (swing > 0) {
        assertThat(rig.steps(Step.AddCopy.class)).isEmpty();
      }
    }
  }

  @Test
  void matchersThatAreAllNearlyFullDoNotPassGroupsRound() {
    Rig rig = Rig.settled(12);
    heat(rig, 0);
    rig.run(60);
    double room = rig.matchers().stream().mapToLong(rig::bytes).average().orElseThrow() / 0.87;
    Random random = new Random(1);

    for (int second = 0; second < 300; second++) {
      if (second == 200) {
        rig.steps.clear();
      }
      // Free disk space comes and goes with each checkpoint.
      rig.matchers()
          .forEach(name -> rig.roomOf.put(name, (long) (room * random.nextDouble(0.99, 1.01))));
      rig.run(1);
    }

    assertThat(rig.steps(Step.AddCopy.class))
        .hasSizeLessThan(5)
        .noneMatch(move -> move.reason().contains("memory"));
  }

  @Test
  void aSlowMachineGetsLess() {
    Rig rig = Rig.settled(12);

    rig.slowness.put("m3", 2.0);
    rig.run(180);

    assertThat(rig.load("m3") / rig.meanLoad()).isBetween(0.45, 0.8);
  }

  @Test
  void thePiecesOfPastHotspotsAreMergedAgain() {
    Rig rig = Rig.settled(6);
    for (int block = 0; block < rig.blocks - 40; block += 50) {
      heat(rig, block);
      rig.run(15);
    }
    int most = rig.plan.groups().size();

    rig.loadOfBlock = _ -> EVEN;
    rig.run(900);

    assertThat(rig.steps(Step.MergeGroups.class)).isNotEmpty();
    assertThat(rig.plan.groups().size())
        .isLessThan(most)
        .isLessThanOrEqualTo(EmptyGroups.firstCount(6) + 6 * 23 / 2);
    assertThat(rig.imbalance()).isLessThan(1.25);
  }

  @Test
  void aPausedPlannerRepairsButDoesNotTune() {
    Rig rig = Rig.settled(12);
    rig.change(new Step.SetPaused(true));
    heat(rig, 500);
    rig.run(30);
    assertThat(rig.steps).hasSize(1);

    rig.down.add("m1");

    rig.await(30, "repair", () -> rig.groupsOn("m1").isEmpty());
    assertThat(rig.steps(Step.SplitGroup.class)).isEmpty();
  }
}
