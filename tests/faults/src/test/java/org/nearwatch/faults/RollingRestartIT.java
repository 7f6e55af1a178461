package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.faults.history.RunHistory;
import org.nearwatch.faults.record.RandomGateways;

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
      assertThat(load.history.streams).isNotEmpty().noneMatch(RunHistory.Stream::broken);
      for (NodeProcess gateway : gateways) {
        restartBehindLoadBalancer(gateway, cluster, load);
        load.awaitService();
      }
      load.assertPromisesKept();
      assertThat(load.history.failedWrites).isEmpty();
    }
  }

  @Test
  void upSaysReadyThoughAGatewayIsDrainedAndANodeThatJoinedIsAway() throws Exception {
    Path dir = Programs.freshFolder("drained");
    String options = "--matchers=1 --routers=1 --gateways=1";
    try (var cluster = new Cluster(dir, Cluster.PORT, options, 256, null)) {
      cluster.drain(cluster.node("gateway-1"));
      Process joined = startRouter("router-9", dir);
      try {
        // Only a member can be undrained.
        await(
            "it to join",
            () -> cluster.answer("POST", "/v1/nodes/router-9/undrain", "").statusCode() == 200);
      } finally {
        joined.destroyForcibly().onExit().join();
      }
    }
    try (var cluster = new Cluster(dir, Cluster.PORT, options, 256, null)) {
      JsonNode status = cluster.insist("GET", "/v1/cluster", "");
      JsonNode gateway = Cluster.entry(status, cluster.node("gateway-1"));
      assertThat(gateway.path("draining").asBoolean()).isTrue();
      assertThat(status.path("problems").toString()).contains("router-9");
    }
  }

  private static Process startRouter(String name, Path dir) throws IOException {
    ProcessBuilder command =
        Programs.nearwatch(
            List.of(
                "node",
                "--cluster=" + dir.resolve("description.json"),
                "--dir=" + dir.resolve(name),
                "--name=" + name,
                "--role=router",
                "--address=127.0.0.1:" + (Cluster.PORT + 309)));
    command.environment().put("NEARWATCH_JAVA_OPTS", "-Xms64m -Xmx256m");
    return command.redirectOutput(dir.resolve(name + ".log").toFile()).start();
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
