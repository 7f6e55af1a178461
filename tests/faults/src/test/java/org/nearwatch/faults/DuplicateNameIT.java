package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An operator starts a node under a name that another process has. */
class DuplicateNameIT {
  private static final String ELSEWHERE = "127.0.0.1:" + (Cluster.PORT + 450);

  private final List<Process> twins = new ArrayList<>();

  @AfterEach
  void stopTwins() {
    twins.forEach(twin -> twin.destroyForcibly().onExit().join());
  }

  @Test
  void aNewcomerIsRefusedAndAReplacedNodeThatWakesStops() throws Exception {
    try (var cluster = Cluster.start("duplicate-name", "--matchers 2 --routers 1 --gateways 1");
        var load = new Load(cluster)) {
      load.awaitService();
      for (String name : List.of("log-1", "matcher-1")) {
        NodeProcess first = cluster.node(name);
        String address = addressOf(first, cluster);
        Process twin = startTwin(first, cluster);
        await("the second " + name + " to stop", () -> !twin.isAlive());
        assertThat(twin.exitValue()).isOne();
        assertThat(output(cluster))
            .content()
            .contains("the name " + name + " is taken by a node that is running at " + address)
            .doesNotContain("listens on");
        assertThat(addressOf(first, cluster)).isEqualTo(address);
      }

      NodeProcess old = cluster.node("matcher-1");
      old.pause();
      Process successor = startTwin(old, cluster);
      cluster.awaitNode(old, "to move", node -> node.path("address").asText().equals(ELSEWHERE));
      old.resume();
      await("the old matcher to stop", () -> !old.isAlive());
      assertThat(old.log).content().contains("is taken by a node that is running at " + ELSEWHERE);
      cluster.awaitStatus("health", status -> status.path("healthy").asBoolean());
      load.awaitService();
      load.assertPromisesKept();
      assertThat(successor.isAlive()).isTrue();
    }
  }

  private static String addressOf(NodeProcess node, Cluster cluster) throws Exception {
    JsonNode entry = Cluster.entry(cluster.awaitHealthy(), node);
    return entry.required("address").asText();
  }

  /** All twins get one folder, which a refused one must leave free for any name. */
  private Process startTwin(NodeProcess node, Cluster cluster) throws IOException {
    ProcessBuilder command =
        Programs.nearwatch(
            List.of(
                "node",
                "--cluster=" + cluster.dir.resolve("description.json"),
                "--dir=" + cluster.dir.resolve("twin"),
                "--name=" + node.name,
                "--role=" + node.role,
                "--address=" + ELSEWHERE));
    command.environment().put("NEARWATCH_JAVA_OPTS", "-Xms64m -Xmx256m");
    twins.add(command.redirectOutput(output(cluster).toFile()).start());
    return twins.getLast();
  }

  private static Path output(Cluster cluster) {
    return cluster.dir.resolve("twin.log");
  }
}
