package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.nearwatch;
import static org.nearwatch.faults.Programs.run;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nearwatch.faults.record.ApiJson;

/** Subscriptions fall asleep within seconds, and clients keep reading and waking them. */
class SleepingIT {
  private static final String SUBSCRIPTIONS = "/v1/subscriptions/";
  private static final String ASLEEP = "subscriptions_asleep";
  private static final String WAKES = "wakes_total";
  private static final String LAYOUT =
      "--stores 2 --matchers 2 --routers 1 --gateways 1 --set store_shards=2"
          + " --set checkpoint_millis=2000 --set group_subscriptions=200 --set awake_seconds=2";

  @Test
  void noClientIsToldAnythingWrongThroughCrashesAndARebuild() throws Exception {
    try (var cluster = Cluster.start("sleeping", LAYOUT);
        var load = Load.lettingSleep(cluster)) {
      load.trade();
      awaitSleepersInUse(cluster, load);

      for (String name : List.of("store-1", "matcher-1")) {
        cluster.node(name).kill();
        load.awaitService();
        cluster.node(name).start();
        cluster.awaitHealthy();
      }
      awaitSleepersInUse(cluster, load);

      for (NodeProcess matcher : cluster.withRole("matcher")) {
        matcher.kill();
        matcher.wipe();
      }
      for (NodeProcess matcher : cluster.withRole("matcher")) {
        matcher.start();
      }
      cluster.awaitStatus("a rebuild", _ -> !load.history.rebuilds.isEmpty());
      awaitSleepersInUse(cluster, load);

      load.assertPromisesKept();
    }
  }

  @Test
  void aSleeperIsReadExactlyAndStaysAsleepAlsoAfterARestore() throws Exception {
    Path next = Programs.freshFolder("sleeping-restored");
    String search;
    try (var cluster = Cluster.start("sleeping-read", LAYOUT)) {
      put(cluster, "older", 0);
      search = SUBSCRIPTIONS + subscribe(cluster);
      put(cluster, "near", 1);
      awaitAllAsleep(cluster);
      put(cluster, "far", 3);
      put(cluster, "middle", 2);
      assertThat(matchIds(cluster, search)).containsExactly("near", "middle");
      assertThat(cluster.insist("GET", search + "/explain?post=middle", "").path("rank").asInt())
          .isEqualTo(1);
      cluster.insist("DELETE", "/v1/posts/near", "");
      assertThat(matchIds(cluster, search)).containsExactly("middle", "far");
      assertThat(total(cluster.awaitHealthy(), WAKES)).isZero();

      Path file = cluster.dir.resolve("description.json");
      run(
          nearwatch(
              List.of(
                  "backup", next.resolve(StoredClusterIT.BACKUP).toString(), "--cluster=" + file)));
      run("cp", file, next.resolve(StoredClusterIT.DESCRIPTION));
    }
    run(nearwatch(StoreFoundingIT.restore(next)));
    try (var cluster = StoreFoundingIT.start(next)) {
      awaitAllAsleep(cluster);
      assertThat(matchIds(cluster, search)).containsExactly("middle", "far");
      cluster.insist("DELETE", search, "");
      assertThat(cluster.answer("GET", search, "").statusCode()).isEqualTo(410);
      assertThat(total(cluster.awaitHealthy(), "fills_total")).isZero();
    }
  }

  @Test
  void aResumeAcrossASleepIsSentOnlyWhatIsNew() throws Exception {
    try (var cluster = Cluster.start("sleeping-resume", LAYOUT)) {
      String search = subscribe(cluster);
      put(cluster, "near", 1);
      long known = cluster.insist("GET", SUBSCRIPTIONS + search, "").required("position").asLong();
      awaitAllAsleep(cluster);
      assertThat(resume(cluster, search, known)).isEmpty();

      awaitAllAsleep(cluster);
      put(cluster, "far", 2);
      assertThat(resume(cluster, search, known))
          .singleElement()
          .satisfies(
              delta -> {
                assertThat(delta.required("order")).hasSize(2);
                assertThat(delta.required("added").findValuesAsText("id")).containsExactly("far");
              });
      cluster.awaitStatus("a wake to be counted", now -> total(now, WAKES) > 0);
    }
  }

  /** The deltas before the first progress. */
  private static List<JsonNode> resume(Cluster cluster, String search, long knownAt)
      throws Exception {
    long end = cluster.insist("GET", SUBSCRIPTIONS + search, "").required("position").asLong();
    String watch =
        "{\"subscriptions\":[\"%s\"],\"delta\":true,\"known_at\":%d,\"min_position\":%d}"
            .formatted(search, knownAt, end);
    var request =
        HttpRequest.newBuilder(cluster.urls.getFirst().resolve("/v1/watch"))
            .POST(BodyPublishers.ofString(watch))
            .build();
    try (var client = HttpClient.newHttpClient();
        Stream<String> lines = client.send(request, BodyHandlers.ofLines()).body()) {
      return lines
          .filter(line -> line.startsWith("data:"))
          .map(line -> ApiJson.parse(line.substring("data:".length())))
          .takeWhile(event -> event.has("order") || event.required("position").asLong() < end)
          .filter(event -> event.has("order"))
          .toList();
    }
  }

  private static String subscribe(Cluster cluster) throws Exception {
    String fields = "{\"lat\":0,\"lon\":0,\"k\":2,\"keywords\":[\"lamp\"]}";
    return cluster.insist("POST", "/v1/subscriptions", fields).required("id").asText();
  }

  private static void put(Cluster cluster, String id, int lat) throws Exception {
    cluster.insist("PUT", "/v1/posts/" + id, "{\"lat\":" + lat + ",\"lon\":0,\"text\":\"lamp\"}");
  }

  private static List<String> matchIds(Cluster cluster, String search) throws Exception {
    return cluster.insist("GET", search, "").required("matches").findValuesAsText("id");
  }

  private static void awaitAllAsleep(Cluster cluster) throws Exception {
    cluster.awaitStatus(
        "both copies to sleep", now -> now.path("healthy").asBoolean() && total(now, ASLEEP) == 2);
  }

  /** Until sleepers have been both read and woken, many times more. */
  private static void awaitSleepersInUse(Cluster cluster, Load load) throws Exception {
    JsonNode before = cluster.awaitHealthy();
    load.awaitTrade();
    cluster.awaitStatus(
        "sleepers to be read and woken",
        now ->
            Stream.of(WAKES, "dormant_reads_total")
                .allMatch(figure -> total(now, figure) >= total(before, figure) + 50));
  }

  private static long total(JsonNode status, String figure) {
    return status.path("nodes").findValues(figure).stream().mapToLong(JsonNode::asLong).sum();
  }
}
