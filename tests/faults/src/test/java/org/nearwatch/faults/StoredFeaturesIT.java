package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.nearwatch;
import static org.nearwatch.faults.Programs.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.faults.record.ApiJson;

/**
 * The clusters and backups that {@link StoreFeatures} made. This build must answer as their release
 * did, and give the old searches the same posts from then on.
 */
class StoredFeaturesIT {
  static final String ANSWERS = "answers.ndjson";
  static final String NEXT_POSTS = "next-posts.ndjson";
  static final String NEXT_ANSWERS = "next-answers.ndjson";

  private static final String SOURCES = "/v1/sources/";
  private static final String POSTS = "/v1/posts/";

  /** Searches whose words later rules spell otherwise, and so match other posts. */
  private static final Pattern RESPELLED = Pattern.compile("levi|men's\"");

  /** These tell when a read was made. */
  private static final List<String> OF_THE_MOMENT =
      List.of("position", "age_ms", "earliest_ms", "latest_ms");

  @ParameterizedTest
  @ValueSource(strings = {"store-0.5.0", "plain-0.5.0"})
  void itsFoldersAnswerAsBeforeAndAlsoOnceFinalized(String fixture) throws Exception {
    Path dir = unpack(fixture);
    try (var cluster = StoredClusterIT.open(dir, StoredClusterIT.RETENTION, 1000)) {
      cluster.awaitHealthy();
      assertAnswers(cluster, read(dir, ANSWERS));
      cluster.insist("POST", "/v1/cluster/finalize", "");
      // With a store, a search that is respelled gains the old posts too.
      assertAnswers(
          cluster,
          read(dir, ANSWERS).filter(old -> fixture.startsWith("plain") || !isRespelled(old)));
      assertNextMatches(cluster, dir);
      if (fixture.startsWith("plain")) {
        StoreFoundingIT.awaitRespelled(cluster);
        assertOldSearchesDoWithoutApostrophes(cluster, dir);
      }
      assertThat(cluster.awaitHealthy().findValues("copies_fetched_total"))
          .isNotEmpty()
          .allMatch(count -> count.asInt() == 0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"store-0.5.0", "plain-0.5.0"})
  void itsBackupAnswersAsBefore(String fixture) throws Exception {
    Path stored = unpack(fixture);
    Path dir = Programs.freshFolder("restored-features-" + fixture);
    Files.move(stored.resolve(StoredClusterIT.BACKUP), dir.resolve(StoredClusterIT.BACKUP));
    String plain = Cluster.description(Cluster.PORT, "");
    Files.writeString(
        dir.resolve(StoredClusterIT.DESCRIPTION),
        fixture.startsWith("store") ? Cluster.withStores(plain) : plain);
    run(nearwatch(StoreFoundingIT.restore(dir)));
    try (var cluster = StoreFoundingIT.start(dir)) {
      cluster.awaitHealthy();
      // A restore counts as a claim of every source.
      assertAnswers(
          cluster,
          read(stored, ANSWERS).filter(old -> !path(old).startsWith(SOURCES) && !isRespelled(old)));
      assertNextMatches(cluster, stored);
    }
  }

  static Path unpack(String fixture) throws Exception {
    Path dir = Programs.freshFolder("stored-features-" + fixture + "-" + Cluster.PORT);
    run("tar", "-xzf", "src/test/fixtures/features-" + fixture + ".tar.gz", "-C", dir);
    return dir;
  }

  static List<JsonNode> send(Cluster cluster, List<String> lines) throws Exception {
    String body = cluster.answer("POST", "/v1/batch", String.join("\n", lines)).body();
    assertThat(body).hasLineCount(lines.size()).doesNotContain("\"error\"");
    return body.lines().map(ApiJson::parse).toList();
  }

  static Stream<JsonNode> read(Path dir, String file) throws IOException {
    return Files.readAllLines(dir.resolve(file)).stream().map(ApiJson::parse);
  }

  private static boolean isRespelled(JsonNode old) {
    ObjectNode search = old.required("body").deepCopy();
    return RESPELLED.matcher(search.retain("keywords", "all", "none").toString()).find();
  }

  /** The searches of 0.5.0 with an apostrophe in a keyword, in `all` and in `none`. */
  static void assertOldSearchesDoWithoutApostrophes(Cluster cluster, Path stored) throws Exception {
    String post = "{\"op\":\"post\",\"id\":\"%s\",\"lat\":52,\"lon\":12,\"text\":\"%s\"}";
    send(
        cluster,
        List.of(post.formatted("levis", "Levis mens jeans"), post.formatted("lee", "Lee jeans")));
    Set<String> found = new TreeSet<>();
    for (JsonNode old : read(stored, ANSWERS).filter(StoredFeaturesIT::isRespelled).toList()) {
      ObjectNode now = cluster.insist("GET", path(old), "").deepCopy();
      List<String> ids =
          now.findValuesAsText("id").stream().filter(id -> id.matches("levis|lee")).toList();
      found.add(now.path("keywords") + " " + now.path("all") + " " + now.path("none") + " " + ids);
    }
    assertThat(found)
        .as("what old searches find")
        .containsExactlyInAnyOrder(
            "[\"levi's\"]   [levis]",
            "[\"levis\"]   [levis]",
            "[\"jeans\"] [\"men's\"]  [levis]",
            "[\"jeans\"]  [\"levi's\"] [lee]");
  }

  private static String path(JsonNode old) {
    return old.required("path").asText();
  }

  private static void assertAnswers(Cluster cluster, Stream<JsonNode> answers) {
    assertThat(Programs.sideBySide(answers.toList(), old -> assertAnswer(cluster, old)))
        .isNotEmpty();
  }

  private static JsonNode assertAnswer(Cluster cluster, JsonNode old) throws Exception {
    var now = cluster.answer("GET", path(old), "");
    assertThat(now.statusCode()).as(path(old)).isEqualTo(old.required("status").asInt());
    if (now.statusCode() == 200) {
      ObjectNode body = old.required("body").deepCopy();
      body.remove(path(old).startsWith(POSTS) ? List.of() : OF_THE_MOMENT);
      assertHas(ApiJson.parse(now.body()), body, path(old));
    }
    return old;
  }

  /** A later release may add fields. */
  private static void assertHas(JsonNode now, JsonNode old, String where) {
    if (old.isObject()) {
      old.forEachEntry((name, value) -> assertHas(now.path(name), value, where + " " + name));
    } else if (old.isArray()) {
      assertThat(now.size()).as("%s: %s for %s", where, now, old).isEqualTo(old.size());
      for (int i = 0; i < old.size(); i++) {
        assertHas(now.path(i), old.get(i), where + " " + i);
      }
    } else {
      assertThat(now.toString()).as(where).isEqualTo(old.toString());
    }
  }

  private static void assertNextMatches(Cluster cluster, Path stored) throws Exception {
    send(cluster, Files.readAllLines(stored.resolve(NEXT_POSTS)));
    List<JsonNode> results =
        read(stored, NEXT_ANSWERS)
            .filter(old -> old.required("body").has("matches") && !isRespelled(old))
            .toList();
    assertThat(
            Programs.sideBySide(
                results, old -> matchIds(old, cluster.insist("GET", path(old), ""))))
        .containsExactlyElementsOf(
            results.stream().map(old -> matchIds(old, old.required("body"))).toList());
  }

  private static String matchIds(JsonNode old, JsonNode result) {
    return old.at("/body/keywords") + " " + result.required("matches").findValuesAsText("id");
  }
}
