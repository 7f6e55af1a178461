package org.nearwatch.engine;

import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;

/**
 * Until the optimising compiler has seen it, vector code is far slower than its scalar twin. Under
 * load that compiler's queue is long, so a node runs the scans hot before it takes any work.
 */
public final class WarmUp {

  /** Enough that a compiled round takes far longer than reading the clock does. */
  private static final int CALLS_A_ROUND = 500;

  /** It takes about 0.7 s. A machine too slow ever to look hot must still start. */
  private static final long GIVE_UP_NANOS = 5_000_000_000L;

  /** Compiled, a few scans take tens of nanoseconds; before that, several microseconds. */
  private static final long HOT_NANOS_A_CALL = 500;

  private WarmUp() {}

  /** Blocks until the engine's scans are compiled. */
  public static long run(LongSupplier nanos) {
    SplittableRandom random = new SplittableRandom(1);
    int stride = Scan.WIDTH;
    int[] memory = random.ints(4L * stride).toArray();
    Scan scan = Tuning.DEFAULT.scan();
    return run(
        nanos,
        i -> {
          int count = 1 + random.nextInt(Scan.WIDTH);
          int cells = 1 + random.nextInt(Leaves.MOST);
          return scan.touching(memory, 0, stride, count, i, -i, i, i)
              + scan.holding(memory, 0, cells, i, i, -i, i)
              + Float.floatToRawIntBits(scan.farthest(memory, 0, cells, i));
        });
  }

  /**
   * Repeats a call that makes a few short scans until it is compiled, and returns a value that
   * depends on all its work.
   */
  public static long run(LongSupplier nanos, IntToLongFunction call) {
    long sum = 0;
    long deadline = nanos.getAsLong() + GIVE_UP_NANOS;
    long took;
    do {
      long start = nanos.getAsLong();
      for (int i = 0; i < CALLS_A_ROUND; i++) {
        sum += call.applyAsLong(i);
      }
      took = nanos.getAsLong() - start;
    } while (took > CALLS_A_ROUND * HOT_NANOS_A_CALL && nanos.getAsLong() - deadline < 0);
    return sum;
  }
}
