package org.nearwatch.delivery;

import java.util.function.IntSupplier;
import org.nearwatch.core.io.Loop;

/**
 * Works through a queue in short slices, with the loop's links served in between. A slice lasts 2
 * ms, or half as long as it had to wait for its turn, so a busy loop cannot starve the queue.
 */
public final class Slicer {
  /** A tenth of a tick, which is all that a slice adds to the wait of a link. */
  private static final long SHORTEST_NANOS = 2_000_000;

  /** Half a heartbeat, so that a long slice never makes the node seem silent. */
  private static final long LONGEST_NANOS = 50_000_000;

  /** Ends a slice where time stands still, as in a simulation. */
  private static final int MOST_WORK = 16_384;

  private final Loop loop;
  private final IntSupplier unit;
  private final Runnable afterSlice;
  private boolean scheduled;
  private long wokenNanos;

  /** {@code unit} does a little work and says how much, or 0 if there is none left. */
  public Slicer(Loop loop, IntSupplier unit, Runnable afterSlice) {
    this.loop = loop;
    this.unit = unit;
    this.afterSlice = afterSlice;
  }

  public void wake() {
    if (!scheduled) {
      scheduled = true;
      wokenNanos = loop.nowNanos();
      loop.schedule(0, this::slice);
    }
  }

  private void slice() {
    long start = loop.nowNanos();
    long budget = Math.clamp((start - wokenNanos) / 2, SHORTEST_NANOS, LONGEST_NANOS);
    int total = 0;
    int work;
    do {
      work = unit.getAsInt();
      total += work;
    } while (work > 0 && total < MOST_WORK && loop.nowNanos() - start < budget);
    scheduled = false;
    afterSlice.run();
    if (work > 0) {
      wake();
    }
  }
}
