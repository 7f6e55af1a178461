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
  private String search;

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

  @Test
  void theStoreKeepsTheWritesThatARecoveryLosesAndGoesBackWithTheLog() throws Exception {
    dir = Programs.freshFolder("store-taken-back");
    Path aside = Programs.freshFolder("store-taken-back-aside");
    String stores =
        """
        "nodes": [
          {"name": "store-1", "role": "store", "address": "127.0.0.1:%d"},
          {"name": "store-2", "role": "store", "address": "127.0.0.1:%d"},
        """
            .formatted(Cluster.PORT + 6, Cluster.PORT + 7);
    file =
        Files.writeString(
            aside.resolve("cluster.json"),
            Cluster.description(Cluster.PORT, SETTINGS).replace("\"nodes\": [", stores));
    try (var cluster = start()) {
      assertThat(bikes(cluster)).isEmpty();
      put(cluster, "old", 3);
      outlive(cluster, put(cluster, "sold", 1));
    }
    run("cp", "-a", dir.resolve("log-1"), aside);
    run("cp", "-a", dir.resolve("store-1"), aside);
    long lost;
    try (var cluster = start()) {
      cluster.insist("DELETE", "/v1/posts/sold", "");
      lost = put(cluster, "lost", 2);
      cluster.awaitNode(
          cluster.node("store-2"),
          "to save",
          node -> node.path("durable_position").asLong() > lost);
      for (NodeProcess store : cluster.withRole("store")) {
        store.kill();
      }
      awaitOnAllLogs(cluster, post(cluster, "unseen bike", 4));
    }

    Files.move(dir.resolve("log-2"), aside.resolve("log-2"));
    for (String behind : List.of("log-1", "store-1")) {
      run("rm", "-r", dir.resolve(behind));
      Files.move(aside.resolve(behind), dir.resolve(behind));
    }
    recover("log-1", "log-2", "log-3");
    try (var cluster = start()) {
      assertThat(cluster.insist("GET", "/v1/posts/lost", "").path("position").asLong())
          .isEqualTo(lost);
      assertThat(bikes(cluster)).containsExactly("lost bike", "old bike");
      assertThat(
              cluster.insist("PUT", "/v1/posts/lost", bike("edited", 2)).path("replaced").asLong())
          .isEqualTo(lost);
      outlive(cluster, put(cluster, "new", 1));
      cluster.node("store-2").kill();
      assertThat(bikes(cluster)).containsExactly("new bike", "edited bike", "old bike");
    }

    run("rm", "-r", dir.resolve("log-2"));
    Files.move(aside.resolve("log-2"), dir.resolve("log-2"));
    recover("log-2", "log-1", "log-3");
    try (var cluster = start()) {
      assertThat(bikes(cluster)).containsExactly("lost bike", "old bike", "unseen bike");
    }
  }

  @Test
  void anEditOfASearchThatOnlyTheStoreKeptHoldsForItsResultToo() throws Exception {
    dir = Programs.freshFolder("edit-kept");
    Path aside = Programs.freshFolder("edit-kept-aside");
    String description = Cluster.description(Cluster.PORT, "\"checkpoint_millis\": 200");
    file =
        Files.writeString(
            aside.resolve("cluster.json"), Cluster.withStores(description, Cluster.PORT + 6));
    List<String> behind = List.of("log-1", "matcher-1", "matcher-2");
    try (var cluster = start()) {
      assertThat(bikes(cluster)).isEmpty();
      put(cluster, "red", 1);
      awaitOnAllLogs(cluster, put(cluster, "blue", 2));
      assertThat(bikes(cluster)).containsExactly("red bike", "blue bike");
    }
    for (String name : behind) {
      run("cp", "-a", dir.resolve(name), aside);
    }
    try (var cluster = start()) {
      long lost = change(cluster, "blue");
      for (NodeProcess store : cluster.withRole("store")) {
        cluster.awaitNode(store, "to save", node -> node.path("durable_position").asLong() >= lost);
      }
    }
    for (String name : behind) {
      run("rm", "-r", dir.resolve(name));
      Files.move(aside.resolve(name), dir.resolve(name));
    }

    recover("log-1", "log-2", "log-3");

    try (var cluster = start()) {
      assertThat(cluster.insist("GET", "/v1/subscriptions", "").findPath("keywords").toString())
          .isEqualTo("[\"blue\"]");
      assertThat(bikes(cluster)).containsExactly("blue bike");
      change(cluster, "red");
      assertThat(bikes(cluster)).containsExactly("red bike");
    }
  }

  private long change(Cluster cluster, String keyword) throws Exception {
    String body =
        SUBSCRIBE.replace("bike", keyword).replace("\"k\":1", "\"k\":5,\"key\":\"" + keyword + '"');
    return cluster.insist("PUT", "/v1/subscriptions/" + search, body).required("position").asLong();
  }

  /** The result of one subscription, which the first call makes. */
  private List<String> bikes(Cluster cluster) throws Exception {
    if (search == null) {
      String subscribe = SUBSCRIBE.replace("\"k\":1", "\"k\":5");
      search = cluster.insist("POST", "/v1/subscriptions", subscribe).path("id").asText();
    }
    return cluster.insist("GET", "/v1/subscriptions/" + search, "").findValuesAsText("text");
  }

  private static long put(Cluster cluster, String id, int lat) throws Exception {
    return cluster.insist("PUT", "/v1/posts/" + id, bike(id, lat)).required("position").asLong();
  }

  private static String bike(String kind, int lat) {
    return "{\"lat\":%d,\"lon\":1,\"text\":\"%s bike\",\"key\":\"%2$s\"}".formatted(lat, kind);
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
    awaitOnAllLogs(cluster, post(cluster, "last", 0));
  }

  private static void awaitOnAllLogs(Cluster cluster, long last) throws Exception {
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
