package org.nearwatch.faults;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Invents lines of a batch whose keywords overlap in every way that phrases can. */
final class Phrases {
  /** Several phrases share a first or a last word, which is also a keyword by itself. */
  static final List<String> KEYWORDS =
      List.of(
          "bike",
          "red",
          "red bike",
          "red car",
          "red bike rack",
          "bike rack",
          "bike red",
          "old red bike",
          "coffee",
          "coffee table",
          "Coffee cup",
          "table",
          "Café table",
          "cafe",
          "bye bye",
          "new york new york",
          "C++",
          "C++ book",
          "велосипед",
          "Красный велосипед",
          "красный стол",
          "自転車",
          "中古 自転車",
          "中古 テーブル",
          "دراجة حمراء",
          "मेरी साइकिल");

  private static final List<String> WORDS =
      KEYWORDS.stream().flatMap(keyword -> Stream.of(keyword.split(" "))).toList();

  private final String prefix;
  private final Random random;
  private int count;

  /** Ids and keys begin with the prefix. */
  Phrases(String prefix) {
    this.prefix = prefix;
    random = new Random(prefix.hashCode());
  }

  /** Posts with whole keywords, stray words of them, and repeats of both. */
  List<JsonNode> posts(int posts) {
    return Stream.generate(this::post).limit(posts).toList();
  }

  List<JsonNode> subscribes(int subscribes) {
    return Stream.generate(() -> subscribe(anywhere(), KEYWORDS)).limit(subscribes).toList();
  }

  List<JsonNode> subscribesToExisting(int subscribes) {
    return Stream.generate(() -> subscribe(anywhere().put("existing", true), KEYWORDS))
        .limit(subscribes)
        .toList();
  }

  /** Trades in so few ids that most find a live post, whoever put it. */
  List<JsonNode> trades(int trades) {
    return Stream.generate(() -> trade("listing-" + random.nextInt(400))).limit(trades).toList();
  }

  /** Withdraws or puts a post. Some expire within seconds, and some in a far future. */
  JsonNode trade(String id) {
    ObjectNode put =
        ((ObjectNode) post()).put("op", "put").put("id", id).put("key", prefix + count++);
    return switch (random.nextInt(8)) {
      case 0, 1 -> withdrawal(id);
      case 2 -> put.put("expires_at", Instant.now().plusMillis(random.nextInt(3000)).toString());
      case 3 -> put.put("expires_at", Ledger.FAR_FUTURE);
      default -> put;
    };
  }

  JsonNode withdrawal(String id) {
    return object().put("op", "withdraw").put("id", id).put("key", prefix + count++);
  }

  List<JsonNode> subscribesAt(double lat, double lon, List<String> keywords, int subscribes) {
    return Stream.generate(() -> subscribe(at(lat, lon), keywords)).limit(subscribes).toList();
  }

  /** For each subscribe, a post at its very pin that has its first keyword. */
  List<JsonNode> postsFor(List<Ledger.Entry> subscribes) {
    return subscribes.stream()
        .map(Ledger.Entry::write)
        .<JsonNode>map(
            write ->
                post(at(write.path("lat").asDouble(), write.path("lon").asDouble()))
                    .put("text", write.path("keywords").get(0).asText()))
        .toList();
  }

  static List<JsonNode> unsubscribes(List<Ledger.Entry> subscribes) {
    return subscribes.stream()
        .<JsonNode>map(entry -> object().put("op", "unsubscribe").put("id", entry.id()))
        .toList();
  }

  private JsonNode subscribe(ObjectNode place, List<String> keywords) {
    Stream.generate(() -> any(keywords))
        .limit(random.nextBoolean() ? 1 : 1 + random.nextInt(5))
        .distinct()
        .forEach(place.putArray("keywords")::add);
    int k = random.nextInt(10) == 0 ? 20 : 1 + random.nextInt(5);
    return place.put("op", "subscribe").put("key", prefix + count++).put("k", k);
  }

  private JsonNode post() {
    ObjectNode post = post(anywhere());
    post.put("text", (text() + " ").repeat(random.nextInt(8) == 0 ? 12 : 1).strip());
    Stream.generate(this::text).limit(random.nextInt(3)).forEach(post.putArray("keywords")::add);
    post.putArray("data").add(count);
    return post;
  }

  private ObjectNode post(ObjectNode place) {
    return place.put("op", "post").put("id", prefix + count++);
  }

  private String text() {
    return Stream.generate(() -> any(random.nextBoolean() ? KEYWORDS : WORDS))
        .limit(1 + random.nextInt(3))
        .collect(joining(" "));
  }

  private String any(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private ObjectNode anywhere() {
    return at(random.nextInt(-600_000, 600_000) / 1e4, random.nextInt(-1_799_999, 1_800_000) / 1e4);
  }

  private static ObjectNode at(double lat, double lon) {
    return object().put("lat", lat).put("lon", lon);
  }

  private static ObjectNode object() {
    return JsonNodeFactory.instance.objectNode();
  }
}
