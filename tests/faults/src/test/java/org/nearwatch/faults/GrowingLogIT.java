package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A cluster under load goes from three log nodes to five, as the manual says. */
class GrowingLogIT {
  private final List<Process> added = new ArrayList<>();

  @AfterEach
  void stopTheAddedNodes() {
    added.forEach(node -> node.destroyForcibly().onExit().join());
  }

  @Test
  void theNewNodesJoinOnceAllKnowThemAndTwoOldOnesCanThenBeLost() throws Exception {
    Path dir = Programs.freshFolder("growing-log");
    String three = Cluster.description();
    Path file = Files.writeString(dir.resolve("description.json"), three);
    try (var cluster = Cluster.described(dir, file, Cluster.PORT)) {
      cluster.awaitHealthy();
      Files.writeString(file, three.replace("}]}", "}," + entry(4) + "," + entry(5) + "]}"));
      grow(cluster, file);
    }
  }

  private void grow(Cluster cluster, Path file) throws Exception {
    try (var load = new Load(cluster)) {
      load.awaitService();
      start("log-4", file);
      start("log-5", file);
      NodeProcess last = cluster.node("planner-1");
      for (NodeProcess node : cluster.nodes) {
        if (!node.equals(last)) {
          restart(node, cluster);
        }
      }
      load.awaitService();
      JsonNode waiting =
          cluster.awaitStatus(
              "the cause of the wait",
              status -> status.path("problems").toString().contains("\"planner-1 is running with"));
      assertThat(readyLogs(waiting)).isLessThan(4);

      // With it gone the log may grow, and its leader dies at about that moment.
      last.kill();
      cluster.awaitDown(last);
      JsonNode status =
          cluster.awaitStatus(
              "a leader", now -> leader(now, cluster) != null || readyLogs(now) > 3);
      NodeProcess leader = leader(status, cluster);
      restart(leader == null ? cluster.node("log-1") : leader, cluster);
      last.start();
      cluster.awaitStatus("five log nodes", now -> readyLogs(now) == 5);
      cluster.awaitHealthy();

      cluster.node("log-1").kill();
      cluster.node("log-2").kill();
      load.awaitService();
      load.assertPromisesKept();
    }
  }

  private static NodeProcess leader(JsonNode status, Cluster cluster) {
    return cluster.withRole("log").stream()
        .filter(node -> Cluster.entry(status, node).path("leader").asBoolean())
        .findAny()
        .orElse(null);
  }

  private static void restart(NodeProcess node, Cluster cluster) throws Exception {
    node.kill();
    if (!node.role.equals("gateway")) {
      cluster.awaitDown(node);
    }
    node.start();
    cluster.awaitNode(node, "to be ready", GrowingLogIT::isReady);
  }

  private static long readyLogs(JsonNode status) {
    return status
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("role").asText().equals("log") && isReady(node))
        .count();
  }

  private static boolean isReady(JsonNode node) {
    return node.path("up").asBoolean() && node.path("ready").asBoolean();
  }

  private static String entry(int number) {
    return "{\"name\": \"log-%d\", \"role\": \"log\", \"address\": \"127.0.0.1:%d\"}"
        .formatted(number, Cluster.PORT + 20 * number);
  }

  private void start(String name, Path file) throws IOException {
    ProcessBuilder command =
        Programs.nearwatch(
            List.of(
                "node",
                "--cluster=" + file,
                "--dir=" + file.resolveSibling(name),
                "--name=" + name));
    command.environment().put("NEARWATCH_JAVA_OPTS", "-Xms64m -Xmx256m");
    added.add(command.redirectOutput(file.resolveSibling(name + ".log").toFile()).start());
  }
}
