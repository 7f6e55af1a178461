package org.nearwatch.faults;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.faults.record.ApiJson;

class JoiningIT {
  private static final int HTTP_PORT = Cluster.PORT + 310;

  @Test
  void aNodeWithNoClusterFileTakesTheLogNodesSettings() throws Exception {
    Path dir = Programs.freshFolder("joining");
    String options = "--matchers=1 --routers=1 --gateways=1 --set=require_seen=1";
    try (var cluster = new Cluster(dir, Cluster.PORT, options, 256, null);
        var api = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      Process joined = startGateway(dir);
      try {
        Programs.await(
            "it to join",
            () -> cluster.answer("POST", "/v1/nodes/gateway-9/undrain", "").statusCode() == 200);

        String post = "{\"lat\": 1, \"lon\": 1, \"text\": \"bike\"}";
        HttpRequest undated =
            HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + HTTP_PORT + "/v1/posts"))
                .POST(HttpRequest.BodyPublishers.ofString(post))
                .build();
        Programs.await(
            "its refusal of an undated post",
            () -> api.send(undated, HttpResponse.BodyHandlers.discarding()).statusCode() == 428);
      } finally {
        joined.destroyForcibly().onExit().join();
      }
    }
  }

  private static Process startGateway(Path dir) throws Exception {
    List<String> words =
        new ArrayList<>(
            List.of(
                "node",
                "--dir=" + dir.resolve("gateway-9"),
                "--name=gateway-9",
                "--role=gateway",
                "--http-port=" + HTTP_PORT,
                "--address=127.0.0.1:" + (HTTP_PORT + 1)));
    for (JsonNode node :
        ApiJson.parse(Files.readString(dir.resolve("description.json"))).path("nodes")) {
      if (node.path("role").asText().equals("log")) {
        words.add("--log=" + node.path("name").asText() + "=" + node.path("address").asText());
      }
    }
    ProcessBuilder command = Programs.nearwatch(words);
    command.environment().put("NEARWATCH_JAVA_OPTS", "-Xms64m -Xmx256m");
    return command.redirectOutput(dir.resolve("gateway-9.log").toFile()).start();
  }
}
