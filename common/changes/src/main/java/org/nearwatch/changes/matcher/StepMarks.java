package org.nearwatch.changes.matcher;

import org.nearwatch.core.record.Tick;

/**
 * Finds a recent position at which all copies are likely to have stopped. A step of several ticks
 * ends on the roundest tick number within reach, so the rounder the likelier.
 */
final class StepMarks {
  /** Every copy stops at the ticks of the highest level. */
  private static final int LEVELS = Integer.numberOfTrailingZeros(Tick.LONGEST_STRIDE) + 1;

  /** Covers 16 ticks of the default length, and the longest stride of ticks half as long. */
  private static final long RECENT_MILLIS = 400;

  /** For each number of trailing zeros, the last step that ended on such a tick. */
  private final long[] positions = new long[LEVELS];

  private final long[] atMillis = new long[LEVELS];

  void stepped(long tick, long position, long nowMillis) {
    int level = Math.min(LEVELS - 1, Long.numberOfTrailingZeros(tick));
    positions[level] = position;
    atMillis[level] = nowMillis;
  }

  /** The roundest recent one, or else the position at which the copy rests. */
  long best(long resting, long nowMillis) {
    for (int level = LEVELS - 1; level >= 0; level--) {
      if (positions[level] > 0 && nowMillis - atMillis[level] < RECENT_MILLIS) {
        return positions[level];
      }
    }
    return resting;
  }
}
