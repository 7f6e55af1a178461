package org.nearwatch.client;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ThreadLocalRandom;

/** The waits between the tries of one call: growing, jittered, and limited in all. */
final class Patience {
  /** Short, since the next gateway usually answers at once. */
  private static final long FIRST_MILLIS = 50;

  /** It bounds how long a client stays away from a cluster that has recovered. */
  private static final long LONGEST_MILLIS = 2000;

  private final long startNanos = System.nanoTime();
  private final Duration limit;
  private long millis = FIRST_MILLIS;

  Patience(Duration limit) {
    this.limit = limit;
  }

  static Patience endless() {
    return new Patience(ChronoUnit.FOREVER.getDuration());
  }

  static boolean isOver(Duration limit, long sinceNanos) {
    return Duration.ofNanos(System.nanoTime() - sinceNanos).compareTo(limit) > 0;
  }

  /** Sleeps before the next try, or throws the failure if no try should follow. */
  void waitOut(NearwatchException failure) throws InterruptedException {
    if (!failure.isPassing() || isOver(limit, startNanos)) {
      throw failure;
    }
    pause();
  }

  void pause() throws InterruptedException {
    Thread.sleep(millis / 2 + ThreadLocalRandom.current().nextLong(millis));
    millis = Math.min(2 * millis, LONGEST_MILLIS);
  }
}
