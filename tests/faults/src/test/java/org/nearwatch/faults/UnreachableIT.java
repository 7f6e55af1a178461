package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A node's own hosts file gives its name another address, so it makes calls but gets none. */
@EnabledOnOs(OS.LINUX)
class UnreachableIT {
  private final List<Process> misled = new ArrayList<>();

  @AfterEach
  void stopMisled() {
    misled.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void theClusterIsNotHealthyAndSaysWhatCannotBeRead() throws Exception {
    try (var cluster = Cluster.start("unreachable", "--matchers 2 --routers 2 --gateways 1")) {
      String version =
          Programs.run(Programs.nearwatch(List.of("--version"))).strip().replace("nearwatch ", "");
      assertThat(cluster.awaitHealthy().path("nodes").findValuesAsText("version"))
          .hasSameSizeAs(cluster.nodes)
          .containsOnly(version);
      assertThat(cluster.answer("GET", "/metrics", "").body())
          .contains(
              "nearwatch_node_version{node=\"log-1\",role=\"log\",version=\"" + version + "\"} 1");

      mislead(cluster, "router-2", Cluster.PORT + 450);
      awaitProblem(cluster, "router-2 at localhost:\\d+ is up, but out of reach of .*matcher-1.*");
      stopMisled();
      cluster.node("router-2").start();
      cluster.awaitHealthy();

      mislead(cluster, "matcher-2", Cluster.PORT + 451);
      awaitProblem(cluster, "matcher-2 at localhost:\\d+ is up, but out of reach of gateway-1.*");
      cluster.awaitNode(
          cluster.node("matcher-2"),
          "to have its copies",
          node -> node.path("ready").asBoolean() && node.path("live_groups").asInt() > 0);
      cluster.node("matcher-1").kill();
      awaitProblem(cluster, ".* groups have no live copy within reach of gateway-1.*");

      stopMisled();
      cluster.node("matcher-1").start();
      cluster.node("matcher-2").start();
      cluster.awaitHealthy();
    }
  }

  private static void awaitProblem(Cluster cluster, String pattern) throws Exception {
    JsonNode status =
        cluster.awaitStatus(
            pattern,
            now ->
                now.path("problems")
                    .valueStream()
                    .anyMatch(line -> line.asText().matches(pattern)));
    assertThat(status.required("healthy").asBoolean()).isFalse();
  }

  private void mislead(Cluster cluster, String name, int port) throws Exception {
    NodeProcess node = cluster.node(name);
    node.kill();
    cluster.awaitDown(node);
    Path hosts = Files.writeString(cluster.dir.resolve("hosts"), "127.0.1.1 localhost\n");
    ProcessBuilder command =
        Programs.nearwatch(
            List.of(
                "node",
                "--cluster=" + cluster.dir.resolve("description.json"),
                "--dir=" + node.dir,
                "--name=" + name,
                "--role=" + node.role,
                "--host=127.0.0.1",
                "--address=localhost:" + port));
    command.directory(cluster.dir.toFile());
    command
        .environment()
        .put("NEARWATCH_JAVA_OPTS", "-Xms64m -Xmx256m -Djdk.net.hosts.file=" + hosts.getFileName());
    misled.add(command.redirectOutput(cluster.dir.resolve(name + "-misled.log").toFile()).start());
  }
}
