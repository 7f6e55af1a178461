package org.nearwatch.faults;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.nearwatch.faults.record.ApiJson;

/**
 * Nodes have host names, and are replaced in turn on new IP addresses, each as soon as the last
 * one's probe passes. The old process is frozen, so that its address is silent like a lost
 * machine's.
 */
@EnabledOnOs(OS.LINUX)
class OrchestratorIT {
  private final Map<String, String> addresses = new HashMap<>();
  private final Map<String, Integer> probePorts = new HashMap<>();
  private final List<Process> replacements = new ArrayList<>();
  private Path dir;

  @AfterEach
  void stopReplacements() {
    replacements.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void nodesReturnOnNewAddressesAndTheirProbesPaceARollingRestart() throws Exception {
    dir = Programs.freshFolder("orchestrator");
    try (var cluster = Cluster.described(dir, describe(), Cluster.PORT, jvmOptions())) {
      for (NodeProcess node : cluster.nodes) {
        awaitReady(node);
      }
      try (var load = new Load(cluster)) {
        load.awaitService();
        NodeProcess leader = cluster.busiest("log");
        for (NodeProcess node : cluster.nodes) {
          if (node.role.matches("log|matcher|store") && !node.equals(leader)) {
            replace(node);
          }
        }
        replace(leader);
        load.awaitService();
        cluster.awaitStatus("health", status -> status.path("healthy").asBoolean());
        load.assertPromisesKept();
      }
    }
  }

  private Path describe() throws IOException {
    JsonNode file = ApiJson.parse(Cluster.description());
    for (JsonNode node : file.required("nodes")) {
      String name = node.required("name").asText();
      addresses.put(name, "127.0.0.1");
      probePorts.put(name, node.path("http_port").asInt(Cluster.PORT + 80 + probePorts.size()));
      ((ObjectNode) node).put("host", "127.0.0.1").put("http_port", probePorts.get(name));
      if (!name.equals("gateway-1")) {
        ((ObjectNode) node)
            .put("address", node.required("address").asText().replace("127.0.0.1", name));
      }
    }
    publishAddresses();
    return Files.writeString(dir.resolve("description.json"), file.toString());
  }

  /** The new process starts while its name means nothing, as a pod's may. */
  private void replace(NodeProcess node) throws Exception {
    node.pause();
    addresses.remove(node.name);
    publishAddresses();
    Path volume = dir.resolve(node + "-moved");
    Path output = dir.resolve(node + "-moved.log");
    Programs.run("cp", "-R", node.dir, volume);
    ProcessBuilder command =
        Programs.nearwatch(
            List.of(
                "node",
                "--cluster=" + dir.resolve("description.json"),
                "--dir=" + volume,
                "--name=" + node,
                "--await-address=600"));
    command.environment().put("NEARWATCH_JAVA_OPTS", jvmOptions());
    replacements.add(command.redirectOutput(output.toFile()).start());
    await(
        node + " to say why it waits",
        () -> Files.readString(output).contains("finds no address for that name"));

    addresses.put(node.name, "127.0.0." + (1 + replacements.size()));
    publishAddresses();
    awaitReady(node);
  }

  private void awaitReady(NodeProcess node) throws Exception {
    var probe =
        URI.create(
            "http://%s:%d/readyz".formatted(addresses.get(node.name), probePorts.get(node.name)));
    await(
        node + " to be ready",
        () -> {
          assertThat(replacements).as("running, with logs in %s", dir).allMatch(Process::isAlive);
          var call = (HttpURLConnection) probe.toURL().openConnection();
          try {
            return call.getResponseCode() == 200;
          } finally {
            call.disconnect();
          }
        });
  }

  private void publishAddresses() throws IOException {
    List<String> lines =
        addresses.entrySet().stream().map(each -> each.getValue() + " " + each.getKey()).toList();
    Files.move(Files.write(dir.resolve("hosts.new"), lines), dir.resolve("hosts"), ATOMIC_MOVE);
  }

  /** The path is relative, since the options are split at spaces. */
  private String jvmOptions() {
    return "-Xms64m -Xmx256m -Djdk.net.hosts.file="
        + Path.of("").toAbsolutePath().relativize(dir.resolve("hosts"));
  }
}
