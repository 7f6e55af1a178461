package org.nearwatch.faults;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.nearwatch.faults.record.ApiJson;

/** What a resting cluster sends, up to the first progress, to clients that name a position. */
final class Resumes {
  private Resumes() {}

  static void assertNothingIsSent(Cluster cluster, Ledger ledger, long position) throws Exception {
    assertThat(watch(cluster, ledger, position)).as("known at %d", position).isEmpty();
    assertThat(changes(cluster, position)).as("changes after %d", position).isEmpty();
  }

  static void assertAllIsSent(Cluster cluster, Ledger ledger, long lost) throws Exception {
    Map<String, List<Long>> results = new HashMap<>(ledger.results());
    assertThat(watch(cluster, ledger, lost)).as("known at %d", lost).isEqualTo(results);
    results.values().removeIf(List::isEmpty);
    assertThat(changes(cluster, lost)).as("changes after %d", lost).isNotEmpty().isEqualTo(results);
  }

  private static Map<String, List<Long>> watch(Cluster cluster, Ledger ledger, long knownAt)
      throws Exception {
    String ids = ledger.live().stream().map(Ledger.Entry::id).collect(joining("\", \""));
    String body =
        "{\"subscriptions\": [\"%s\"], \"delta\": true, \"known_at\": %d, \"min_position\": %d}"
            .formatted(ids, knownAt, Math.max(knownAt, ledger.position()));
    return added(cluster, "POST", "/v1/watch", body);
  }

  private static Map<String, List<Long>> changes(Cluster cluster, long after) throws Exception {
    return added(cluster, "GET", "/v1/changes?after=" + after, "");
  }

  /** The positions of the posts that came with their bodies, by subscription. */
  private static Map<String, List<Long>> added(
      Cluster cluster, String method, String path, String body) throws Exception {
    var answer = cluster.gateways.open(method, path, body);
    try (Stream<String> lines = answer.body()) {
      assertThat(answer.statusCode()).as(path).isEqualTo(200);
      return lines
          .takeWhile(line -> !line.matches("event: ?progress"))
          .filter(line -> line.startsWith("data:"))
          .map(line -> ApiJson.parse(line.substring("data:".length())))
          .collect(toMap(event -> event.required("id").asText(), Resumes::positions));
    }
  }

  private static List<Long> positions(JsonNode event) {
    return event.required("added").valueStream().map(m -> m.path("position").asLong()).toList();
  }
}
