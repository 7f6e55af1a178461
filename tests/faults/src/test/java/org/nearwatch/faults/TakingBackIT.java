package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;
import static org.nearwatch.faults.Programs.run;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** An operator forces a recovery, and later goes back to a log disk from before it. */
class TakingBackIT {
  private static final String SETTINGS = "\"checkpoint_millis\": 200, \"retention_bytes\": 0";
  private static final String SUBSCRIBE = "{\"lat\":1,\"lon\":1,\"keywords\":[\"bike\"],\"k\":1}";

  private Path dir;
  private Path file;

  @Test
  void aSubscriptionThatIsOlderThanTheFeedHasItsOldResultAgain() throws Exception {
    dir = Programs.freshFolder("taken-back");
    Path aside = Programs.freshFolder("taken-back-aside");
    file =
        Files.writeString(
            aside.resolve("cluster.json"), Cluster.description(Cluster.PORT, SETTINGS));
    String path;
    try (var cluster = start()) {
      path =
          "/v1/subscriptions/"
              + cluster.insist("POST", "/v1/subscriptions", SUBSCRIBE).path("id").asText();
      outlive(cluster, post(cluster, "old bike", 2));
    }

    Files.move(dir.resolve("log-2"), aside.resolve("log-2"));
    recover("log-1", "log-2", "log-3");
    try (var cluster = start()) {
      outlive(cluster, post(cluster, "new bike", 1));
      assertThat(cluster.insist("GET", path, "").findValuesAsText("text"))
          .containsExactly("new bike");
    }

    run("rm", "-r", dir.resolve("log-2"));
    Files.move(aside.resolve("log-2"), dir.resolve("log-2"));
    recover("log-2", "log-1", "log-3");
    try (var cluster = start()) {
      assertThat(cluster.insist("GET", path, "").findValuesAsText("text"))
          .containsExactly("old bike");
    }
  }

  private Cluster start() throws Exception {
    return Cluster.described(dir, file, Cluster.PORT);
  }

  private void recover(String survivor, String... lost) throws Exception {
    for (String name : lost) {
      run("rm", "-rf", dir.resolve(name));
    }
    run(
        Programs.nearwatch(
            List.of(
                "recover",
                "--cluster=" + file,
                "--name=" + survivor,
                "--dir=" + dir.resolve(survivor),
                "--without=" + String.join(",", lost))));
  }

  /** Writes on until the log has trimmed a position, and all its nodes are whole. */
  private static void outlive(Cluster cluster, long position) throws Exception {
    await(
        "the log to trim " + position,
        () -> {
          post(cluster, "filler ".repeat(1000), 0);
          return cluster.answer("GET", "/v1/feed?limit=1&after=" + position, "").statusCode()
              == 410;
        });
    cluster.awaitHealthy();
    long last = post(cluster, "last", 0);
    for (NodeProcess log : cluster.withRole("log")) {
      cluster.awaitNode(log, "to have all writes", node -> node.path("position").asLong() >= last);
    }
  }

  private static long post(Cluster cluster, String text, int lat) throws Exception {
    String post =
        "{\"id\":\"%s\",\"lat\":%d,\"lon\":1,\"text\":\"%s\"}"
            .formatted(UUID.randomUUID(), lat, text);
    return cluster.insist("POST", "/v1/posts", post).required("position").asLong();
  }
}
