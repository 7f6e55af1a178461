package org.nearwatch.faults;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A log node is replaced on another address, and no other node is told or restarted. */
class MovedLogIT {
  private static final String ELSEWHERE = "127.0.0.1:" + (Cluster.PORT + 80);

  @Test
  void theOthersFindItAndCanThenDoWithoutAnotherAndRestartOnTheirOldFile() throws Exception {
    Path dir = Programs.freshFolder("moved-log");
    Path file = Files.writeString(dir.resolve("description.json"), Cluster.description());
    try (var cluster = Cluster.described(dir, file, Cluster.PORT)) {
      cluster.awaitHealthy();
      move(cluster, Files.readString(file));
    }
  }

  private static void move(Cluster cluster, String description) throws Exception {
    try (var load = new Load(cluster)) {
      load.awaitService();
      NodeProcess old = cluster.node("log-3");
      String address = Cluster.entry(cluster.awaitHealthy(), old).required("address").asText();
      old.kill();
      Path file = cluster.dir.resolve("moved.json");
      Files.writeString(file, description.replace(address, ELSEWHERE));
      ProcessBuilder command =
          Programs.nearwatch(
              List.of(
                  "node",
                  "--cluster=" + file,
                  "--dir=" + cluster.dir.resolve("moved"),
                  "--name=log-3"));
      command.environment().put("NEARWATCH_JAVA_OPTS", "-Xms64m -Xmx256m");
      Process moved = command.redirectOutput(cluster.dir.resolve("moved.log").toFile()).start();
      try {
        cluster.awaitNode(old, "to move", node -> node.path("address").asText().equals(ELSEWHERE));
        cluster.awaitStatus("health", status -> status.path("healthy").asBoolean());
        for (String name : List.of("log-1", "log-2")) {
          cluster.insist("POST", "/v1/nodes/" + name + "/drain", "");
        }
        cluster.awaitNode(old, "to lead", node -> node.path("leader").asBoolean());
        NodeProcess other = cluster.node("log-1");
        other.kill();
        cluster.awaitDown(other);
        load.awaitService();
        other.start();
        cluster.awaitStatus("health", status -> status.path("healthy").asBoolean());
        load.assertPromisesKept();
      } finally {
        moved.destroyForcibly().onExit().join();
      }
    }
  }
}
