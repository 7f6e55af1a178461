package org.nearwatch.delivery.client;

/**
 * Says how many of a stream's watches may be asked for next. The batches double while the reader
 * takes what they bring, so one that takes nothing costs the matchers little.
 *
 * <p>While first results queue at the matchers, a reader must take one before it gets a batch. A
 * crowd that reads nothing then has one place each in that queue, and those that read pass it.
 */
final class Intake {
  /** Most streams are less than twice as wide, and start in one batch. */
  private static final int FIRST_BATCH = 64;

  /** Several links' worth of credit, so that credit and not this paces a wide stream. */
  private static final int LARGEST_BATCH = 8192;

  /** A batch that has no answer by now is waiting for its groups, and must not hold up others. */
  private static final int PATIENCE_MILLIS = 100;

  /** The same for a single watch in a long queue. */
  private static final int QUEUE_PATIENCE_MILLIS = 1000;

  /** About the full results that a thread's credit covers. More wait for a round trip. */
  private static final int LONG_QUEUE = 1024;

  private int batch;
  private int askingAfter;
  private long dueMillis = Long.MIN_VALUE;
  private long nextSingleMillis = Long.MIN_VALUE;
  private boolean reads;

  /**
   * The size of the next batch, or 0 until {@link #dueMillis} or until half the last has come.
   *
   * @param asking how many of its watches wait for an answer
   * @param left how many have not been asked for
   * @param queued how many of the thread's requests the matchers have yet to take up
   */
  int next(int asking, int left, long queued, long nowMillis) {
    if (asking > askingAfter && nowMillis < dueMillis) {
      return 0;
    }
    dueMillis = nowMillis + PATIENCE_MILLIS;
    if (!reads && queued >= LONG_QUEUE) {
      boolean isDue = asking == 0 || nowMillis >= nextSingleMillis;
      nextSingleMillis = isDue ? nowMillis + QUEUE_PATIENCE_MILLIS : nextSingleMillis;
      askingAfter = Integer.MAX_VALUE;
      return isDue ? 1 : 0;
    }
    batch = Math.clamp(2L * batch, FIRST_BATCH, LARGEST_BATCH);
    askingAfter = asking + batch / 2;
    // A small rest is not worth a round trip of its own.
    return left <= batch + FIRST_BATCH ? left : batch;
  }

  /** The reader has taken an answer, and has room for more. */
  void readerKeptUp() {
    reads = true;
  }

  /** Whether it has had only single watches so far. */
  boolean isOnTrial() {
    return !reads && batch == 0;
  }

  long dueMillis() {
    return dueMillis;
  }

  void startOver() {
    batch = 0;
  }
}
