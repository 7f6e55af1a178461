package org.nearwatch.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.math.BigInteger;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Loop;

/**
 * A repeating timer that runs at round times of its loop's clock. Waking a thread costs far more
 * than most timers' tasks, and so those of 25, 50 and 100 ms wake it 40 times a second, not 70.
 */
final class Beat implements Loop.Timer {
  private static final BigInteger ROUNDEST_MILLIS = BigInteger.valueOf(100);

  private final EventLoop loop;
  private final LongSupplier clock;
  private final Runnable task;
  private final long periodNanos;
  private final long roundNanos;
  private @Nullable Future<?> next;
  private boolean cancelled;

  Beat(EventLoop loop, LongSupplier clock, long periodMillis, Runnable task) {
    this.loop = loop;
    this.clock = clock;
    this.task = task;
    periodNanos = MILLISECONDS.toNanos(periodMillis);
    roundNanos =
        MILLISECONDS.toNanos(BigInteger.valueOf(periodMillis).gcd(ROUNDEST_MILLIS).longValue());
  }

  /** Runs that a stall has missed are not made up, since silence is often counted in runs. */
  void arm() {
    long now = clock.getAsLong();
    long due = (now + periodNanos + roundNanos / 2) / roundNanos * roundNanos;
    next = loop.schedule(this::run, due - now, NANOSECONDS);
  }

  private void run() {
    task.run();
    if (!cancelled) {
      arm();
    }
  }

  @Override
  public void cancel() {
    cancelled = true;
    if (next != null) {
      next.cancel(false);
    }
  }
}
