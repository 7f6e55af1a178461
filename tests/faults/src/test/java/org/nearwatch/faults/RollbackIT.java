package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;
import static org.nearwatch.faults.Programs.run;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All folders go back to old copies, while the command {@code watch} keeps running. */
class RollbackIT {
  private static final String LAYOUT = "--matchers=2 --routers=1 --gateways=1";
  private static final String SUBSCRIBE = "{\"lat\":1,\"lon\":1,\"keywords\":[\"bike\"],\"k\":3}";

  @Test
  void aWatchDropsTheLostPostAndTheClusterSaysThatHistoryWasLost() throws Exception {
    Path dir = Programs.freshFolder("rolled-back");
    Path old = Programs.freshFolder("rolled-back-copy");
    Path output = Programs.freshFolder("rolled-back-watch").resolve("watch.log");
    String id;
    URI url;
    try (var cluster = start(dir)) {
      id = cluster.insist("POST", "/v1/subscriptions", SUBSCRIBE).path("id").asText();
      url = cluster.urls.getFirst();
    }
    run("cp", "-a", dir + "/.", old);
    Process watch =
        Programs.nearwatch(List.of("watch", "--url=" + url, "--json", "--progress", id))
            .redirectOutput(output.toFile())
            .start();
    try {
      String lostId;
      try (var cluster = start(dir)) {
        assertThat(cluster.awaitHealthy().path("problems")).isEmpty();
        lostId = cluster.insist("POST", "/v1/subscriptions", SUBSCRIBE).path("id").asText();
        post(cluster, "lost bike");
        await(
            "the lost post", () -> Files.readString(output).matches("(?s).*lost bike.*\"run\".*"));
      }

      try (var cluster = start(old)) {
        cluster.insist("POST", "/v1/subscriptions", SUBSCRIBE);
        post(cluster, "new bike");
        await("the new post", () -> Files.readString(output).contains("new bike"));

        assertThat(Files.readAllLines(output))
            .filteredOn(line -> line.contains("new bike"))
            .noneMatch(line -> line.contains("lost bike"));
        assertThat(cluster.answer("GET", "/v1/subscriptions/" + lostId, "").statusCode())
            .isEqualTo(410);
        cluster.awaitStatus("the problem", RollbackIT::saysHistoryIsLost);
      }
    } finally {
      watch.destroyForcibly().waitFor();
    }
  }

  private static Cluster start(Path dir) throws Exception {
    return new Cluster(dir, Cluster.PORT, LAYOUT, 256, null);
  }

  private static void post(Cluster cluster, String text) throws Exception {
    cluster.insist(
        "POST",
        "/v1/posts",
        "{\"id\":\"%s\",\"lat\":1,\"lon\":1,\"text\":\"%1$s\"}".formatted(text));
  }

  private static boolean saysHistoryIsLost(JsonNode status) {
    return status.path("problems").toString().contains("a history that the log lacks");
  }
}
