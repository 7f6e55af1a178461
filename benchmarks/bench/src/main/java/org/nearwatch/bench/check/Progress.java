package org.nearwatch.bench.check;

import java.time.Duration;
import java.util.function.Consumer;

/** Says how far a long check has come. A check that is quick says nothing. */
public final class Progress {
  private final Consumer<String> lines;
  private final long gapNanos;
  private final long startNanos = System.nanoTime();
  private long saidNanos = startNanos;
  private String step = "";
  private long done;
  private long total;

  /** Gives a line each time that the gap has passed. */
  public Progress(Consumer<String> lines, Duration gap) {
    this.lines = lines;
    gapNanos = gap.toNanos();
  }

  /** Begins a step of so many pieces. */
  public synchronized void begin(String step, long total) {
    this.step = step;
    this.total = total;
    done = 0;
    advance(0);
  }

  /** Counts pieces as done, from any thread. */
  public synchronized void advance(long pieces) {
    done += pieces;
    long now = System.nanoTime();
    if (now - saidNanos >= gapNanos) {
      saidNanos = now;
      lines.accept(
          "%4d s %s: %,d of %,d"
              .formatted(Duration.ofNanos(now - startNanos).toSeconds(), step, done, total));
    }
  }
}
