package org.nearwatch.faults;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code up}, and when it says that the cluster is ready. */
class UpIT {
  @Test
  void itSaysReadyWithASmallHeapAndACertificateOfAnotherAuthorityForAnotherName() throws Exception {
    Path dir = Programs.freshFolder("up");
    Path keys = dir.resolve("keys");
    Path other = dir.resolve("other");
    for (Path folder : List.of(keys, other)) {
      Programs.run(Programs.nearwatch(List.of("keys", folder.toString())));
    }
    Files.copy(other.resolve("node.crt"), keys.resolve("api.crt"), REPLACE_EXISTING);
    Files.copy(other.resolve("node.key"), keys.resolve("api.key"), REPLACE_EXISTING);
    try (var _ = new Cluster(dir, Cluster.PORT, Cluster.SMALLEST, "-Xmx200m", keys)) {
      assertThat(dir.resolve("up.log")).content().contains("ready https://");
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
        Programs.await(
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
}
