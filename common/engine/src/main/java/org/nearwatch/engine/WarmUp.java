package org.nearwatch.engine;

import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;

/**
 * Until the optimising compiler has seen it, vector code is far slower than its scalar twin. Under
 * load that compiler's queue is long, so a node runs the scans hot before it takes any work.
 */
public final class WarmUp {

  /** Enough that a compiled round takes far longer than reading the clock does. */
  private static final int CALLS_A_ROUND = 500;

  /** It takes about a tenth of this. A machine too slow ever to look hot must still start. */
  private static final long GIVE_UP_NANOS = 2_000_000_000L;

  /** Compiled, a few scans take tens of nanoseconds; before that, several microseconds. */
  private static final long HOT_NANOS_A_CALL = 500;

  /** The thread that warms up. */
  public interface Runner {
    /** Its processor time. By the clock, a crowded machine would be given up on. */
    long cpuNanos();

    /** Leaves the core to the compiler for a while. */
    void rest(long nanos);
  }

  private WarmUp() {}

  /** Blocks until the engine's scans are compiled. */
  public static long run(Runner runner) {
    SplittableRandom random = new SplittableRandom(1);
    int stride = Scan.WIDTH;
    int[] memory = random.ints(4L * stride).toArray();
    Scan scan = Tuning.DEFAULT.scan();
    return run(
        runner,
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
  public static long run(Runner runner, IntToLongFunction call) {
    long sum = 0;
    long deadline = runner.cpuNanos() + GIVE_UP_NANOS;
    long took;
    do {
      long start = runner.cpuNanos();
      for (int i = 0; i < CALLS_A_ROUND; i++) {
        sum += call.applyAsLong(i);
      }
      took = runner.cpuNanos() - start;
      runner.rest(took);
    } while (took > CALLS_A_ROUND * HOT_NANOS_A_CALL && runner.cpuNanos() - deadline < 0);
    return sum;
  }
}
