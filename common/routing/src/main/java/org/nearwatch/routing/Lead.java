package org.nearwatch.routing;

import java.util.Arrays;

/**
 * How many ticks the routers are past the newest that a matcher knows of, by the time that its
 * message reaches them. Boxes must go so far ahead to be in time for a router's turn. The matcher
 * names a tick, and the router answers with the difference, so no clocks are compared.
 */
final class Lead {
  private static final long SOUND_MILLIS = 500;

  /** A longer lead is an overload, and the boxes then go by the timer soon enough. */
  private static final int MOST_TICKS = 16;

  /** Each tick of doubt costs one more message for each tick. */
  private static final int MOST_DOUBT = 3;

  private final int[] echoes = new int[6];
  private int count;
  private int least;
  private int most;
  private long unsoundedMillis = SOUND_MILLIS;

  void age(long millis) {
    unsoundedMillis += millis;
  }

  /** Whether to measure it again now. */
  boolean takeTurn() {
    boolean isDue = unsoundedMillis >= SOUND_MILLIS;
    unsoundedMillis = isDue ? 0 : unsoundedMillis;
    return isDue;
  }

  void echoed(long ticks) {
    echoes[count++ % echoes.length] = Math.clamp(ticks, 0, MOST_TICKS);
    count = count < 2 * echoes.length ? count : echoes.length;
    int[] sorted = Arrays.copyOf(echoes, Math.min(count, echoes.length));
    Arrays.sort(sorted);
    // One router's pause is passed over.
    most = sorted[Math.max(sorted.length / 2, sorted.length - 2)];
    least = Math.max(sorted[0], most - MOST_DOUBT);
  }

  int least() {
    return least;
  }

  int most() {
    return most;
  }
}
