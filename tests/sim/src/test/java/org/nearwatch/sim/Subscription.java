package org.nearwatch.sim;

import static org.nearwatch.sim.Promise.RESULTS_ARE_EXACT;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.record.Widen;

/** A subscription in the feed, and its result at every position by a plain scan of the posts. */
final class Subscription {
  final SubscriptionKey key;
  final byte[] record;
  final Naps naps = new Naps();
  private final List<Listing> posts;
  private final SubscribeFacts facts;
  private final int olderPosts;
  private final NavigableMap<Long, Search> versions = new TreeMap<>();
  private final List<Long> rebuilds = new ArrayList<>();
  private final List<Long> fills = new ArrayList<>();

  private long endedAt = Long.MAX_VALUE;
  private long lostAt = Long.MAX_VALUE;
  private long doubtedAt = Long.MAX_VALUE;

  /** {@code posts} has all earlier posts now, and goes on growing. */
  Subscription(long position, byte[] record, List<Listing> posts) {
    this.record = record;
    this.posts = posts;
    key = Records.key(record, 0, position);
    facts = SubscribeFacts.of(record, 0);
    olderPosts = posts.size();
    versions.put(position, new Search(record, posts, olderPosts));
  }

  /** Whether matches can leave its result, and older posts enter it. */
  boolean hasSpares() {
    return facts.spares() > 0 || versions.size() > 1;
  }

  void filled(long position) {
    fills.add(position);
  }

  boolean wasFilledBetween(long after, long through) {
    return fills.stream().anyMatch(fill -> fill > after && fill <= through);
  }

  void rebuilt(long position) {
    naps.rebuilt(position);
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
        .limit(versions.get(versionAt(position)).k)
        .mapToLong(post -> post.position)
        .toArray();
  }

  /** Nearest first, however many. */
  Stream<Listing> liveMatchesAt(long position) {
    return versions.get(versionAt(position)).liveMatchesAt(position);
  }

  void revise(long position, byte[] revision) {
    RESULTS_ARE_EXACT.require(
        !hasEndedBy(position), () -> this + " has ended, and is revised at " + position);
    byte[] search = Revision.searchOf(revision);
    naps.revised(position, Records.k(search, 0) > 0);
    versions.put(position, new Search(search, posts, olderPosts));
  }

  /**
   * Whether a widen has the pin and the words that it has now, and is not of an earlier version.
   */
  boolean isWidenedBy(Widen.Entry widen, long position) {
    byte[] search = searchAt(position).record;
    return widen.latE7() == Records.latE7(search, 0)
        && widen.lonE7() == Records.lonE7(search, 0)
        && Listing.wordsOf(search)
            .lines()
            .allMatch(word -> IntList.of(widen.terms()).contains(Terms.of(word)));
  }

  Search searchAt(long position) {
    return versions.get(versionAt(position));
  }

  /** The one that holds at a position, and all later ones so far. */
  Collection<Search> searchesFrom(long position) {
    return versions.tailMap(versionAt(position), true).values();
  }

  /** The position of its last revision up to a position, or else its own. */
  long versionAt(long position) {
    return versions.floorKey(Math.max(position, key.position()));
  }

  @Override
  public String toString() {
    return "subscription " + key.position();
  }
}
