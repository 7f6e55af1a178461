package org.nearwatch.delivery.client;

/**
 * How long a stream's news waits for more, so that they share one write to the socket.
 *
 * <p>A write costs ten times what a result in it does, and as much again in the network's stack. So
 * the time is in proportion to what the writes take of the thread, over what the thread has to
 * spare. It is nothing while streams are few, and it grows as the machine fills, which makes the
 * writes fewer until they fit. See journal/gateway-linger.md and journal/delivery-surge-wait.md.
 */
final class Linger {
  /** One write with TLS and the turn that makes it, as measured in journal/gateway-floor.md. */
  private static final double WRITE_MILLIS = 0.02;

  /** The time when the writes take as much of the thread as it has to spare. */
  private static final int EVEN_MILLIS = 150;

  /**
   * As long as news waits only to save work: two ticks then share a write. More takes a full
   * thread.
   */
  private static final int THRIFTY_MILLIS = 30;

  /** Leaves most of the 2 s that a result may be behind to the other stages. */
  static final int MOST_MILLIS = 300;

  /** Keeps the time short for a few streams on a thread that other work has filled. */
  private static final double LEAST_SPARE = 0.02;

  /** Each review counts for this much, so a surge is met in a few and one pause changes little. */
  private static final double WEIGHT = 0.25;

  private long writesBefore;
  private double lastBusy;
  private double writing;
  private double busy;
  private long reviewedMillis;
  private int millis;

  Linger(long nowMillis) {
    reviewedMillis = nowMillis;
  }

  int millis() {
    return millis;
  }

  /** Whether a stream that had no news for so long is likely to have more within the linger. */
  boolean paysAfter(long quietMillis) {
    return quietMillis < 2L * millis;
  }

  void loopWasBusy(double share) {
    lastBusy = share;
  }

  void review(long allWrites, long nowMillis) {
    long writes = allWrites - writesBefore;
    writing += WEIGHT * (writes * WRITE_MILLIS / Math.max(1, nowMillis - reviewedMillis) - writing);
    busy += WEIGHT * (lastBusy - busy);
    writesBefore = allWrites;
    reviewedMillis = nowMillis;
    double wanted = EVEN_MILLIS * writing / Math.max(LEAST_SPARE, 1 - busy);
    millis = (int) Math.min(wanted, Math.clamp(wanted * busy * busy, THRIFTY_MILLIS, MOST_MILLIS));
  }
}
