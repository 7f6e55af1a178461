package org.nearwatch.routing;

import java.util.function.BooleanSupplier;
import org.nearwatch.core.io.Loop;
import org.nearwatch.engine.SummarySink;

/**
 * Rations the time that a matcher spends on boxes. A busy word's box costs its whole list however
 * often it is asked for, and a box that is too wide costs only some probes.
 *
 * <p>The boxes owed for subscribes come all at once, so a route whose last ones were dear rests
 * longer. Boxes that have only shrunk share an allowance, which also keeps any one step short.
 */
final class NarrowingBudget {
  /** Each of the two kinds takes about one part in this many of the loop's time, at most. */
  private static final long SHARE = 25;

  private static final long LONGEST_REST_NANOS = 2_000_000_000;
  private static final long MOST_SAVED_NANOS = 4_000_000;

  private final Loop loop;
  private long allowanceNanos;
  private long paidAtNanos;

  NarrowingBudget(Loop loop) {
    this.loop = loop;
  }

  boolean hasRested(ClientRoute route, int routes) {
    long rest = Math.min(route.owedNanos * routes * SHARE, LONGEST_REST_NANOS);
    return loop.nowNanos() - route.narrowedAtNanos >= rest;
  }

  /** Drains a route's narrowings, leaving equal parts of the allowance to the others now due. */
  void drain(ClientRoute route, int others, SummarySink sink) {
    long start = loop.nowNanos();
    allowanceNanos = Math.min(allowanceNanos + (start - paidAtNanos) / SHARE, MOST_SAVED_NANOS);
    paidAtNanos = start;
    Turn turn = new Turn(allowanceNanos / (others + 1));
    route.engine.drainNarrowings(sink, turn);
    long spent = turn.spentNanos();
    allowanceNanos -= spent;
    route.owedNanos = loop.nowNanos() - start - spent;
    route.narrowedAtNanos = start;
  }

  /** A stretch of time that begins when it is first asked about. */
  private final class Turn implements BooleanSupplier {
    private final long nanos;
    private boolean begun;
    private long beganAtNanos;

    Turn(long nanos) {
      this.nanos = nanos;
    }

    @Override
    public boolean getAsBoolean() {
      if (!begun) {
        begun = true;
        beganAtNanos = loop.nowNanos();
      }
      return spentNanos() <= nanos;
    }

    long spentNanos() {
      return begun ? loop.nowNanos() - beganAtNanos : 0;
    }
  }
}
