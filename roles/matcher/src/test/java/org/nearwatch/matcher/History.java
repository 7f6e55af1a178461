package org.nearwatch.matcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;

/** Writes random posts and subscriptions, and knows every result by brute force. */
final class History {
  /** Places lie within this of latitude and longitude 0. */
  static final int SPAN_E7 = 10_000_000;

  private static final List<String> WORDS = List.of("bike", "lamp", "sofa", "desk");

  private record Listing(long position, int latE7, int lonE7, String word, byte[] record) {}

  /** Each of its words, and the position after which posts with it count. */
  private record Wish(Map<String, Long> words, int k) {}

  private final Supplier<FeedWriter> writer;
  private final RandomGenerator random;
  private final TreeMap<Long, Listing> posts = new TreeMap<>();
  private final Map<SubscriptionKey, Wish> wishes = new HashMap<>();
  private final List<SubscriptionKey> standing = new ArrayList<>();
  private final List<SubscriptionKey> passing = new ArrayList<>();
  private final List<SubscriptionKey> hoarded = new ArrayList<>();
  private Predicate<SubscriptionKey> lost = _ -> false;
  private int pending;

  History(Supplier<FeedWriter> writer, RandomGenerator random) {
    this.writer = writer;
    this.random = random;
  }

  void post() {
    post(coordinate(), coordinate(), word());
  }

  void post(String word) {
    post(coordinate(), coordinate(), word);
  }

  private void post(int lat, int lon, String word) {
    byte[] body = new byte[100];
    random.nextBytes(body);
    byte[] record = Records.post(lat, lon, word.getBytes(UTF_8), body);
    append(
        record, at -> posts.put(at.position(), new Listing(at.position(), lat, lon, word, record)));
  }

  /** Posts of which a router passes on only some words, or all since the body needs them. */
  void postWordy() {
    for (String word : WORDS) {
      for (byte flags : new byte[] {0, Records.BODY_USES_WORDS}) {
        byte[] words = ("a red " + word).getBytes(UTF_8);
        append(Records.post(0, 0, words, new byte[] {flags, 1, 2}), _ -> {});
      }
    }
  }

  /** Posts that enter no result. */
  void postUnwanted(int count) {
    for (int i = 0; i < count; i++) {
      append(Records.post(0, 0, "unwanted".getBytes(UTF_8), new byte[8]), _ -> {});
    }
  }

  /** A standing subscription is never ended. */
  void subscribe(boolean stands) {
    subscribe(stands ? standing : passing, 8);
  }

  /** Adds a subscription with a long body, which stays until {@link #release}. */
  void hoard(int bytes) {
    subscribe(hoarded, bytes);
  }

  /** Ends the oldest of those, until only so many are left. */
  void release(int left) {
    while (hoarded.size() > left) {
      append(Records.unsubscribe(hoarded.removeFirst()), _ -> {});
    }
  }

  private void subscribe(List<SubscriptionKey> into, int bodyBytes) {
    String word = word();
    Wish wish = new Wish(new HashMap<>(Map.of(word, 0L)), 1 + random.nextInt(5));
    byte[] keyword = word.getBytes(UTF_8);
    append(
        Records.subscribe(coordinate(), coordinate(), wish.k(), keyword, new byte[bodyBytes]),
        at -> {
          wishes.put(at.key(), wish);
          into.add(at.key());
        });
  }

  /** Adds a subscription, and ends the oldest that does not stand. */
  void churn() {
    subscribe(false);
    if (passing.size() > 20) {
      append(Records.unsubscribe(passing.removeFirst()), _ -> {});
    }
  }

  void respell(SubscriptionKey key, String spelling) {
    append(
        Records.respell(key, spelling.getBytes(UTF_8)),
        at -> wishes.get(key).words().putIfAbsent(spelling, at.position()));
  }

  /** Ends a standing subscription after all. */
  void end(SubscriptionKey key) {
    standing.remove(key);
    append(Records.unsubscribe(key), _ -> {});
  }

  void lose(Predicate<SubscriptionKey> givenUp) {
    lost = lost.or(givenUp);
  }

  /** The log has lost the post at this position. */
  void forget(long position) {
    posts.remove(position);
  }

  /** What it returns makes it forget all later writes and losses. */
  Runnable wayBack() {
    var thenPosts = new TreeMap<>(posts);
    var lists = List.of(standing, passing, hoarded);
    var thenLists = lists.stream().map(List::copyOf).toList();
    var thenLost = lost;
    return () -> {
      posts.clear();
      posts.putAll(thenPosts);
      for (int i = 0; i < lists.size(); i++) {
        lists.get(i).clear();
        lists.get(i).addAll(thenLists.get(i));
      }
      lost = thenLost;
    };
  }

  boolean isLost(SubscriptionKey key) {
    return lost.test(key);
  }

  List<SubscriptionKey> lost() {
    return standing.stream().filter(lost).toList();
  }

  boolean isQuiet() {
    return pending == 0;
  }

  long position() {
    return writer.get().position();
  }

  List<SubscriptionKey> standing() {
    return List.copyOf(standing);
  }

  List<SubscriptionKey> subscriptions() {
    List<SubscriptionKey> all = new ArrayList<>(standing);
    all.addAll(passing);
    all.addAll(hoarded);
    return all;
  }

  /** Call it only while no write is pending. */
  void assertExact(SubscriptionKey key, long position, List<SharedPost> matches) {
    Wish wish = wishes.get(key);
    List<Listing> nearest =
        posts.subMap(key.position(), false, position, true).values().stream()
            .filter(
                post -> post.position() > wish.words().getOrDefault(post.word(), Long.MAX_VALUE))
            .sorted(
                Comparator.comparingDouble(
                    post -> Sphere.rank(key.latE7(), key.lonE7(), post.latE7(), post.lonE7())))
            .limit(wish.k())
            .toList();
    assertThat(matches.stream().map(SharedPost::position).toList())
        .as("the result of %s at %d", key, position)
        .isEqualTo(nearest.stream().map(Listing::position).toList());
    for (int i = 0; i < nearest.size(); i++) {
      assertThat(matches.get(i).record()).isEqualTo(nearest.get(i).record());
    }
  }

  private void append(byte[] record, Consumer<Outcome> stored) {
    pending++;
    writer
        .get()
        .append(
            List.of(new Write(record, null)),
            outcomes -> {
              assertThat(outcomes.getFirst().isInFeed()).as("a write is stored").isTrue();
              pending--;
              stored.accept(outcomes.getFirst());
            });
  }

  private int coordinate() {
    return random.nextInt(-SPAN_E7, SPAN_E7);
  }

  private String word() {
    return WORDS.get(random.nextInt(WORDS.size()));
  }
}
