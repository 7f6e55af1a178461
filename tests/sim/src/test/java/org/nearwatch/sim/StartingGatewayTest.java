package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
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
  @Test
  void aBatchWithASubscribeIsRefusedWholeUntilTheGatewayHasHeardOfTheRoom() {
    Simulation simulation = new Simulation(5);
    simulation.calm();
    NodeSpec node = simulation.cluster.named("gateway-1");
    simulation.cluster.machine(node).kill();
    simulation.cluster.start(node);
    GatewayNode gateway = simulation.cluster.gateway(node);
    simulation.world.await("a plan", 5000, () -> !gateway.view().plan().lanes().isEmpty());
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
