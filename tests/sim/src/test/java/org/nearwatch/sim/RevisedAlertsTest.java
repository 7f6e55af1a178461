package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Like {@link AlertsTest}, while searches are revised. */
class RevisedAlertsTest {
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("org.nearwatch.sim.RevisionsTest#seeds")
  void noAlertIsMissedOrFalseWhileSearchesMovePauseAndLoseTheirK(long seed) {
    var run = new AlertRun(seed);
    Simulation simulation = run.simulation;
    new Reviser(simulation, new Dice(new SplittableRandom(seed * 31)));

    var counts = ChangesTest.follow(simulation, seed, simulation::run);
    run.settle();
    run.requireFresh();

    assertThat(counts).containsKeys("revised", "alert: of a revised search");
  }
}
