package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;
import static org.nearwatch.faults.Programs.run;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nearwatch.faults.record.ApiJson;

/** Alerts over HTTP, from real store nodes that die and are restored. */
class AlertsIT {
  private static final String HOUSES =
      """
      {"key": "houses", "lat": 47.6, "lon": -122.3, "within_m": 10000, "where": {"category": "house"},
       "alert": {"drop": "price"}, "owner": "u17", "data": {"row": 5521}}\
      """;

  private int keys;

  @Test
  void aReaderThatWasAwayGetsEveryAlertOrIsToldOfTheGap() throws Exception {
    Path backup = Programs.freshFolder("alerts-backup");
    String layout = Cluster.SMALLEST + " --set checkpoint_millis=500 --set retention_bytes=0";
    long since;
    String id;
    try (var cluster = Cluster.start("alerts", layout)) {
      JsonNode receipt = cluster.insist("POST", "/v1/subscriptions", HOUSES);
      since = receipt.path("position").asLong();
      id = receipt.path("id").asText();
      put(cluster, "a", "house", 90);
      put(cluster, "b", "boat", 90);
      put(cluster, "a", "house", 95);
      put(cluster, "b", "house", 90);
      long end = put(cluster, "a", "house", 80);
      List<String> owed = List.of("a new", "b entered from 90", "a drop from 95");
      assertThat(alerts(cluster, id, since, end)).isEqualTo(owed);
      JsonNode read = cluster.insist("GET", "/v1/subscriptions/" + id, "");
      assertThat(read.path("matches")).isEmpty();
      assertThat(read.path("data").path("row").asInt()).isEqualTo(5521);

      run(BackupWithStoreIT.backUp(cluster, backup));
      for (NodeProcess store : cluster.withRole("store")) {
        store.kill();
        assertThat(alerts(cluster, id, since, end)).isEqualTo(owed);
        store.start();
        cluster.awaitHealthy();
      }
    }

    try (var cluster =
        BackupWithStoreIT.restore(backup, "alerts-restored", layout, "--matchers=1")) {
      cluster.awaitHealthy();
      HttpResponse<String> gone = cluster.answer("GET", "/v1/alerts?after=" + since, "");
      assertThat(gone.statusCode()).isEqualTo(410);
      long oldest = ApiJson.parse(gone.body()).path("oldest").asLong();
      assertThat(alerts(cluster, id, oldest, put(cluster, "a", "house", 70)))
          .containsExactly("a drop from 80");
      assertThat(cluster.insist("GET", "/v1/subscriptions/" + id, "").path("matches")).isEmpty();
    }
  }

  @Test
  void aChangedSearchStaysChangedThroughARestartARebuildAndARestore() throws Exception {
    Path backup = Programs.freshFolder("changed-backup");
    String layout = Cluster.SMALLEST + " --set checkpoint_millis=500 --set retention_bytes=0";
    String id;
    try (var cluster = Cluster.start("changed", layout)) {
      JsonNode receipt =
          cluster.insist("POST", "/v1/subscriptions", HOUSES.replace("-122.3", "13.4"));
      id = receipt.path("id").asText();
      long since = receipt.path("position").asLong();
      change(cluster, id, "\"paused\": true");
      put(cluster, "while-paused", "boat", 90);
      change(cluster, id, "\"k\": 5");
      put(cluster, "house", "house", 90);
      long end = put(cluster, "boat", "boat", 90);
      assertChanged(cluster, id, "boat", "while-paused");
      assertThat(alerts(cluster, id, since, end)).containsExactly("boat new");

      cluster.restartAll();
      cluster.awaitHealthy();
      assertChanged(cluster, id, "boat", "while-paused");
      assertThat(alerts(cluster, id, since, end)).containsExactly("boat new");

      for (NodeProcess matcher : cluster.withRole("matcher")) {
        matcher.kill();
        matcher.wipe();
      }
      for (NodeProcess matcher : cluster.withRole("matcher")) {
        matcher.start();
      }
      cluster.awaitHealthy();
      assertChanged(cluster, id, "boat", "while-paused");
      run(BackupWithStoreIT.backUp(cluster, backup));
    }
    try (var cluster =
        BackupWithStoreIT.restore(backup, "changed-restored", layout, "--matchers=1")) {
      cluster.awaitHealthy();
      long after = put(cluster, "house", "house", 80);
      assertThat(alerts(cluster, id, after, put(cluster, "later", "boat", 70)))
          .containsExactly("later new");
      assertChanged(cluster, id, "boat", "later", "while-paused");
    }
  }

  /** To boats, with the pin where the posts are. */
  private void change(Cluster cluster, String id, String field) throws Exception {
    String body =
        HOUSES.replace("\"houses\"", "\"" + keys++ + "\", " + field).replace("house", "boat");
    cluster.insist("PUT", "/v1/subscriptions/" + id, body);
  }

  private static void assertChanged(Cluster cluster, String id, String... matches)
      throws Exception {
    JsonNode read = cluster.insist("GET", "/v1/subscriptions/" + id, "");
    assertThat(read.path("lon").asDouble()).isEqualTo(-122.3);
    assertThat(read.path("matches").findValuesAsText("id")).containsExactlyInAnyOrder(matches);
    JsonNode listed = cluster.insist("GET", "/v1/subscriptions?owner=u17", "");
    assertThat(listed.path("subscriptions").findValuesAsText("category")).containsExactly("boat");
  }

  private long put(Cluster cluster, String id, String category, int price) throws Exception {
    String body =
        """
        {"key": "%d", "lat": 47.61, "lon": -122.3, "attributes": {"category": "%s", "price": %d}}\
        """
            .formatted(keys++, category, price);
    return cluster.insist("PUT", "/v1/posts/" + id, body).path("position").asLong();
  }

  /** All are one search's, and so come in the order of their posts. */
  private static List<String> alerts(Cluster cluster, String search, long after, long through)
      throws Exception {
    List<String> alerts = new ArrayList<>();
    for (JsonNode event : events(cluster, after, through)) {
      event.path("alerts").forEach(alert -> alerts.add(describe(event, alert, search)));
    }
    return alerts;
  }

  /** Those of a stream of all alerts, until one has come to a position. */
  static List<JsonNode> events(Cluster cluster, long after, long through) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(cluster.urls.getFirst().resolve("/v1/alerts?after=" + after))
            .build();
    var answer = new AtomicReference<HttpResponse<Stream<String>>>();
    HttpClient client = HttpClient.newHttpClient();
    try {
      await(
          "a stream of alerts",
          () -> {
            answer.set(client.send(request, HttpResponse.BodyHandlers.ofLines()));
            return answer.get().statusCode() != 503;
          });
      assertThat(answer.get().statusCode()).isEqualTo(200);
      Iterator<String> lines =
          answer.get().body().filter(line -> line.startsWith("data: ")).iterator();
      List<JsonNode> events = new ArrayList<>();
      for (long progress = 0; progress < through; ) {
        JsonNode event = ApiJson.parse(lines.next().substring("data: ".length()));
        progress = event.path("position").asLong();
        events.add(event);
      }
      return events;
    } finally {
      client.shutdownNow();
    }
  }

  private static String describe(JsonNode event, JsonNode alert, String search) {
    assertThat(alert.path("id").asText()).isEqualTo(search);
    assertThat(alert.path("owner").asText() + alert.path("data")).isEqualTo("u17{\"row\":5521}");
    assertThat(alert.path("distance_m").asDouble()).isEqualTo(1112.0);
    String from = event.has("previous") ? " from " + event.at("/previous/attributes/price") : "";
    return event.at("/post/id").asText() + " " + alert.path("cause").asText() + from;
  }
}
