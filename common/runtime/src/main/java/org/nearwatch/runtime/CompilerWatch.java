package org.nearwatch.runtime;

import java.util.function.LongSupplier;

/**
 * Tells whether the process's code is still being compiled. Its age would not: one that has been
 * idle for a day is as cold as a new one when its first load comes.
 */
final class CompilerWatch {
  /** A warm process compiles for a hundredth of the time, and a cold one for most of it. */
  private static final double COLD_SHARE = 0.1;

  /** A report takes a second to be heard, and what queued meanwhile takes up to ten to go. */
  private static final long LASTS_MILLIS = 15_000;

  private static final long SAMPLE_MILLIS = 1000;

  private final LongSupplier compiledMillis;
  private long sampledAtMillis;
  private long sample;
  private long untilMillis;

  /** {@code compiledMillis} gives the time that the compilers have spent so far. */
  CompilerWatch(LongSupplier compiledMillis, long nowMillis) {
    this.compiledMillis = compiledMillis;
    sample = compiledMillis.getAsLong();
    sampledAtMillis = nowMillis;
    untilMillis = nowMillis + LASTS_MILLIS;
  }

  boolean isUnderWay(long nowMillis) {
    long millis = nowMillis - sampledAtMillis;
    if (millis >= SAMPLE_MILLIS) {
      long before = sample;
      sample = compiledMillis.getAsLong();
      sampledAtMillis = nowMillis;
      if ((double) (sample - before) >= COLD_SHARE * (double) millis) {
        untilMillis = nowMillis + LASTS_MILLIS;
      }
    }
    return nowMillis < untilMillis;
  }
}
