package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.faults.record.RandomGateways;

/** An upgrade: every node is stopped with SIGTERM and started again, one at a time. */
class RollingRestartIT {
  @Test
  void noWriteFailsAndOnlyAGatewaysOwnStreamsBreak() throws Exception {
    restartInTurn("rolling", "");
  }

  static void restartInTurn(String name, String options) throws Exception {
    try (var cluster = Cluster.start(name, Cluster.RESTLESS + options);
        var load = new Load(cluster)) {
      load.awaitService();
      long beganNanos = System.nanoTime();
      List<NodeProcess> gateways = cluster.withRole("gateway");
      for (NodeProcess node : cluster.nodes) {
        if (node.role.equals("log")) {
          cluster.drain(node);
          cluster.awaitNode(
              node,
              "to hand over",
              is -> is.path("draining").asBoolean() && !is.path("leader").asBoolean());
          restart(node, cluster);
          cluster.undrain(node);
        } else if (!gateways.contains(node)) {
          restart(node, cluster);
        }
      }
      // An operator who forgets the drain costs writers an election's wait, and no more.
      restart(cluster.busiest("log"), cluster);
      load.assertNoStreamBroke();
      for (NodeProcess gateway : gateways) {
        restartBehindLoadBalancer(gateway, cluster, load);
        load.awaitService();
      }
      load.assertPromisesKept();
      // A new cluster's own 429s are a known issue, which RestartSharesTest shows.
      assertThat(load.history.failedWrites)
          .filteredOn(failure -> failure.status() != 429 || failure.sentNanos() >= beganNanos)
          .isEmpty();
    }
  }

  private static void restart(NodeProcess node, Cluster cluster) throws Exception {
    node.terminate();
    cluster.awaitDown(node);
    node.start();
    cluster.awaitHealthy();
  }

  /** The test plays the load balancer, which sends requests where {@code /readyz} says 200. */
  private static void restartBehindLoadBalancer(NodeProcess gateway, Cluster cluster, Load load)
      throws Exception {
    URI url = cluster.url(gateway);
    try (var probe = new RandomGateways(List.of(url), null, null)) {
      cluster.drain(gateway);
      await("unreadiness", () -> probe.call("GET", "/readyz", "").statusCode() == 503);
      load.gateways.leaveOut(url);
      restart(gateway, cluster);
      cluster.undrain(gateway);
      await("readiness", () -> probe.call("GET", "/readyz", "").statusCode() == 200);
      load.gateways.takeBack(url);
    }
  }
}
