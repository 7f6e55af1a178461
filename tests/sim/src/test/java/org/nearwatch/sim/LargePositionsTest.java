package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Like {@link SeedsTest} and {@link RevisionsTest}, in a feed that begins with a leap, so that no
 * position fits into an int. It takes the same properties.
 */
class LargePositionsTest {
  static LongStream seeds() {
    long first = Long.getLong("sim.first", 1);
    return LongStream.range(first, first + Long.getLong("sim.seeds", 2));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyPromiseHoldsWithoutAStore(long seed) {
    Simulation simulation = leapt(seed, Offering.FILTERS);

    simulation.run();

    assertThat(simulation.feed.standing())
        .isNotEmpty()
        .allMatch(each -> each.key.position() > Integer.MAX_VALUE);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyPromiseHoldsWhileSearchesAreRevised(long seed) {
    Simulation simulation = leapt(seed, Offering.STORE);
    new Reviser(simulation, new Dice(new SplittableRandom(seed * 31)));

    assertThat(ChangesTest.follow(simulation, seed, simulation::run)).containsKey("revised");
  }

  private static Simulation leapt(long seed, Offering offering) {
    var simulation = new Simulation(seed, offering);
    simulation.cluster.log.consensus().leapAt(simulation.cluster.log.addresses().getFirst());
    return simulation;
  }
}
