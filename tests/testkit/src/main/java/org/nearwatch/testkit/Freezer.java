package org.nearwatch.testkit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.OS;

/** Freezes and thaws real processes. */
public final class Freezer {
  private Freezer() {}

  /**
   * Returns once the process stands still. Linux stops each thread only when it next runs, so files
   * can change after the signal has been sent.
   */
  public static void freeze(long pid) throws IOException, InterruptedException {
    signal("STOP", pid);
    while (OS.LINUX.isCurrentOs() && runs(pid)) {
      Thread.sleep(1);
    }
  }

  public static void thaw(long pid) throws IOException, InterruptedException {
    signal("CONT", pid);
  }

  private static void signal(String name, long pid) throws IOException, InterruptedException {
    if (new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid).start().waitFor() != 0) {
      throw new IllegalStateException("cannot send " + name + " to process " + pid);
    }
  }

  private static boolean runs(long pid) throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
      return threads.anyMatch(Freezer::runs);
    }
  }

  private static boolean runs(Path thread) {
    try {
      return Files.readAllLines(thread.resolve("status")).stream()
          .anyMatch(line -> line.matches("State:\t[RSD].*"));
    } catch (IOException ended) {
      return false;
    }
  }
}
