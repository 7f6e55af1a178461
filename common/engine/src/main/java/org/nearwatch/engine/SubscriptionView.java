package org.nearwatch.engine;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Edition;
import org.nearwatch.core.record.SubscriptionKey;

/** One subscription during a visit. The view is reused, so copy out what you need. */
public final class SubscriptionView {
  private final Subscriptions subscriptions;
  private byte[] page = {};
  private int at;

  SubscriptionView(Subscriptions subscriptions) {
    this.subscriptions = subscriptions;
  }

  SubscriptionView moveTo(int record) {
    page = subscriptions.arena.page(record);
    at = Arena.at(record);
    return this;
  }

  public long position() {
    return Subscriptions.position(page, at);
  }

  public SubscriptionKey key() {
    return subscriptions.key(page, at);
  }

  /** Of its present pin. */
  public int latE7() {
    return Subscriptions.latE7(page, at);
  }

  public int lonE7() {
    return Subscriptions.lonE7(page, at);
  }

  /** Null unless it has been revised. */
  public @Nullable Edition edition() {
    long version = version();
    return version == position() ? null : new Edition(version, latE7(), lonE7());
  }

  /** Whether it {@link #hasSpares} or has been revised. */
  public boolean isDated() {
    return subscriptions.isDated(page, at);
  }

  /** The position of its last revision, or else its own. */
  public long version() {
    return subscriptions.version(page, at);
  }

  /** Whether it has no list until a wake. It is then short. */
  public boolean isAsleep() {
    return Subscriptions.isAsleep(page, at);
  }

  /** Of one with spares: the position of the last keep or wake that named it, or 0. */
  public long usedAt() {
    return Spares.usedAt(page, at);
  }

  /** A revision or a sleep may have hidden when the posts before this position entered. */
  public long undatedBefore() {
    return subscriptions.undatedBefore(page, at);
  }

  public int k() {
    return Subscriptions.k(page, at);
  }

  /** Escaped as for JSON, without quotes; empty if it has none. */
  public byte[] owner() {
    return Subscriptions.owner(page, at);
  }

  /** Whether live posts from before it count too. */
  public boolean takesExisting() {
    return Subscriptions.has(page, at, Subscriptions.EXISTING);
  }

  /** Whether its posts can leave, so that their positions do not say when it changed. */
  public boolean hasSpares() {
    return Subscriptions.has(page, at, Subscriptions.SPARED);
  }

  /** The size of its list: k, and its spares. */
  public int places() {
    return Subscriptions.places(page, at);
  }

  /** How many posts the result has, from 0 to k. */
  public int filled() {
    return Subscriptions.shown(page, at);
  }

  /** Writes the posts' positions, nearest first, and returns how many. */
  public int result(long[] out) {
    return Subscriptions.copyResult(page, at, out);
  }

  /** A copy of the result, with all that is known of it. */
  public DatedResult result() {
    return new DatedResult(
        IntStream.range(0, filled()).mapToObj(this::match).toList(), lostAt(), isShort());
  }

  /** The match that has so many nearer ones, which are fewer than {@link #filled}. */
  public RankedMatch match(int nearer) {
    return RankedMatch.of(page, at, nearer, Subscriptions.stamp(page, at, nearer));
  }

  long post(int nearer) {
    return Subscriptions.post(page, at, nearer);
  }

  /** That match's {@link RankedMatch#entered}. */
  public long entered(int nearer) {
    return Subscriptions.stamp(page, at, nearer) & ~Spares.WAITED;
  }

  /** That match's {@link RankedMatch#shard}. */
  public int shard(int nearer) {
    return Subscriptions.shard(page, at, nearer);
  }

  /** Whether the result waits for a fill. It then lacks matches, and must not be shown. */
  public boolean isShort() {
    return Subscriptions.has(page, at, Subscriptions.SHORT);
  }

  /**
   * The end of the last tick in which a match was removed or it ceased to be short, or 0. It may be
   * later than the truth, but never earlier. While it is short, this is since when.
   */
  public long lostAt() {
    return subscriptions.lostAt(page, at);
  }

  /**
   * A result that is not short has been as it is from here on, so it has changed since a position
   * only if this is later.
   */
  public long exactFrom() {
    long from = Math.max(position(), lostAt());
    for (int i = filled() - 1; i >= 0; i--) {
      from = Math.max(from, entered(i));
    }
    return from;
  }

  /** The rank of its reach, past which it takes no post. It may be infinite. */
  public double bound() {
    return ResultSlots.rank(Subscriptions.reachKey(page, at));
  }

  /** The number of distinct terms among its keywords. */
  public int termCount() {
    return Subscriptions.termCount(page, at);
  }

  public int term(int index) {
    return Subscriptions.term(page, at, index);
  }

  public boolean isWatched() {
    return Subscriptions.has(page, at, Subscriptions.WATCHED);
  }
}
