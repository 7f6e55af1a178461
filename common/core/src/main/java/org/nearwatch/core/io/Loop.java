package org.nearwatch.core.io;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The one thread on which a node's logic runs. Only {@link #execute} and the clocks may be called
 * from another. An exception that escapes a task stops the node.
 */
public interface Loop extends Executor {
  /** A pending timer. */
  interface Timer {
    void cancel();
  }

  /** Blocking work for {@link #offload}. It must touch no state that the loop changes. */
  interface Work<T> {
    T call() throws IOException;
  }

  /** Which threads {@link #compute}. */
  enum Haste {
    /** A client waits for it, and is on time so far. */
    AWAITED,
    /** It gives way to the loop, and to all that is awaited. */
    SPARE
  }

  /** A clock that never goes back. Only differences mean anything. */
  long nowNanos();

  default long nowMillis() {
    return Math.floorDiv(nowNanos(), 1_000_000);
  }

  /** The time of day, which may jump. No answer may depend on it. */
  long wallMillis();

  /** The processor time that the loop's thread has used. Costs about a microsecond. */
  long cpuNanos();

  /** Cryptographically strong in production, seeded in a simulation. */
  RandomGenerator random();

  /** Runs the task after those already waiting. */
  @Override
  void execute(Runnable task);

  /** Runs the task after a delay. With 0, links are served first: use that to slice long work. */
  Timer schedule(long delayMillis, Runnable task);

  /**
   * Runs the task again and again, about a period after each run ends. So that timers share
   * wakeups, a run may be moved by up to half a period, and never by over 50 ms.
   */
  Timer every(long periodMillis, Runnable task);

  /** For work that gives the same on any number of threads. */
  default Hands hands() {
    return Hands.ONE;
  }

  /** Runs work on another thread, in no set order with other work, then calls back on the loop. */
  <T> void offload(Work<T> work, Consumer<T> done, Consumer<IOException> failed);

  /** Like {@link #offload}, for work that no client waits for: on one core, the loop goes first. */
  default <T> void offloadChore(Work<T> work, Consumer<T> done, Consumer<IOException> failed) {
    offload(work, done, failed);
  }

  /**
   * Like {@link #offload}, for work that only takes the processor. However much of it waits, it
   * keeps no work for the disk waiting.
   */
  default <T> void compute(Haste haste, Supplier<T> work, Consumer<T> done) {
    offload(
        work::get,
        done,
        cause -> {
          throw new UncheckedIOException(cause);
        });
  }
}
