package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;

/** Cuts that every node's own status outlives, and that seeds meet only rarely. */
class HealthTest {
  private final Simulation simulation = new Simulation(5);
  private final Cluster cluster = simulation.cluster;

  @ParameterizedTest(name = "{0} to {1}")
  @CsvSource({"GATEWAY, MATCHER", "MATCHER, GATEWAY", "MATCHER, ROUTER", "ROUTER, MATCHER"})
  void aClusterThatCannotAnswerSoonStopsCallingItselfHealthy(Role from, Role to) {
    simulation.calm();
    cut(from, to);

    simulation.world.runFor(12_000);
    assertThat(cluster.gateway(cluster.named("gateway-1")).view().problems()).isNotEmpty();

    simulation.world.network().heal();
    simulation.calm();
  }

  @Test
  void aGatewayThatHearsNoMatcherSaysSoBeforeAnyReadIsLate() {
    simulation.calm();
    cut(Role.MATCHER, Role.GATEWAY);

    simulation.world.runFor(1800);
    assertThat(cluster.status(cluster.named("gateway-1")).ready()).isFalse();
  }

  private void cut(Role from, Role to) {
    for (NodeSpec sender : cluster.all(from)) {
      for (NodeSpec receiver : cluster.all(to)) {
        simulation.world.network().cutOneWay(sender.address(), receiver.address());
      }
    }
  }
}
