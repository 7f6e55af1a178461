package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.run;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Areas, lists, alternatives and expiry on real nodes, through fills, restarts and a restore. */
class FullerSearchesIT {
  private int keys;

  @Test
  void theLongestSearchKeepsItsExactResult() throws Exception {
    Path backup = Programs.freshFolder("fuller-backup");
    String layout = Cluster.SMALLEST + " --set checkpoint_millis=500 --set retention_bytes=0";
    List<String> searches;
    try (var cluster = Cluster.start("fuller", layout)) {
      put(cluster, "outside", 0.5, "leather sofa", "[\"lift\", 2]", "s1");
      put(cluster, "cloth", 1, "cloth sofa", "[\"lift\", 2]", "s1");
      put(cluster, "stairs", 1, "leather sofa", "[2]", "s1");
      searches = List.of(subscribe(cluster, ""), subscribe(cluster, longConditions()));
      put(cluster, "barred", 1, "leather sofa", "[\"lift\", 2]", "s17");
      put(cluster, "beyond", 9.1, "leather sofa", "[\"lift\", 2]", "s1");
      for (int i = 0; i < 16; i++) {
        String text = i % 2 == 0 ? "leather couch" : "sofa in leather";
        put(cluster, "p" + i, 1.5 + i / 2.0, text, "[2.0, \"garden\", \"lift\"]", "s1");
      }
      assertResults(cluster, searches, "p0", "p1");

      // More than its spares, so the store must fill it.
      for (int i = 0; i < 12; i++) {
        cluster.insist("DELETE", "/v1/posts/p" + i + "?key=" + keys++, "");
      }
      assertResults(cluster, searches, "p12", "p13");

      run(BackupWithStoreIT.backUp(cluster, backup));
      for (NodeProcess matcher : cluster.withRole("matcher")) {
        matcher.kill();
        matcher.start();
      }
      cluster.awaitHealthy();
      put(cluster, "p12", 7.5, "leather couch", "[\"lift\"]", "s1");
      assertResults(cluster, searches, "p13", "p14");
    }

    try (var cluster =
        BackupWithStoreIT.restore(backup, "fuller-restored", layout, "--matchers=1")) {
      cluster.awaitHealthy();
      assertResults(cluster, searches, "p12", "p13");
      put(cluster, "corner", 1, "leather couch", "[\"lift\", 2]", "s2");
      assertResults(cluster, searches, "corner", "p12");
    }
  }

  @Test
  void aSearchThatExpiresEndsItsStreamAndOnlyARetryMayNameThatTime() throws Exception {
    try (var cluster = Cluster.start("expiring", Cluster.SMALLEST)) {
      cluster.awaitHealthy();
      Instant time = Instant.now().plusSeconds(15);
      String body =
          """
          {"key": "first", "lat": 0, "lon": 0, "k": 1, "keywords": ["sofa"], "expires_at": "%s"}\
          """
              .formatted(time);
      String id = cluster.insist("POST", "/v1/subscriptions", body).path("id").asText();
      String path = "/v1/subscriptions/" + id;
      assertThat(cluster.insist("GET", path, "").path("expires_at").asText())
          .isEqualTo(time.toString());

      assertThat(endOf(cluster.urls.getFirst().resolve(path + "/events"))).contains("\"expired\"");

      assertThat(Instant.now()).isAfterOrEqualTo(time);
      assertThat(cluster.answer("GET", path, "").statusCode()).isEqualTo(410);
      assertThat(cluster.insist("POST", "/v1/subscriptions", body).path("id").asText())
          .isEqualTo(id);
      assertThat(cluster.answer("POST", "/v1/subscriptions", body.replace("first", "new")).body())
          .contains("400", "expires_at");
    }
  }

  private static String endOf(URI events) throws Exception {
    HttpClient client = HttpClient.newHttpClient();
    try {
      return client
          .send(HttpRequest.newBuilder(events).build(), HttpResponse.BodyHandlers.ofLines())
          .body()
          .filter(line -> line.contains("\"reason\""))
          .findFirst()
          .orElseThrow();
    } finally {
      client.shutdownNow();
    }
  }

  /** Nearly 64 KiB of JSON, which take more than that as a filter. */
  private static String longConditions() {
    String values =
        IntStream.range(0, 200)
            .mapToObj(i -> String.valueOf(1_000_000_000_000_000_000L + i))
            .collect(Collectors.joining(","));
    return IntStream.range(0, 14)
        .mapToObj(i -> ", \"n" + i + "\": {\"not\": [" + values + "]}")
        .collect(Collectors.joining());
  }

  private String subscribe(Cluster cluster, String more) throws Exception {
    String body =
        """
        {"key": "%d", "lat": 0, "lon": 0, "k": 2, "existing": true, "all": [["sofa", "couch"], "leather"],
         "area": {"type": "Polygon", "coordinates": [[[1, -1], [9, -1], [9, 1], [1, 1]]]},
         "where": {"tags": {"all": ["lift", 2]}, "seller": {"not": ["s17"]}%s}}\
        """
            .formatted(keys++, more);
    return cluster.insist("POST", "/v1/subscriptions", body).path("id").asText();
  }

  private void put(Cluster cluster, String id, double lon, String text, String tags, String seller)
      throws Exception {
    String body =
        """
        {"key": "%d", "lat": 1, "lon": %s, "text": "%s", "attributes": {"tags": %s, "seller": "%s"}}\
        """
            .formatted(keys++, lon, text, tags, seller);
    cluster.insist("PUT", "/v1/posts/" + id, body);
  }

  private static void assertResults(Cluster cluster, List<String> searches, String... posts)
      throws Exception {
    for (String id : searches) {
      assertThat(cluster.insist("GET", "/v1/subscriptions/" + id, "").path("matches"))
          .extracting(match -> match.path("id").asText())
          .containsExactly(posts);
    }
  }
}
