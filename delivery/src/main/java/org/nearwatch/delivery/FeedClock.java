package org.nearwatch.delivery;

import java.util.Arrays;

/** Where the end of the feed stood at each of a gateway's last reviews. */
final class FeedClock {
  /** About a minute. Anything older is given that age. */
  private static final int REVIEWS = 512;

  private final long[] ends = new long[REVIEWS];
  private final long[] millis = new long[REVIEWS];
  private int newest;

  FeedClock(long nowMillis) {
    Arrays.fill(millis, nowMillis);
  }

  void note(long end, long nowMillis) {
    long highest = Math.max(end, end());
    newest = (newest + 1) % REVIEWS;
    ends[newest] = highest;
    millis[newest] = nowMillis;
  }

  long end() {
    return ends[newest];
  }

  long nowMillis() {
    return millis[newest];
  }

  /** How long ago the feed was first seen past a position, or 0 if it has not been. */
  long ageMillis(long position) {
    int past = 0;
    for (int stride = 1; stride > 0; ) {
      if (past + stride < REVIEWS && ends[slot(past + stride)] > position) {
        past += stride;
        stride *= 2;
      } else {
        stride /= 2;
      }
    }
    return nowMillis() - millis[slot(past)];
  }

  private int slot(int reviewsAgo) {
    return Math.floorMod(newest - reviewsAgo, REVIEWS);
  }
}
