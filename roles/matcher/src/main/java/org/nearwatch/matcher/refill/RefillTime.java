package org.nearwatch.matcher.refill;

/**
 * How long a refill may take just now with nothing stuck, judged by this matcher's own. The log and
 * the store are the same for all, so another matcher's take as long.
 */
final class RefillTime {
  /** A widen, a question and a fill, and one to spare. */
  private static final int STEPS = 4;

  private static final double MEMORY_MILLIS = 5000;

  private double slowestMillis;
  private long notedAtMillis;

  /** A record has come back in the feed, or the store has answered. */
  void onStep(long beganMillis, long nowMillis) {
    slowestMillis = Math.max(slowest(nowMillis), (double) (nowMillis - beganMillis));
    notedAtMillis = nowMillis;
  }

  long millis(long nowMillis) {
    return (long) (STEPS * slowest(nowMillis));
  }

  private double slowest(long nowMillis) {
    return slowestMillis == 0
        ? 0
        : slowestMillis * StrictMath.exp((double) (notedAtMillis - nowMillis) / MEMORY_MILLIS);
  }
}
