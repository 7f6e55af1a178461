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
    String options =
        "--matchers=1 --routers=1 --gateways=1 --stores=1 --set=post_lifetime_seconds=9999";
    try (var cluster = new Cluster(dir, Cluster.PORT, options, 256, null);
        var api = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      Process joined = startGateway(dir);
      try {
        Programs.await(
            "it to join",
            () -> cluster.answer("POST", "/v1/nodes/gateway-9/undrain", "").statusCode() == 200);

        String post = "{\"lat\": 1, \"lon\": 1, \"text\": \"bike\"}";
        HttpRequest.Builder put =
            HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + HTTP_PORT + "/v1/posts/a"))
                .PUT(HttpRequest.BodyPublishers.ofString(post));
        var text = HttpResponse.BodyHandlers.ofString();
        Programs.await(
            "its refusal of an undated put", () -> api.send(put.build(), text).statusCode() == 428);
        HttpRequest dated = put.header("Nearwatch-Seen", "0").build();
        Programs.await(
            "a put with the lifetime",
            () -> api.send(dated, text).body().contains("lifetime_expires_at"));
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
