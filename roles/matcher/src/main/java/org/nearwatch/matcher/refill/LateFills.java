package org.nearwatch.matcher.refill;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.nearwatch.core.cluster.NodeStatus;

/**
 * Tells the gateways whose results wait, while fills come but more are needed than come in half a
 * second. If none come, that is a fault, and nobody's doing.
 */
final class LateFills {
  private static final long DUE_MILLIS = 500;

  /** The store's client waits no longer for an answer. */
  private static final double MEMORY_MILLIS = 2000;

  private static final long SAMPLE_MILLIS = 250;
  private static final int SAMPLES = 32;

  /** The sample is drawn from about so many of the oldest. */
  private static final double MOST_LOOKED_AT = 4096;

  private final LongSupplier setAside;
  private double filledLately;
  private long filledAtMillis;
  private long[] sample = {};
  private long sampledAtMillis;

  /** {@code setAside} counts the short results whose costly questions wait for their turns. */
  LateFills(LongSupplier setAside, long nowMillis) {
    this.setAside = setAside;
    filledAtMillis = nowMillis;
    sampledAtMillis = nowMillis - SAMPLE_MILLIS;
  }

  /** Notes the fills of so many short results. */
  void onFilled(long count, List<Needs> wanting, long nowMillis) {
    filledLately *= StrictMath.exp((double) (filledAtMillis - nowMillis) / MEMORY_MILLIS);
    filledLately += (double) count;
    filledAtMillis = nowMillis;
    if (nowMillis - sampledAtMillis >= SAMPLE_MILLIS) {
      sampledAtMillis = nowMillis;
      long unasked = wanting.stream().mapToLong(Needs::shortDue).sum() + setAside.getAsLong();
      boolean isBehind =
          (double) unasked > filledLately * DUE_MILLIS / MEMORY_MILLIS
              && wanting.stream().anyMatch(each -> each.longestWaitMillis(nowMillis) >= DUE_MILLIS);
      sample = isBehind ? sampleOf(wanting) : new long[0];
    }
  }

  private static long[] sampleOf(List<Needs> wanting) {
    double part = MOST_LOOKED_AT / wanting.stream().mapToDouble(Needs::shortCount).sum();
    long[] oldest =
        wanting.stream()
            .flatMapToLong(each -> each.causes().limit((long) Math.ceil(part * each.shortCount())))
            .toArray();
    return IntStream.range(0, SAMPLES)
        .mapToLong(i -> oldest[i * oldest.length / SAMPLES])
        .sorted()
        .toArray();
  }

  void report(NodeStatus.Builder status, long nowMillis) {
    if (sample.length > 0 && nowMillis - filledAtMillis < 2 * DUE_MILLIS) {
      status.arrears(sample);
    }
  }
}
