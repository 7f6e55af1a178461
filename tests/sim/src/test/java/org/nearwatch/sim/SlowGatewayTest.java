package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.gateway.GatewayNode;

/** The test stands in for the threads that serve connections, and says how long they wait. */
class SlowGatewayTest {
  private final Simulation simulation = new Simulation(5);

  @Test
  void aGatewayIsNotReadyWhileItAloneIsSlow() {
    simulation.calm();
    List<GatewayNode> gateways =
        simulation.cluster.all(Role.GATEWAY).stream().map(simulation.cluster::gateway).toList();
    long[] delays = new long[gateways.size()];
    IntStream.range(0, delays.length)
        .forEach(
            i ->
                gateways
                    .get(i)
                    .loop()
                    .every(100, () -> gateways.get(i).wasReachedAfter(delays[i])));
    GatewayNode first = gateways.getFirst();
    simulation.world.runFor(5000);
    assertThat(gateways).hasSizeGreaterThan(1).allMatch(each -> each.whyNotReady() == null);

    delays[0] = 400;
    simulation.world.await("it to stand aside", 3500, () -> first.whyNotReady() != null);
    assertThat(first.whyNotReady()).contains("slower than the others");
    assertThat(gateways.stream().skip(1)).allMatch(each -> each.whyNotReady() == null);

    Arrays.fill(delays, 400);
    for (int millis = 0; millis < 10_000; millis += 100) {
      simulation.world.runFor(100);
      assertThat(gateways.stream().skip(1)).allMatch(each -> each.whyNotReady() == null);
    }
    assertThat(first.whyNotReady()).as("once all are as slow").isNull();
  }
}
