package org.nearwatch.faults;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.nearwatch.faults.record.ApiJson;

/**
 * Every write that a cluster has acknowledged, in order, and the checks that follow from them. It
 * finds a keyword by searching text whose words are parted by spaces, so it takes any script.
 */
final class Ledger {
  /** A line of a batch, what it was answered, and its text and keywords, folded, between spaces. */
  record Entry(JsonNode write, String id, long position, List<String> phrases) {
    boolean mentionsAny(List<String> keywords) {
      return phrases.stream().anyMatch(phrase -> keywords.stream().anyMatch(phrase::contains));
    }

    boolean expiresSoon() {
      return !write.path("expires_at").asText(FAR_FUTURE).equals(FAR_FUTURE);
    }

    boolean is(String op) {
      return write.path("op").asText().equals(op);
    }
  }

  /** The most that the API takes in one batch. A ledger may be longer. */
  private static final int BATCH_LINES = 10_000;

  /** Any other expiry is so near that the checks wait for it. */
  static final String FAR_FUTURE = "2999-01-01T00:00:00Z";

  private final List<Entry> entries = new ArrayList<>();

  /** The positions of the posts that left when the cluster got its store. */
  private final Set<Long> dropped = new HashSet<>();

  static Ledger read(Path file) throws IOException {
    var ledger = new Ledger();
    Files.readAllLines(file).stream()
        .map(ApiJson::parse)
        .forEach(line -> ledger.entries.add(entry(line.required("write"), line)));
    return ledger;
  }

  void save(Path file) throws IOException {
    Files.write(
        file,
        entries.stream()
            .map(
                e ->
                    "{\"id\": \"%s\", \"position\": %d, \"write\": %s}"
                        .formatted(e.id, e.position, e.write))
            .toList());
  }

  /** The writes that a backup with this end holds. */
  Ledger through(long end) {
    var kept = new Ledger();
    entries.stream().filter(entry -> entry.position <= end).forEach(kept.entries::add);
    return kept;
  }

  long position() {
    return entries.getLast().position;
  }

  List<Entry> write(Cluster cluster, List<JsonNode> writes) throws Exception {
    List<JsonNode> answers = batch(cluster, writes);
    int from = entries.size();
    for (int i = 0; i < writes.size(); i++) {
      Entry entry = entry(writes.get(i), answers.get(i));
      assertThat(entry.position).isGreaterThan(entries.isEmpty() ? 0 : position());
      entries.add(entry);
    }
    return List.copyOf(entries.subList(from, entries.size()));
  }

  List<Entry> live() {
    Set<String> ended = all("unsubscribe").stream().map(Entry::id).collect(toSet());
    return all("subscribe").stream().filter(entry -> !ended.contains(entry.id)).toList();
  }

  /** Those that stay, oldest first. */
  List<Entry> livePosts() {
    Set<String> edited = new HashSet<>();
    List<Entry> posts = new ArrayList<>();
    for (Entry entry : entries.reversed()) {
      if ((entry.is("post") || entry.is("put"))
          && !edited.contains(entry.id)
          && !entry.expiresSoon()
          && !dropped.contains(entry.position)) {
        posts.add(entry);
      }
      if (entry.is("put") || entry.is("withdraw")) {
        edited.add(entry.id);
      }
    }
    return posts.reversed();
  }

  void dropPostsOutsideResults() {
    Set<Long> held = results().values().stream().flatMap(List::stream).collect(toSet());
    livePosts().stream()
        .map(Entry::position)
        .filter(at -> !held.contains(at))
        .forEach(dropped::add);
  }

  /**
   * Waits for the near expiries. Then it reads every post, the list of subscriptions, and the
   * results.
   */
  void assertStore(Cluster cluster) throws Exception {
    Set<Long> live = livePosts().stream().map(Entry::position).collect(toSet());
    Map<String, Entry> last = new HashMap<>();
    entries.stream()
        .filter(e -> !e.is("subscribe") && !e.is("unsubscribe"))
        .forEach(e -> last.put(e.id, e));
    var _ =
        Programs.sideBySide(
            last.values(), entry -> assertPost(cluster, entry, live.contains(entry.position)));
    assertThat(listed(cluster)).isEqualTo(live().stream().map(Entry::id).toList());
    assertResults(
        cluster, cluster.insist("DELETE", "/v1/posts/nothing", "").path("position").asLong());
  }

  private static Entry assertPost(Cluster cluster, Entry entry, boolean live) throws Exception {
    String path = "/v1/posts/" + entry.id;
    if (entry.expiresSoon()) {
      Programs.await(
          "the expiry of " + entry, () -> cluster.answer("GET", path, "").statusCode() == 404);
    }
    var answer = cluster.answer("GET", path, "");
    assertThat(answer.statusCode()).as("%s", entry).isEqualTo(live ? 200 : 404);
    if (live) {
      assertThat(ApiJson.parse(answer.body()).path("position").asLong()).isEqualTo(entry.position);
      assertShows(ApiJson.parse(answer.body()), entry, "op", "key");
    }
    return entry;
  }

  private static List<String> listed(Cluster cluster) throws Exception {
    List<String> ids = new ArrayList<>();
    for (String query = ""; query != null; ) {
      JsonNode page = cluster.insist("GET", "/v1/subscriptions" + query, "");
      ids.addAll(page.findValuesAsText("id"));
      query = page.has("cursor") ? "?cursor=" + page.path("cursor").asText() : null;
    }
    return ids;
  }

  /** Reads every id that was ever issued. */
  void assertResults(Cluster cluster) throws Exception {
    assertResults(cluster, position());
  }

  private void assertResults(Cluster cluster, long leastPosition) throws Exception {
    String query = "?min_position=" + leastPosition;
    List<Entry> posts = livePosts();
    for (Entry subscribe : live()) {
      var answer = cluster.answer("GET", "/v1/subscriptions/" + subscribe.id + query, "");
      assertThat(answer.statusCode()).as("%s: %s", subscribe, answer.body()).isEqualTo(200);
      JsonNode result = ApiJson.parse(answer.body());
      assertThat(result.path("since").asLong()).isEqualTo(subscribe.position);
      assertShows(result, subscribe, "op", "key");
      List<Entry> nearest = nearest(subscribe, posts);
      assertThat(result.path("matches").valueStream().map(m -> m.path("position").asLong()))
          .as("the result of %s", subscribe)
          .isEqualTo(nearest.stream().map(Entry::position).toList());
      for (int i = 0; i < nearest.size(); i++) {
        assertShows(result.path("matches").get(i), nearest.get(i), "op", "key");
      }
    }
    for (Entry ended : all("unsubscribe")) {
      var answer = cluster.answer("GET", "/v1/subscriptions/" + ended.id + query, "");
      assertThat(answer.statusCode()).as("%s", ended).isEqualTo(410);
    }
  }

  /** The positions of the posts in each live subscription's result, by its id. */
  Map<String, List<Long>> results() {
    List<Entry> posts = livePosts();
    return live().stream()
        .collect(
            toMap(Entry::id, each -> nearest(each, posts).stream().map(Entry::position).toList()));
  }

  /** Sends every post and subscribe again. */
  void assertRetries(Cluster cluster) throws Exception {
    List<Entry> keyed = entries.stream().filter(entry -> !entry.is("unsubscribe")).toList();
    List<JsonNode> answers = batch(cluster, keyed.stream().map(Entry::write).toList());
    for (int i = 0; i < keyed.size(); i++) {
      assertThat(entry(keyed.get(i).write, answers.get(i))).isEqualTo(keyed.get(i));
      assertThat(answers.get(i).path("duplicate").asBoolean()).isTrue();
    }
  }

  void assertFeed(Cluster cluster, long after) throws Exception {
    List<Entry> rest = entries.stream().filter(entry -> entry.position > after).toList();
    assertThat(rest).isNotEmpty();
    for (int at = 0; at < rest.size(); ) {
      long last = at == 0 ? after : rest.get(at - 1).position;
      var page = cluster.answer("GET", "/v1/feed?after=" + last, "");
      assertThat(page.statusCode()).as(page.body()).isEqualTo(200);
      assertThat(page.body()).as("the feed after %d", last).isNotEmpty();
      for (JsonNode line : page.body().lines().map(ApiJson::parse).toList()) {
        assertThat(line.path("position").asLong()).isEqualTo(rest.get(at).position);
        assertShows(line, rest.get(at++));
      }
    }
  }

  private List<Entry> all(String op) {
    return entries.stream().filter(entry -> entry.is(op)).toList();
  }

  private static List<Entry> nearest(Entry subscribe, List<Entry> posts) {
    long after = subscribe.write.path("existing").asBoolean() ? 0 : subscribe.position;
    return posts.stream()
        .filter(post -> post.position > after && post.mentionsAny(subscribe.phrases))
        .sorted(comparingDouble(post -> haversine(subscribe.write, post.write)))
        .limit(subscribe.write.path("k").asInt())
        .toList();
  }

  private static double haversine(JsonNode a, JsonNode b) {
    return haversine(
        a.path("lat").asDouble(),
        a.path("lon").asDouble(),
        b.path("lat").asDouble(),
        b.path("lon").asDouble());
  }

  static double haversine(double fromLat, double fromLon, double toLat, double toLon) {
    double latA = Math.toRadians(fromLat);
    double latB = Math.toRadians(toLat);
    double across = Math.toRadians(fromLon - toLon);
    return Math.pow(Math.sin((latA - latB) / 2), 2)
        + Math.cos(latA) * Math.cos(latB) * Math.pow(Math.sin(across / 2), 2);
  }

  private static void assertShows(JsonNode shown, Entry entry, String... hidden) {
    assertThat(shown.path("id").asText()).isEqualTo(entry.id);
    ObjectNode fields = entry.write.<ObjectNode>deepCopy().without(List.of(hidden));
    for (var field : fields.properties()) {
      JsonNode value = shown.path(field.getKey());
      assertThat(
              value.isNumber()
                  ? value.asDouble() == field.getValue().asDouble()
                  : value.equals(field.getValue()))
          .as("%s of %s in %s", field.getKey(), entry, shown)
          .isTrue();
    }
  }

  private static List<JsonNode> batch(Cluster cluster, List<JsonNode> writes) throws Exception {
    List<JsonNode> answers = new ArrayList<>();
    for (List<JsonNode> some :
        writes.stream().gather(Gatherers.windowFixed(BATCH_LINES)).toList()) {
      // A batch of edits takes a trip to the log for each id that it repeats, and may run out of
      // time.
      boolean edits =
          some.stream().anyMatch(write -> write.path("op").asText().matches("put|withdraw"));
      for (List<JsonNode> rest = some; !rest.isEmpty(); ) {
        String lines = rest.stream().map(JsonNode::toString).collect(joining("\n"));
        String body = cluster.answer("POST", "/v1/batch", lines).body();
        assertThat(body).hasLineCount(rest.size());
        List<String> settled =
            body.lines().takeWhile(line -> !(edits && line.contains("\"status\":503"))).toList();
        assertThat(settled).as(body).isNotEmpty().noneMatch(line -> line.contains("\"error\""));
        settled.stream().map(ApiJson::parse).forEach(answers::add);
        rest = rest.subList(settled.size(), rest.size());
      }
    }
    return answers;
  }

  private static Entry entry(JsonNode write, JsonNode answer) {
    List<String> phrases =
        Stream.concat(Stream.ofNullable(write.get("text")), write.path("keywords").valueStream())
            .map(text -> " " + text.asText().toLowerCase(Locale.ROOT).replace('é', 'e') + " ")
            .toList();
    return new Entry(
        write, answer.required("id").asText(), answer.required("position").asLong(), phrases);
  }
}
