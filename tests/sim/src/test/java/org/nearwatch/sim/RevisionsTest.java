package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.testkit.SimDisk;

/** Like {@link StoreChangesTest}, while searches are revised. It takes the same properties. */
class RevisionsTest {
  static LongStream seeds() {
    long first = Long.getLong("sim.first", 1);
    return LongStream.range(first, first + Long.getLong("sim.seeds", 5));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyResultIsThatOfItsVersionAndNoOldMatchIsNews(long seed) {
    Simulation simulation = revised(seed);

    assertThat(ChangesTest.follow(simulation, seed, simulation::run))
        .containsKeys(
            "revised",
            "revise: DUPLICATE",
            "revise: ENDED",
            "search expired",
            "changes: old match after a revision");
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2})
  void soItIsWhileAllGroupsAreRebuiltAndFillsAreLate(long seed) {
    Simulation simulation = revised(seed);
    Cluster cluster = simulation.cluster;
    Runnable story =
        () -> {
          simulation.calm();
          cluster.all(Role.STORE).forEach(node -> cluster.machine(node).setPaused(true));
          simulation.world.runFor(2500);
          cluster.all(Role.STORE).forEach(node -> cluster.machine(node).setPaused(false));
          simulation.calm();
          for (NodeSpec node : cluster.all(Role.MATCHER)) {
            cluster.machine(node).kill();
            cluster.machine(node).replaceDisk(new SimDisk());
            cluster.start(node);
          }
          simulation.calm();
        };

    assertThat(ChangesTest.follow(simulation, seed, story))
        .containsKeys("revised", "plan: Rebuild");
  }

  private static Simulation revised(long seed) {
    var simulation = new Simulation(seed, Offering.STORE);
    new Reviser(simulation, new Dice(new SplittableRandom(seed * 31)));
    return simulation;
  }
}
