package org.nearwatch.routing;

import org.nearwatch.core.io.Loop;
import org.nearwatch.engine.Engine;

/**
 * Keeps boxes from holding up a matcher's steps. Each box that an engine offers pays for itself in
 * the end, but a busy word's costs its whole list, and many fall due together.
 */
final class NarrowingBudget {
  /** Boxes take about one part in this many of the loop's time, at most. */
  private static final long SHARE = 12;

  /** The longest that one step waits for them. */
  private static final long MOST_SAVED_NANOS = 4_000_000;

  private final Loop loop;
  final BoxPrice price;
  private long allowanceNanos;
  private long paidAtNanos;

  NarrowingBudget(Loop loop) {
    this.loop = loop;
    price = new BoxPrice(1, loop.nowMillis());
  }

  /** Drains an engine's narrowings, leaving equal parts of the allowance to the others now due. */
  void drain(Engine engine, int others, Boxes boxes) {
    long start = loop.nowNanos();
    allowanceNanos = Math.min(allowanceNanos + (start - paidAtNanos) / SHARE, MOST_SAVED_NANOS);
    paidAtNanos = start;
    long end = start + allowanceNanos / (others + 1);
    engine.drainNarrowings(price.asking(boxes), () -> loop.nowNanos() <= end);
    price.count(boxes.size(), loop.nowMillis());
    allowanceNanos -= loop.nowNanos() - start;
  }
}
