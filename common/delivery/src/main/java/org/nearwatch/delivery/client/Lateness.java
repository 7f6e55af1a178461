package org.nearwatch.delivery.client;

import java.util.Arrays;

/**
 * How late a copy has been at its worst, over the last second's reviews. A busy copy moves in long
 * steps, and just after one it seems far better than it is.
 */
final class Lateness {
  private static final int REVIEWS = 10;

  /** A calm source has no reviews, and what was seen before such a gap says nothing. */
  private static final int STALE_MILLIS = 1000;

  private final int[] ages = new int[REVIEWS];
  private int newest;
  private long notedMillis;

  void note(long position, FeedClock clock) {
    forgetIfStale(clock);
    newest = (newest + 1) % REVIEWS;
    ages[newest] = Math.clamp(clock.ageMillis(position), 0, Integer.MAX_VALUE);
    notedMillis = clock.nowMillis();
  }

  /** The greatest age that was noted, or that of its present position. */
  long worstMillis(long position, FeedClock clock) {
    forgetIfStale(clock);
    long worst = clock.ageMillis(position);
    for (int age : ages) {
      worst = Math.max(worst, age);
    }
    return worst;
  }

  private void forgetIfStale(FeedClock clock) {
    if (clock.nowMillis() - notedMillis > STALE_MILLIS) {
      Arrays.fill(ages, 0);
    }
  }
}
