package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.FileInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;

/**
 * Measures how much of its time one thread has work to do. On Linux that includes the time that it
 * waits for a processor, so the figure also rises when others fill the machine. Confined to that
 * thread.
 */
final class LoopLoad {
  /** Its second field is the time that the thread has waited for a processor, in nanoseconds. */
  private static final String SCHEDULER_FIGURES = "/proc/thread-self/schedstat";

  private boolean knowsWaits = true;
  private long waitedNanos;
  private long lookedNanos = System.nanoTime();
  private long busyNanos = busyNanos();

  /** The share of the time since the last call, from 0 to 1. */
  double share() {
    long now = System.nanoTime();
    long busy = busyNanos();
    double share = (double) (busy - busyNanos) / Math.max(1, now - lookedNanos);
    lookedNanos = now;
    busyNanos = busy;
    return Math.clamp(share, 0, 1);
  }

  private long busyNanos() {
    if (knowsWaits) {
      try (var figures = new FileInputStream(SCHEDULER_FIGURES)) {
        waitedNanos = Long.parseLong(new String(figures.readAllBytes(), US_ASCII).split(" ", 3)[1]);
      } catch (IOException e) {
        // Either the system has no such file, or the process has no descriptor to spare just now.
        knowsWaits = waitedNanos > 0;
      }
    }
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() + waitedNanos;
  }
}
