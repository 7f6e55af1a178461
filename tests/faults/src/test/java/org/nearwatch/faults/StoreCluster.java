package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Phrases.KEYWORDS;
import static org.nearwatch.faults.Programs.await;
import static org.nearwatch.faults.Programs.run;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * Makes a fixture for {@link StoredClusterIT}. It runs only when it is named; see {@code
 * docs/internals/fault-tests.md}.
 *
 * <p>The start of the feed is trimmed, so the first results can only come from the matchers' files.
 * Then come writes that are in the feed and in no matcher's checkpoint, and last some that only
 * Raft's log vouches for.
 */
class StoreCluster {
  private static final String SETTINGS =
      "\"group_subscriptions\": 100, \"merge_after_millis\": 2000";

  private final Ledger ledger = new Ledger();
  private final Phrases phrases = new Phrases("old");

  @Test
  void store() throws Exception {
    Path dir = Programs.freshFolder("storing");
    Files.writeString(
        dir.resolve(StoredClusterIT.DESCRIPTION),
        Cluster.description(StoredClusterIT.PORT, SETTINGS));
    try (var cluster = StoredClusterIT.open(dir, 0, 1000)) {
      cluster.awaitHealthy();
      splitInEveryWay(cluster);
      merge(cluster);
      mix(cluster);
      long shaped = ledger.position();
      while (cluster.awaitHealthy().findValues("feed_oldest_position").stream()
          .anyMatch(oldest -> oldest.asLong() < shaped)) {
        ledger.write(cluster, phrases.posts(5));
        Thread.sleep(500);
      }
      cluster.insist("POST", "/v1/planner/pause", "");
      StoredClusterIT.awaitCheckpoints(cluster, ledger);
    }
    List<Object> tar = new ArrayList<>(List.of("tar", "-czf", System.getProperty("faults.store")));
    tar.addAll(List.of("-C", dir, StoredClusterIT.LEDGER, StoredClusterIT.DESCRIPTION));
    try (var cluster = StoredClusterIT.open(dir, StoredClusterIT.RETENTION, 3_600_000)) {
      cluster.awaitHealthy();
      long checkpointed = ledger.position();
      mix(cluster);
      ledger.assertResults(cluster);
      assertThat(cluster.awaitHealthy().findValues("durable_position"))
          .isNotEmpty()
          .allMatch(durable -> durable.asLong() < checkpointed + 100);
      crashPastTheLogsCheckpoints(cluster);
      cluster.nodes.forEach(node -> tar.add(node.name));
    }
    for (String matcher : List.of("matcher-1", "matcher-2")) {
      // Nobody reads this file, whose random bytes would be most of the archive.
      Path ballast = dir.resolve(matcher).resolve("files/ballast");
      if (Files.exists(ballast)) {
        Files.write(ballast, new byte[(int) Files.size(ballast)]);
      }
    }
    ledger.save(dir.resolve(StoredClusterIT.LEDGER));
    run(tar.toArray());
  }

  private void splitInEveryWay(Cluster cluster) throws Exception {
    for (int round = 0; round < 10; round++) {
      ledger.write(cluster, phrases.posts(50));
      ledger.write(cluster, phrases.subscribes(60));
      // Area cannot part the first of these, and keywords cannot part the second.
      ledger.write(cluster, phrases.subscribesAt(52.52, 13.405, KEYWORDS, 25));
      ledger.write(cluster, phrases.subscribesAt(35.68, 139.69, List.of("中古 自転車"), 25));
      Thread.sleep(500);
    }
    awaitPlan(cluster, "a cut by keyword", plan -> anyPositive(plan, "keyword_splits"));
    awaitPlan(cluster, "a cut by hash", plan -> anyPositive(plan, "hash_splits"));
    ledger.write(cluster, phrases.subscribesAt(-33.87, 151.21, KEYWORDS, 600));
    awaitPlan(
        cluster,
        "a lane to fill and split",
        plan -> {
          List<JsonNode> lanes =
              plan.findValues("lane").stream().filter(n -> n.asInt() > 0).toList();
          return lanes.stream().distinct().count() < lanes.size();
        });
    ledger.write(cluster, phrases.posts(300));
  }

  /** Thins out the Americas. */
  private void merge(Cluster cluster) throws Exception {
    long before = ledger.position();
    List<Ledger.Entry> leaving =
        ledger.live().stream()
            .filter(entry -> entry.write().path("lon").asDouble() < -30 && entry.position() % 6 > 0)
            .toList();
    ledger.write(cluster, Phrases.unsubscribes(leaving));
    awaitPlan(
        cluster,
        "a merge of groups that have subscriptions",
        plan ->
            plan.path("events")
                .valueStream()
                .filter(event -> event.path("position").asLong() > before)
                .anyMatch(event -> event.path("reason").asText().matches("both .* have [1-9].*")));
  }

  private void mix(Cluster cluster) throws Exception {
    List<JsonNode> writes = new ArrayList<>(phrases.subscribes(40));
    writes.addAll(Phrases.unsubscribes(ledger.live().stream().filter(this::isLeaving).toList()));
    writes.addAll(phrases.posts(200));
    ledger.write(cluster, writes);
  }

  private boolean isLeaving(Ledger.Entry subscribe) {
    return (ledger.position() - subscribe.position()) % 41 == 0;
  }

  /** A log node checkpoints once a second, so the last batch and the kill must be quick. */
  private void crashPastTheLogsCheckpoints(Cluster cluster) throws Exception {
    List<FileTime> before = logCheckpoints(cluster);
    ledger.write(cluster, phrases.posts(1));
    await(
        "the log's checkpoints",
        () -> logCheckpoints(cluster).stream().noneMatch(before::contains));
    List<FileTime> last = logCheckpoints(cluster);
    mix(cluster);
    cluster.strikeAll();
    for (NodeProcess node : cluster.nodes) {
      node.kill();
    }
    assertThat(logCheckpoints(cluster)).as("the last checkpoints; store it again").isEqualTo(last);
  }

  private static List<FileTime> logCheckpoints(Cluster cluster) throws Exception {
    List<FileTime> times = new ArrayList<>();
    for (NodeProcess log : cluster.withRole("log")) {
      times.add(Files.getLastModifiedTime(log.files("feed.checkpoint").getFirst()));
    }
    return times;
  }

  private static boolean anyPositive(JsonNode plan, String field) {
    return plan.findValues(field).stream().anyMatch(count -> count.asInt() > 0);
  }

  private static void awaitPlan(Cluster cluster, String what, Predicate<JsonNode> condition)
      throws Exception {
    await(what, () -> condition.test(cluster.insist("GET", "/v1/plan", "")));
  }
}
