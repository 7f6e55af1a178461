package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;
import static org.nearwatch.faults.Programs.nearwatch;
import static org.nearwatch.faults.Programs.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.faults.record.ApiJson;

/** The backups of releases that had no store, restored onto store nodes. */
class StoreFoundingIT {
  /** Keywords of the fixture on words, each with a text of it that only later releases find. */
  private static final Map<String, String> SPELLINGS =
      Map.of("1.9 tdi", "1,9 TDI", "at & t", "AT&T", "50 m²", "50m2");

  @ParameterizedTest
  @ValueSource(strings = {"0.2.0", "0.3.0"})
  void noResultChangesAndItsPostsCanLeave(String release) throws Exception {
    Path dir = unpack("backup-" + release);
    Ledger ledger = Ledger.read(dir.resolve(StoredClusterIT.LEDGER));
    assertThat(run(nearwatch(restore(dir)))).contains("--lifetime");
    // As if that had been cut short before its last folder.
    Files.move(dir.resolve("store-2/files"), dir.resolve("store-2/restoring"));
    Files.delete(dir.resolve("store-2/owner-store-2"));
    run(nearwatch(restore(dir)));

    try (var cluster = start(dir)) {
      ledger.assertResults(cluster);
      ledger.assertRetries(cluster);
      ledger.dropPostsOutsideResults();
      ledger.assertStore(cluster);
      var phrases = new Phrases("new");
      ledger.write(cluster, phrases.subscribesToExisting(100));
      ledger.write(
          cluster, ledger.livePosts().stream().map(post -> phrases.trade(post.id())).toList());
      ledger.assertStore(cluster);
    }
  }

  /**
   * The fixture has a batch, {@code writes.ndjson}, that release 0.3.0 was sent, what that then
   * answered for each subscription, and its backup. Later rules split many of its posts otherwise,
   * and one id has two posts, since its retry window was 1,000 positions.
   */
  @Test
  void postsKeepTheirMatchesUnderNewerRulesAndBesideOthersWithTheirId() throws Exception {
    Path dir = unpack("backup-words-0.3.0");
    List<JsonNode> results = results(dir);
    assertThat(run(nearwatch(restore(dir)))).containsPattern("of which [1-9]");
    try (var cluster = start(dir)) {
      List<JsonNode> before = results.stream().map(result -> result.required("matches")).toList();
      assertThat(matches(cluster, results, 0)).containsExactlyElementsOf(before);
      List<String> ids =
          before.stream().flatMap(each -> each.findValuesAsText("id").stream()).distinct().toList();
      assertThat(cluster.insist("GET", "/v1/posts/twice", "").path("text").asText())
          .isEqualTo("second unicycle");
      assertNewSearchesFindOldPosts(cluster, SPELLINGS);
      var ledger = new Ledger();
      ledger.write(cluster, ids.stream().map(new Phrases("gone")::withdrawal).toList());
      assertThat(matches(cluster, results, ledger.position())).allMatch(JsonNode::isEmpty);
      assertOldSearchesFindWhatNewOnesDo(cluster, dir);
    }
  }

  @Test
  void writesThatTheBackupLacksAreLeftOutAndChangeNoOtherResult() throws Exception {
    Path dir = unpack("backup-words-0.3.0");
    Path manifest = dir.resolve("backup/backup.json");
    Files.writeString(
        manifest, Files.readString(manifest).replaceAll("\"bodies-0000000b00000001\"[^,]*,", ""));

    assertThat(run(nearwatch(restore(dir)))).containsPattern("left out [1-9]");

    try (var cluster = start(dir)) {
      List<Integer> statuses =
          Programs.sideBySide(
              results(dir),
              before -> {
                var now =
                    cluster.answer(
                        "GET", "/v1/subscriptions/" + before.required("id").asText(), "");
                if (now.statusCode() == 200) {
                  assertThat(ApiJson.parse(now.body()).required("matches"))
                      .isEqualTo(before.required("matches"));
                }
                return now.statusCode();
              });
      assertThat(statuses).containsOnly(200, 410);
    }
  }

  @Test
  void withoutAStoreOldSearchesGetTodaysSpellingsToo() throws Exception {
    Path dir = unpack("backup-words-0.3.0");
    Files.writeString(
        dir.resolve(StoredClusterIT.DESCRIPTION), Cluster.description(Cluster.PORT, ""));
    run(nearwatch(restore(dir)));
    List<JsonNode> results = results(dir);
    try (var cluster = start(dir)) {
      awaitRespelled(cluster);

      assertThat(matches(cluster, results, 0))
          .containsExactlyElementsOf(results.stream().map(each -> each.get("matches")).toList());
      assertOldSearchesFindWhatNewOnesDo(cluster, dir);
    }
  }

  static void awaitRespelled(Cluster cluster) throws Exception {
    cluster.awaitStatus(
        "today's spellings",
        now -> isFinalized(now) && !now.path("warnings").toString().contains("spellings"));
  }

  static boolean isFinalized(JsonNode status) {
    return status.path("format_level").asInt() == NextRelease.LEVEL - 1;
  }

  /** Release 0.3.0 missed each of these texts. It is posted where its search is pinned. */
  static void assertOldSearchesFindWhatNewOnesDo(Cluster cluster, Path dir) throws Exception {
    List<String> missing = new ArrayList<>(SPELLINGS.keySet());
    for (JsonNode search : results(dir)) {
      String keyword = search.at("/keywords/0").asText();
      if (SPELLINGS.containsKey(keyword)) {
        ObjectNode post =
            search
                .<ObjectNode>deepCopy()
                .retain("lat", "lon")
                .put("id", keyword)
                .put("text", SPELLINGS.get(keyword));
        long position =
            cluster.insist("POST", "/v1/posts", post.toString()).path("position").asLong();
        if (matches(cluster, List.of(search), position)
            .getFirst()
            .findValuesAsText("id")
            .contains(keyword)) {
          missing.remove(keyword);
        }
      }
    }
    assertThat(missing).as("the keywords of old searches that differ from new ones").isEmpty();
  }

  /** The old searches for these keywords passed those posts over, and still must. */
  static void assertNewSearchesFindOldPosts(Cluster cluster, Map<String, String> texts)
      throws Exception {
    for (var each : texts.entrySet()) {
      String search =
          "{\"lat\":52,\"lon\":12,\"k\":20,\"existing\":true,\"keywords\":[\"%s\"]}"
              .formatted(each.getKey());
      JsonNode made = cluster.insist("POST", "/v1/subscriptions", search);
      assertThat(
              matches(cluster, List.of(made), made.path("position").asLong())
                  .getFirst()
                  .findValuesAsText("text"))
          .as(each.getKey())
          .anyMatch(text -> text.endsWith(each.getValue()));
    }
  }

  @Test
  void theOldPostsCanBeGivenAnExpiryThatHasNotPassed() throws Exception {
    Path dir = unpack("backup-words-0.3.0");
    assertThat(BackupIT.refusal(restore(dir, "--lifetime=1"))).contains("would have expired");
    long takenAt =
        ApiJson.parse(Files.readString(dir.resolve("backup/backup.json")))
            .required("taken_at_millis")
            .asLong();
    long expiry;
    String printed;
    int seconds = 4;
    do {
      long lifetime = (System.currentTimeMillis() - takenAt) / 1000 + (seconds *= 2);
      expiry = takenAt + 1000 * lifetime;
      printed =
          nearwatch(restore(dir, "--lifetime=" + lifetime)).start().inputReader().readAllAsString();
    } while (printed.contains("would have expired"));
    assertThat(printed).contains("expire from " + Instant.ofEpochMilli(expiry), "restored ");
    try (var cluster = start(dir)) {
      await(
          "the expiries",
          () -> matches(cluster, results(dir), 0).stream().allMatch(JsonNode::isEmpty));
    }
  }

  @Test
  void aStoreNodeThatWasGivenAnotherLifetimeThanTheLogStops() throws Exception {
    Path dir = unpack("backup-words-0.3.0");
    run(nearwatch(restore(dir, "--lifetime=2000000000")));
    Files.move(dir.resolve("store-2"), dir.resolve("other"));
    run("sh", "-c", "cd \"$0\" && rm -r log-* matcher-* store-*", dir);
    run(nearwatch(restore(dir)));
    run("rm", "-r", dir.resolve("store-2"));
    Files.move(dir.resolve("other"), dir.resolve("store-2"));

    try (var cluster = start(dir)) {
      NodeProcess store = cluster.node("store-2");
      cluster.awaitStatus("an outcome", now -> !store.isAlive() || now.path("healthy").asBoolean());
      assertThat(store.log).content().contains("--lifetime 2000000000, and the log nodes' with 0");
    }
  }

  private static List<JsonNode> results(Path dir) throws IOException {
    return Files.readAllLines(dir.resolve("results.ndjson")).stream().map(ApiJson::parse).toList();
  }

  private static List<JsonNode> matches(Cluster cluster, List<JsonNode> results, long position) {
    return Programs.sideBySide(
        results,
        result -> {
          String path =
              "/v1/subscriptions/" + result.required("id").asText() + "?min_position=" + position;
          return ApiJson.parse(cluster.answer("GET", path, "").body()).required("matches");
        });
  }

  static Path unpack(String fixture) throws Exception {
    Path dir = Programs.freshFolder("founding-" + fixture);
    run("tar", "-xzf", "src/test/fixtures/" + fixture + ".tar.gz", "-C", dir);
    Files.writeString(
        dir.resolve(StoredClusterIT.DESCRIPTION),
        Cluster.withStores(Cluster.description(Cluster.PORT, "")));
    return dir;
  }

  static List<String> restore(Path dir, String... options) {
    String backup = dir.resolve(StoredClusterIT.BACKUP).toString();
    String file = "--cluster=" + dir.resolve(StoredClusterIT.DESCRIPTION);
    return Stream.concat(
            Stream.of("restore", backup, "--dir=" + dir, file, "--host=127.0.0.1"),
            Stream.of(options))
        .toList();
  }

  static Cluster start(Path dir) throws Exception {
    return Cluster.described(dir, dir.resolve(StoredClusterIT.DESCRIPTION), Cluster.PORT);
  }
}
