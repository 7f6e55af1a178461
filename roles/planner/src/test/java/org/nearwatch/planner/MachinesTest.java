package org.nearwatch.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.plan.Step;

/** Eight machines of four cores, each with a router. The first three have a log node too. */
class MachinesTest {
  private static Rig eightMachines(int matchers, double coresEach) {
    Rig rig = new Rig(matchers, 8, 8);
    rig.loadOfBlock = _ -> coresEach / 2 / 200;
    IntStream.range(0, 8).forEach(i -> rig.cores.put("h" + i, 4.0));
    IntStream.range(0, 8).forEach(i -> rig.uses.put("r" + i, 0.7));
    IntStream.range(0, 3).forEach(i -> rig.uses.put("log" + i, 0.5));
    return rig;
  }

  private static double busiestOverMean(Rig rig) {
    DoubleSummaryStatistics uses =
        rig.cores.keySet().stream().mapToDouble(rig::use).summaryStatistics();
    return uses.getMax() / uses.getAverage();
  }

  /** With equal matchers the first three machines would have 1.22 times the mean. */
  @Test
  void machinesWithMoreMatchersOrALogNodeAreNoBusier() {
    Rig rig = eightMachines(21, 0.4);

    rig.run(180);

    assertThat(busiestOverMean(rig)).isLessThan(1.12);
  }

  @Test
  void aSlowMachineIsNoBusier() {
    Rig rig = eightMachines(24, 0.4);
    IntStream.of(7, 15, 23).forEach(i -> rig.slowness.put("m" + i, 1.8));
    rig.uses.put("r7", 1.2);

    rig.run(300);

    assertThat(busiestOverMean(rig)).isLessThan(1.12);
  }

  /** Its nodes' figures are like the others', but its loops have time for only 0.36 cores. */
  @Test
  void aMachineThatItsHostStarvesGetsOnlyWhatItsMatchersHaveTimeFor() {
    Rig rig = eightMachines(24, 0.4);
    IntStream.of(7, 15, 23).forEach(i -> rig.core.put("m" + i, 0.36));

    rig.run(180);

    assertThat(List.of("m7", "m15", "m23")).allMatch(name -> rig.load(name) < 0.32);
  }

  @Test
  void aFastMachineThatLacksTheMemoryForItsShareDoesNotSetTheOthersPassingGroupsRound() {
    Rig rig = eightMachines(24, 0.4);
    rig.blockSize = 5_000;
    rig.roomBytes = 1500 << 20;
    IntStream.of(6, 7, 14, 15, 22, 23).forEach(i -> rig.slowness.put("m" + i, 0.5));
    rig.run(600);
    rig.steps.clear();

    for (int turn = 0; turn < 6; turn++) {
      IntStream.range(0, 6).forEach(i -> rig.slowness.remove("m" + i));
      rig.slowness.put("m" + turn, 1.04);
      rig.run(90);
    }

    assertThat(rig.steps(Step.AddCopy.class))
        .allMatch(move -> rig.slowness.getOrDefault(move.matcher(), 1.0) == 0.5);
  }

  @Test
  void aSmallMachineGetsLess() {
    Rig rig = eightMachines(24, 0.4);
    rig.cores.put("h7", 3.0);

    rig.run(180);

    assertThat(busiestOverMean(rig)).isLessThan(1.12);
  }

  @Test
  void otherRolesThatWaverMoveNothing() {
    Rig rig = eightMachines(21, 0.4);
    rig.run(240);
    rig.steps.clear();
    SplittableRandom random = new SplittableRandom(1);

    for (int i = 0; i < 120; i++) {
      IntStream.range(0, 8).forEach(r -> rig.uses.put("r" + r, random.nextDouble(0.5, 0.9)));
      rig.run(5);
    }

    assertThat(rig.steps(Step.AddCopy.class)).isEmpty();
  }

  @Test
  void aNodeThatWarmsUpInAnIdleClusterMovesNothing() {
    Rig rig = eightMachines(24, 0);
    rig.uses.clear();
    rig.blockSize = 5_000;
    rig.run(180);
    rig.steps.clear();

    rig.uses.put("log0", 2.0);
    rig.run(60);

    assertThat(rig.steps(Step.AddCopy.class)).isEmpty();
  }

  @Test
  void noMatcherIsGivenMoreThanLeavesItRoomForALostMachine() {
    Rig rig = eightMachines(16, 0.55);
    IntStream.range(0, 3).forEach(i -> rig.uses.put("log" + i, 2.0));

    rig.run(180);

    // Level machines would give the matchers of the other five 0.83 cores each.
    assertThat(rig.matchers()).allMatch(name -> rig.load(name) < 0.79);
    assertThat(rig.load("m0")).isLessThan(rig.load("m7"));
  }
}
