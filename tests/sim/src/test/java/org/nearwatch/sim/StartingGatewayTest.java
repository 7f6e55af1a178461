package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.record.Records;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.Problem;
import org.nearwatch.log.Samples;

class StartingGatewayTest {
  /**
   * Refused singly, the subscribe would be put aside, and its sender's later posts would pass it.
   */
  @ParameterizedTest
  @NullSource
  @EnumSource(names = {"ROUTER", "MATCHER"})
  void aBatchWithASubscribeIsRefusedWholeUntilTheGatewayHasHeardOfTheRoom(Role alsoDown) {
    Simulation simulation = new Simulation(5);
    simulation.calm();
    NodeSpec node = simulation.cluster.named("gateway-1");
    simulation.cluster.machine(node).kill();
    if (alsoDown != null) {
      simulation.cluster.spec.withRole(alsoDown).forEach(n -> simulation.cluster.machine(n).kill());
      simulation.world.runFor(5000);
    }
    simulation.cluster.start(node);
    GatewayNode gateway = simulation.cluster.gateway(node);
    simulation.world.await("a plan", 5000, () -> !gateway.view().plan().lanes().isEmpty());
    if (alsoDown != null) {
      simulation.world.await("its readiness for posts", 5000, () -> gateway.whyNotReady() == null);
    }
    byte[] word = "bike".getBytes(UTF_8);
    List<Write> batch =
        List.of(new Write(Records.subscribe(0, 0, 1, word, new byte[8]), word), Samples.post("p"));
    List<Outcome> outcomes = new ArrayList<>();

    assertThat(gateway.write(batch, outcomes::addAll))
        .extracting(Problem::detail)
        .asString()
        .contains("yet to hear");
    assertThat(gateway.write(batch.subList(1, 2), _ -> {})).as("for a post alone").isNull();
  }
}
