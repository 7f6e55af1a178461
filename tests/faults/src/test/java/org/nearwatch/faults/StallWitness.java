package org.nearwatch.faults;

import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;

/**
 * Demands that no call fails, unless it ran out of time just after the machine itself had stalled.
 * It tells that by a small piece of work of its own, on the cluster's cores and disk.
 */
final class StallWitness implements AutoCloseable {
  private static final Duration WORK = Duration.ofMillis(20);
  private static final Duration PAUSE = Duration.ofMillis(250);

  /** A thread then gets only a third of a core, or the disk is slow to sync. */
  private static final Duration STALL = WORK.multipliedBy(3);

  /** A call waits 5 s at most, and may have queued behind others that did. */
  private static final Duration AFTERMATH = Duration.ofSeconds(10);

  /** A time ran out. A refusal for any other cause is no such thing, nor is a broken connection. */
  private static final Pattern LATE =
      Pattern.compile(
          "TimeoutException|did not answer in time|has no leader just now|woken from a pause"
              + "|must first ask the log");

  private final FutureTask<List<String>> unexcused;
  private volatile boolean watching = true;

  /** Judges what is added to the failures from now on. */
  StallWitness(Path dir, Collection<String> failures) throws IOException {
    Path file = Files.createTempFile(dir, "witness", "");
    int before = failures.size();
    unexcused = new FutureTask<>(() -> watch(file, failures, before));
    Thread.ofPlatform().daemon().start(unexcused);
  }

  private List<String> watch(Path file, Collection<String> failures, int before)
      throws IOException, InterruptedException {
    List<String> found = new ArrayList<>();
    long excusedUntil = System.nanoTime();
    int judged = before;
    int stalls = 0;
    for (boolean goesOn = true; goesOn; ) {
      goesOn = watching;
      List<String> fresh = failures.stream().skip(judged).toList();
      judged += fresh.size();
      if (stalls(file)) {
        stalls++;
        excusedUntil = System.nanoTime() + AFTERMATH.toNanos();
      }
      boolean excuses = System.nanoTime() - excusedUntil < 0;
      fresh.stream().filter(each -> !(excuses && LATE.matcher(each).find())).forEach(found::add);
    }
    System.out.printf(
        "%d calls failed, and the machine stalled %d times%n", judged - before, stalls);
    return found;
  }

  private static boolean stalls(Path file) throws IOException, InterruptedException {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long began = System.nanoTime();
    Thread.sleep(PAUSE);
    long done = threads.getCurrentThreadCpuTime() + WORK.toNanos();
    while (threads.getCurrentThreadCpuTime() < done) {
      Thread.onSpinWait();
    }
    Files.write(file, new byte[1], WRITE, SYNC);
    return System.nanoTime() - began > PAUSE.plus(STALL).toNanos();
  }

  void assertNoCallFailed() throws InterruptedException, ExecutionException {
    close();
    assertThat(unexcused.get()).as("failed calls that no stall explains").isEmpty();
  }

  @Override
  public void close() {
    watching = false;
  }
}
