package org.nearwatch.delivery;

/**
 * Tells when a copy's watchers are a crowd, and cuts the feed into <em>rounds</em> of about half a
 * second. A watch in a crowd gets one result a round.
 *
 * <p>A round ends on a multiple of a power of two in tick numbers. Copies that choose different
 * powers still end together on the larger, and there a gateway knows all their results.
 */
final class Pace {
  private static final int WINDOW_MILLIS = 500;
  private static final int LONGEST_ROUND_MILLIS = 700;
  private static final int HIGHEST_LEVEL = 6;

  /** Changes a second that make a crowd for a gateway that is busy, and for one that is not. */
  private static final int CROWD_WHEN_BUSY = 500;

  private static final int CROWD_WHEN_IDLE = 10_000;

  private long windowStartMillis;
  private long ticks;
  private long changes;
  private long changesBefore;
  private int level = 4;

  Pace(long nowMillis) {
    windowStartMillis = nowMillis;
  }

  /** Counts a step, and says whether it ends a round. */
  boolean step(long fromTick, long toTick, int changed, long nowMillis) {
    long elapsed = nowMillis - windowStartMillis;
    if (elapsed >= WINDOW_MILLIS) {
      long ticksInRound = Math.max(1, ticks * LONGEST_ROUND_MILLIS / elapsed);
      level = Math.min(HIGHEST_LEVEL, Long.SIZE - 1 - Long.numberOfLeadingZeros(ticksInRound));
      changesBefore = changes * WINDOW_MILLIS / elapsed;
      windowStartMillis = nowMillis;
      ticks = 0;
      changes = 0;
    }
    ticks += fromTick == 0 ? 1 : toTick - fromTick;
    changes += changed;
    return fromTick >> level != toTick >> level;
  }

  boolean isCrowd(boolean gatewayIsBusy) {
    long perSecond = Math.max(changes, changesBefore) * (1000 / WINDOW_MILLIS);
    return perSecond > (gatewayIsBusy ? CROWD_WHEN_BUSY : CROWD_WHEN_IDLE);
  }
}
