package org.nearwatch.delivery.client;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/**
 * What the trunks have for one thread, in order. Waking a thread costs as much as a write to a
 * socket, and each matcher has a frame for it at each tick. So the thread says what is worth that,
 * and finds the rest when its own timers wake it.
 */
final class Inbox {
  /** What a task brings, the least pressing first. */
  enum News {
    POSITIONS,
    RESULTS,
    LINK
  }

  private final Executor thread;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private volatile News wakesFor = News.POSITIONS;

  Inbox(Executor thread) {
    this.thread = thread;
  }

  /** Called on the trunks' loop. All else is called on the thread's. */
  void add(Runnable task, News brings) {
    tasks.add(task);
    if (brings.compareTo(wakesFor) >= 0) {
      thread.execute(this::drain);
    }
  }

  void wakeFor(News least) {
    News before = wakesFor;
    if (least != before) {
      wakesFor = least;
    }
    if (least.compareTo(before) < 0 && !tasks.isEmpty()) {
      thread.execute(this::drain);
    }
  }

  void drain() {
    // Only those that are there now, or a steady flow would keep the thread from its sockets.
    for (int left = tasks.size(); left > 0; left--) {
      tasks.remove().run();
    }
  }
}
