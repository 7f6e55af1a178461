package org.nearwatch.delivery.client;

import it.unimi.dsi.fastutil.longs.Long2IntAVLTreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The watches of one stream that wait for a copy's answer. One that is asked again was exact up to
 * some position, and holds back only {@code progress} past that.
 */
final class Unanswered {
  /** For a copy that is in step to get a request and answer it, even on a busy machine. */
  private static final int PATIENCE_MILLIS = 200;

  /** The other results stand still meanwhile, and must keep within the 2 s. */
  private static final int LONGEST_PATIENCE_MILLIS = 1300;

  /** How many are exact through each position, or null if there are none. */
  private @Nullable Long2IntAVLTreeMap counts;

  private int count;
  private long awaitedThrough;
  private long awaitedUntilMillis;

  int count() {
    return count;
  }

  /** Counts one more or one fewer. {@code exactThrough} is 0 for one that was never answered. */
  void add(long exactThrough, int change) {
    Long2IntAVLTreeMap all = counts == null ? new Long2IntAVLTreeMap() : counts;
    if (all.addTo(exactThrough, change) + change == 0) {
      all.remove(exactThrough);
    }
    count += change;
    counts = count == 0 ? null : all;
  }

  /** The position through which they are all exact. */
  long exactThrough() {
    return counts == null ? Long.MAX_VALUE : counts.firstLongKey();
  }

  /**
   * Until when to expect the answers of those that are furthest behind, from the first call on.
   * Waits that overlap would put progress off for ever, so it is as patient as that is overdue.
   */
  long awaitUntilMillis(long nowMillis, long overdueMillis) {
    if (awaitedThrough != exactThrough()) {
      awaitedThrough = exactThrough();
      awaitedUntilMillis =
          nowMillis + Math.clamp(overdueMillis, PATIENCE_MILLIS, LONGEST_PATIENCE_MILLIS);
    }
    return awaitedUntilMillis;
  }
}
