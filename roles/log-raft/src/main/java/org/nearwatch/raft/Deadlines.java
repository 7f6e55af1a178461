package org.nearwatch.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.TimeDuration;
import org.apache.ratis.util.TimeoutExecutor;
import org.apache.ratis.util.function.CheckedRunnable;

/**
 * The time-outs of one {@link Sender}'s requests, which are all equally long. Ratis would wake a
 * thread for each, seconds after its answer. Here those of a short while share one wake-up.
 */
final class Deadlines implements TimeoutExecutor {
  /** How late a time-out of 3 s may be. */
  static final long SHARED_MILLIS = 250;

  private final TimeoutExecutor timer;
  private final LongSupplier nowMillis;
  private List<Runnable> open = new ArrayList<>();
  private long openUntilMillis;

  Deadlines(TimeoutExecutor timer, LongSupplier nowMillis) {
    this.timer = timer;
    this.nowMillis = nowMillis;
    openUntilMillis = nowMillis.getAsLong();
  }

  @Override
  public int getTaskCount() {
    return timer.getTaskCount();
  }

  @Override
  public synchronized <E extends Throwable> void onTimeout(
      TimeDuration timeout, CheckedRunnable<E> task, Consumer<E> failed) {
    long now = nowMillis.getAsLong();
    if (now >= openUntilMillis) {
      List<Runnable> tasks = new ArrayList<>();
      open = tasks;
      openUntilMillis = now + SHARED_MILLIS;
      timer.onTimeout(timeout.add(SHARED_MILLIS, TimeUnit.MILLISECONDS), () -> run(tasks), failed);
    }
    open.add(
        () -> {
          try {
            task.run();
          } catch (Throwable thrown) {
            failed.accept(JavaUtils.cast(thrown));
          }
        });
  }

  private void run(List<Runnable> tasks) {
    List<Runnable> due;
    synchronized (this) {
      due = List.copyOf(tasks);
    }
    due.forEach(Runnable::run);
  }
}
