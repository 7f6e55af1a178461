package org.nearwatch.sim;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Tags;

/** A subscription in the feed, and its result at every position by a plain scan of the posts. */
final class Subscription {
  private record Ranked(double rank, Listing post) {}

  private static final Comparator<Ranked> NEAREST_FIRST =
      Comparator.comparingDouble(Ranked::rank).thenComparingLong(each -> each.post().position);

  final SubscriptionKey key;
  final byte[] record;
  private final List<Listing> posts;
  private final SubscribeFacts facts;
  private final List<String> keywords;
  private final List<List<String>> all = new ArrayList<>();
  private final List<String> none;
  private final int leastPrice;
  private final int mostPrice;
  private final double[] pin;

  /** Every post so far that passes its filters, live or not, nearest first. */
  private final List<Ranked> hits = new ArrayList<>();

  private final List<Long> rebuilds = new ArrayList<>();
  private final List<Long> fills = new ArrayList<>();
  private int scanned;

  private long endedAt = Long.MAX_VALUE;
  private long lostAt = Long.MAX_VALUE;
  private long doubtedAt = Long.MAX_VALUE;

  /** {@code posts} has all earlier posts now, and goes on growing. */
  Subscription(long position, byte[] record, List<Listing> posts) {
    this.record = record;
    this.posts = posts;
    key = Records.key(record, 0, position);
    facts = SubscribeFacts.of(record, 0);
    List<String> fields = Listing.wordsOf(record).lines().map(each -> " " + each + " ").toList();
    int next = facts.keywords();
    keywords = fields.subList(0, next);
    for (int spellings : facts.all()) {
      all.add(fields.subList(next, next + spellings));
      next += spellings;
    }
    none = fields.subList(next, fields.size());
    mostPrice = facts.where().length == 0 ? Traffic.NO_PRICE : Traffic.mostPriceOf(record);
    leastPrice = facts.where().length == 0 ? 0 : Traffic.leastPriceOf(record);
    pin = Listing.vectorOf(record);
    scanned = facts.existing() ? 0 : posts.size();
  }

  /** Whether matches can leave its result, and older posts enter it. */
  boolean hasSpares() {
    return facts.spares() > 0;
  }

  void filled(long position) {
    fills.add(position);
  }

  boolean wasFilledBetween(long after, long through) {
    return fills.stream().anyMatch(fill -> fill > after && fill <= through);
  }

  void rebuilt(long position) {
    rebuilds.add(position);
  }

  /** Where its group was last rebuilt up to a position, or 0. */
  long lastRebuildBy(long position) {
    return rebuilds.stream().filter(at -> at <= position).reduce(0L, Math::max);
  }

  /** Whether a rebuild between two positions has hidden what its result was at the first. */
  boolean wasRebuiltBetween(long from, long through) {
    return rebuilds.stream().anyMatch(at -> at >= from && at <= through);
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
    return liveMatchesAt(position)
        .limit(Records.k(record, 0))
        .mapToLong(post -> post.position)
        .toArray();
  }

  /** Nearest first, however many. */
  Stream<Listing> liveMatchesAt(long position) {
    while (scanned < posts.size() && posts.get(scanned).position <= position) {
      consider(posts.get(scanned++));
    }
    return hits.stream().map(Ranked::post).filter(post -> post.isLiveAt(position));
  }

  private void consider(Listing post) {
    if (matches(post)) {
      Ranked hit = new Ranked(rank(post), post);
      hits.add(-Collections.binarySearch(hits, hit, NEAREST_FIRST) - 1, hit);
    }
  }

  /** By its words, its price and its place alone. */
  boolean matches(Listing post) {
    return (keywords.getFirst().startsWith(" @") || keywords.stream().anyMatch(post::mentions))
        && all.stream().allMatch(spellings -> spellings.stream().anyMatch(post::mentions))
        && none.stream().noneMatch(post::mentions)
        && (mostPrice == Traffic.NO_PRICE || (post.price >= leastPrice && post.price <= mostPrice))
        && rank(post) <= facts.cap();
  }

  private double rank(Listing post) {
    double[] at = post.vector;
    return Sphere.rank(at[0] - pin[0], at[1] - pin[1], at[2] - pin[2]);
  }

  /** Of one that alerts: whether a drop in price does. */
  boolean watchesPrice() {
    return facts.tags().get(Tags.Tag.ALERT).length > 0;
  }

  @Override
  public String toString() {
    return "subscription " + key.position();
  }
}
