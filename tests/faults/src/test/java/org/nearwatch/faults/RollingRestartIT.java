package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.faults.history.History;
import org.nearwatch.faults.record.Gateways;

/** An upgrade: every node is stopped with SIGTERM and started again, one at a time. */
class RollingRestartIT {
  @Test
  void noWriteFailsAndOnlyAGatewaysOwnStreamsBreak() throws Exception {
    try (var cluster = Cluster.start("rolling", Cluster.RESTLESS);
        var load = new Load(cluster)) {
      load.awaitService();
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
      assertThat(load.history.streams).isNotEmpty().noneMatch(History.Stream::broken);
      for (NodeProcess gateway : gateways) {
        restartBehindLoadBalancer(gateway, cluster, load);
        load.awaitService();
      }
      load.assertPromisesKept();
      assertThat(load.history.failedWrites).isEmpty();
    }
  }

  @Test
  void upSaysReadyThoughAGatewayWasLeftDrained() throws Exception {
    Path dir = Programs.freshFolder("drained");
    String options = "--matchers=1 --routers=1 --gateways=1";
    try (var cluster = new Cluster(dir, Cluster.PORT, options, 256, null)) {
      cluster.drain(cluster.node("gateway-1"));
    }
    try (var cluster = new Cluster(dir, Cluster.PORT, options, 256, null)) {
      JsonNode gateway = Cluster.entry(cluster.awaitHealthy(), cluster.node("gateway-1"));
      assertThat(gateway.path("draining").asBoolean()).isTrue();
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
    try (var probe = new Gateways(List.of(url), null, null)) {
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
