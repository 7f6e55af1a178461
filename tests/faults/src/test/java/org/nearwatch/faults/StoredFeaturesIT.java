package org.nearwatch.faults;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.nearwatch;
import static org.nearwatch.faults.Programs.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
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

  /** The words of the posts that later rules give other words. */
  private static final Pattern REWORDED = Pattern.compile("men's|6s");

  private static final UnaryOperator<JsonNode> ALL = UnaryOperator.identity();

  /** These tell when a read was made. */
  private static final List<String> OF_THE_MOMENT =
      List.of("position", "age_ms", "earliest_ms", "latest_ms");

  @ParameterizedTest
  @ValueSource(strings = {"store-0.5.0", "plain-0.5.0"})
  void itsFoldersAnswerAsBeforeAndAlsoOnceFinalized(String fixture) throws Exception {
    Path dir = unpack(fixture);
    try (var cluster = StoredClusterIT.open(dir, StoredClusterIT.RETENTION, 1000)) {
      cluster.awaitHealthy();
      assertAnswers(cluster, read(dir, ANSWERS), ALL);
      cluster.insist("POST", "/v1/cluster/finalize", "");
      StoreFoundingIT.awaitRespelled(cluster);
      boolean isPlain = fixture.startsWith("plain");
      UnaryOperator<JsonNode> kept = isPlain ? ALL : StoredFeaturesIT::withoutRewordedPositions;
      assertAnswers(cluster, isPlain ? read(dir, ANSWERS) : withLevisFound(dir), kept);
      assertNextMatches(cluster, dir, kept);
      assertOldSearchesDoWithoutApostrophes(cluster, dir);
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
          cluster, read(stored, ANSWERS).filter(old -> !path(old).startsWith(SOURCES)), ALL);
      assertNextMatches(cluster, stored, ALL);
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

  static boolean isRespelled(JsonNode old) {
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

  static String path(JsonNode old) {
    return old.required("path").asText();
  }

  static void assertAnswers(
      Cluster cluster, Stream<JsonNode> answers, UnaryOperator<JsonNode> kept) {
    assertThat(Programs.sideBySide(answers.toList(), old -> assertAnswer(cluster, old, kept)))
        .isNotEmpty();
  }

  private static JsonNode assertAnswer(Cluster cluster, JsonNode old, UnaryOperator<JsonNode> kept)
      throws Exception {
    var now = cluster.answer("GET", path(old), "");
    assertThat(now.statusCode()).as(path(old)).isEqualTo(old.required("status").asInt());
    if (now.statusCode() == 200) {
      ObjectNode body = old.required("body").deepCopy();
      body.remove(path(old).startsWith(POSTS) ? List.of() : OF_THE_MOMENT);
      assertHas(kept.apply(ApiJson.parse(now.body())), kept.apply(body), path(old));
    }
    return old;
  }

  /** With a store, a search for "levis" gains the old posts that its owner's for "men's" has. */
  private static Stream<JsonNode> withLevisFound(Path dir) throws IOException {
    Map<JsonNode, JsonNode> jeans =
        read(dir, ANSWERS)
            .filter(old -> old.at("/body/all/0").asText().equals("men's"))
            .collect(toMap(old -> old.at("/body/owner"), old -> old.at("/body/matches")));
    List<JsonNode> answers = read(dir, ANSWERS).toList();
    for (JsonNode old : answers) {
      if (old.at("/body/keywords/0").asText().equals("levis")) {
        old.withObjectProperty("body").set("matches", jeans.get(old.at("/body/owner")));
      }
    }
    return answers.stream();
  }

  /** A post that is reworded gets a new position, and so another rank among those at its place. */
  private static JsonNode withoutRewordedPositions(JsonNode answer) {
    ObjectNode kept = answer.deepCopy();
    List<JsonNode> reworded =
        kept.findParents("text").stream()
            .filter(
                post -> REWORDED.matcher(post.path("text") + " " + post.path("keywords")).find())
            .toList();
    reworded.forEach(post -> ((ObjectNode) post).remove("position"));
    if (!reworded.isEmpty() && kept.has("matches")) {
      Comparator<JsonNode> order =
          Comparator.comparingDouble((JsonNode match) -> match.path("distance_m").asDouble())
              .thenComparingLong(match -> match.path("position").asLong())
              .thenComparing(match -> match.path("id").asText());
      List<JsonNode> matches = kept.path("matches").valueStream().sorted(order).toList();
      kept.putArray("matches").addAll(matches);
    }
    return kept;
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

  private static void assertNextMatches(Cluster cluster, Path stored, UnaryOperator<JsonNode> kept)
      throws Exception {
    send(cluster, Files.readAllLines(stored.resolve(NEXT_POSTS)));
    List<JsonNode> results =
        read(stored, NEXT_ANSWERS)
            .filter(old -> old.required("body").has("matches") && !isRespelled(old))
            .toList();
    assertThat(
            Programs.sideBySide(
                results, old -> matchIds(old, kept.apply(cluster.insist("GET", path(old), "")))))
        .containsExactlyElementsOf(
            results.stream().map(old -> matchIds(old, kept.apply(old.required("body")))).toList());
  }

  private static String matchIds(JsonNode old, JsonNode result) {
    return old.at("/body/keywords") + " " + result.required("matches").findValuesAsText("id");
  }
}
