package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;

/** A subscription in the feed, and its result at every position by a plain scan of the posts. */
final class Subscription {
  /** A post, with its words as text: a keyword is in it if {@code " keyword "} is. */
  record Listing(long position, double[] vector, String words) {
    static Listing of(long position, byte[] record) {
      return new Listing(
          position, vectorOf(record), " " + wordsOf(record).replace("\n", " \n ") + " ");
    }
  }

  private record Ranked(double rank, long position) {}

  final SubscriptionKey key;
  final byte[] record;
  private final List<Listing> posts;
  private final List<String> keywords;
  private final double[] pin;
  private final List<Ranked> nearest = new ArrayList<>();
  private final TreeMap<Long, long[]> results = new TreeMap<>();
  private int scanned;
  private long endedAt = Long.MAX_VALUE;
  private long lostAt = Long.MAX_VALUE;
  private long doubtedAt = Long.MAX_VALUE;

  /** {@code posts} has all earlier posts now, and goes on growing. */
  Subscription(long position, byte[] record, List<Listing> posts) {
    this.record = record;
    this.posts = posts;
    key = Records.key(record, 0, position);
    keywords = wordsOf(record).lines().map(keyword -> " " + keyword + " ").toList();
    pin = vectorOf(record);
    scanned = posts.size();
    results.put(position, new long[0]);
  }

  void end(long position) {
    endedAt = Math.min(endedAt, position);
  }

  void lose(long position) {
    lostAt = Math.min(lostAt, position);
    doubt(position);
  }

  void doubt(long position) {
    doubtedAt = Math.min(doubtedAt, position);
  }

  /** From here on a gateway may call it lost once it has ended. */
  long doubtedAt() {
    return doubtedAt;
  }

  /** Where it was given up, or the greatest long. A copy may have its result as of there. */
  long lostAt() {
    return lostAt;
  }

  boolean names(List<Long> bodies, long position) {
    return bodies.contains(key.position())
        || Arrays.stream(resultAt(position)).anyMatch(bodies::contains);
  }

  boolean hasEndedBy(long position) {
    return endedAt <= position;
  }

  /** The positions of the result's posts, nearest first, as of a position from its own on. */
  long[] resultAt(long position) {
    while (scanned < posts.size() && posts.get(scanned).position() <= position) {
      consider(posts.get(scanned++));
    }
    return results.floorEntry(position).getValue();
  }

  private void consider(Listing post) {
    if (keywords.stream().noneMatch(post.words()::contains)) {
      return;
    }
    double[] at = post.vector();
    double rank = Sphere.rank(at[0] - pin[0], at[1] - pin[1], at[2] - pin[2]);
    nearest.add(new Ranked(rank, post.position()));
    nearest.sort(Comparator.comparingDouble(Ranked::rank).thenComparingLong(Ranked::position));
    if (nearest.size() <= Records.k(record, 0)
        || nearest.removeLast().position() != post.position()) {
      results.put(post.position(), nearest.stream().mapToLong(Ranked::position).toArray());
    }
  }

  private static double[] vectorOf(byte[] record) {
    double[] vector = new double[3];
    Sphere.unitVector(Records.latE7(record, 0), Records.lonE7(record, 0), vector, 0);
    return vector;
  }

  private static String wordsOf(byte[] record) {
    int from = Records.wordsFrom(record, 0);
    return new String(record, from, Records.wordsTo(record, 0) - from, UTF_8);
  }

  @Override
  public String toString() {
    return "subscription " + key.position();
  }
}
