package org.nearwatch.delivery;

/**
 * Tells which of a copy's watches are in a crowd, and cuts the feed into <em>rounds</em> of about
 * half a second for a gateway under the most {@link Pressure}, and half as long for each degree
 * less. A watch in a crowd gets one result a round.
 *
 * <p>Watches packed at one place are a crowd as soon as their gateway is busy, which is to say
 * under any pressure. The others are judged by their own rate of change, so those who merely share
 * a group with a crowd stay prompt.
 *
 * <p>A round ends on a multiple of a power of two in tick numbers. Copies that choose different
 * powers still end together on the larger, and there a gateway knows all their results.
 */
final class Pace {
  private static final int WINDOW_MILLIS = 500;
  private static final int LONGEST_ROUND_MILLIS = 700;
  private static final int HIGHEST_LEVEL = 6;

  /**
   * Changes a second that make a crowd for a gateway under the most pressure, and for any other.
   */
  private static final int CROWD_WHEN_BUSY = 2000;

  private static final int CROWD_WHEN_IDLE = 10_000;

  /** Changes in this window and the last. */
  private static final class Rate {
    long current;
    long before;

    void roll(long elapsedMillis) {
      before = current * WINDOW_MILLIS / elapsedMillis;
      current = 0;
    }

    long perSecond() {
      return Math.max(current, before) * (1000 / WINDOW_MILLIS);
    }
  }

  private final Rate packed = new Rate();
  private final Rate scattered = new Rate();
  private long windowStartMillis;
  private long ticks;
  private int level = 4;

  Pace(long nowMillis) {
    windowStartMillis = nowMillis;
  }

  static boolean isOneRound(long tick, long laterTick, int level) {
    return tick >> level == laterTick >> level;
  }

  /** A round for a gateway has two to the power of this many ticks. */
  int level(int pressure) {
    return Math.max(0, level - Pressure.MOST + pressure);
  }

  void step(long fromTick, long toTick, long nowMillis) {
    long elapsed = nowMillis - windowStartMillis;
    if (elapsed >= WINDOW_MILLIS) {
      long ticksInRound = Math.max(1, ticks * LONGEST_ROUND_MILLIS / elapsed);
      level = Math.min(HIGHEST_LEVEL, Long.SIZE - 1 - Long.numberOfLeadingZeros(ticksInRound));
      packed.roll(elapsed);
      scattered.roll(elapsed);
      windowStartMillis = nowMillis;
      ticks = 0;
    }
    ticks += fromTick == 0 ? 1 : toTick - fromTick;
  }

  void countChange(Request watch) {
    (watch.packed ? packed : scattered).current++;
  }

  boolean isInCrowd(Request watch) {
    int pressure = watch.gateway.pressure();
    return watch.packed
        ? pressure > 0 || packed.perSecond() + scattered.perSecond() > CROWD_WHEN_IDLE
        : scattered.perSecond() > (pressure == Pressure.MOST ? CROWD_WHEN_BUSY : CROWD_WHEN_IDLE);
  }
}
