package org.nearwatch.sim;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;

/**
 * A restart in turn fails no write, not even for lateness, which real processes on a busy machine
 * cannot show. Gateways stop gracefully only over HTTP, so they are left to {@code
 * RollingRestartIT}.
 */
class RestartInTurnTest {
  /** The count of any other outcome of a write. The users mean to have some conflicts. */
  private static final String FAILURE = "(write|put|withdraw): (?!STORED|DUPLICATE|CONFLICT).*";

  @ParameterizedTest(name = "seed {0}, {1}")
  @CsvSource({"1, STORE", "5, PLAIN"})
  void noWriteFails(long seed, Offering offering) {
    var simulation = new Simulation(seed, offering, settings -> settings, 3);
    Cluster cluster = simulation.cluster;
    simulation.calm();
    Map<String, Long> before = failures(simulation);
    long stored = simulation.trace.counts().get("write: STORED");

    for (NodeSpec node : cluster.all()) {
      if (node.role() != Role.GATEWAY) {
        restart(node, simulation);
      }
    }
    // The simulated log has no handover, so a leader's restart costs writers an election's wait.
    restart(cluster.log.awaitReady(), simulation);
    simulation.world.runFor(10_000);

    assertThat(failures(simulation)).isEqualTo(before);
    assertThat(simulation.trace.counts().get("write: STORED")).isGreaterThan(stored + 1000);
    simulation.calm();
  }

  /** The node stays away for longer than a write may wait. */
  private static void restart(NodeSpec node, Simulation simulation) {
    simulation.cluster.machine(node).kill();
    simulation.world.runFor(5000);
    simulation.cluster.start(node);
    simulation.recovery.awaitHealth();
  }

  private static Map<String, Long> failures(Simulation simulation) {
    return simulation.trace.counts().entrySet().stream()
        .filter(count -> count.getKey().matches(FAILURE))
        .collect(toMap(Map.Entry::getKey, Map.Entry::getValue));
  }
}
