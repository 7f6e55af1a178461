package org.nearwatch.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;

/**
 * Makes threads that give way to the loop. At equal priority a checkpoint or a compaction takes
 * half of a one-core machine, and a loop that needs more than the other half falls behind
 * meanwhile.
 */
final class ChoreThreads extends DefaultThreadFactory {
  ChoreThreads(String name) {
    super(name, /* daemon= */ true, Thread.MIN_PRIORITY);
  }

  @Override
  public Thread newThread(Runnable work) {
    return super.newThread(
        () -> {
          Niceness.lowerThisThread();
          work.run();
        });
  }
}
