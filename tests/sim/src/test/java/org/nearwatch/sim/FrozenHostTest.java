package org.nearwatch.sim;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;

/** The log's leader freezes with a matcher, in whose sockets the next leader's ticks then wait. */
class FrozenHostTest {
  @ParameterizedTest(name = "seed {0}, {1}")
  @CsvSource({"1, PLAIN", "2, PLAIN", "3, STORE"})
  void theMatcherGoesOnThoughThoseTicksAreTrimmedBeforeItWakes(long seed, Offering offering) {
    Simulation simulation = new Simulation(seed, offering);
    Cluster cluster = simulation.cluster;
    simulation.calm();
    for (NodeSpec matcher : cluster.all(Role.MATCHER).subList(0, 2)) {
      NodeSpec leader = cluster.named(cluster.log.awaitReady().address().host());
      List<NodeSpec> host = List.of(leader, matcher);
      host.forEach(node -> cluster.machine(node).setPaused(true));
      simulation.world.runFor(5000);
      long sent = simulation.feed.end();
      simulation.world.await(
          "a trim",
          60_000,
          () ->
              cluster.all(Role.LOG).stream()
                  .allMatch(
                      log -> log.equals(leader) || cluster.log.node(log).oldestPosition() > sent));

      host.forEach(node -> cluster.machine(node).setPaused(false));
      simulation.calm();
    }
  }
}
