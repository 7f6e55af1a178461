package org.nearwatch.gateway;

import java.util.ArrayDeque;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * How long a request waits for this gateway's own threads, and whether load balancers should pass
 * it over for that. A post that enters late is late for everybody, so one starved machine would set
 * every watcher's wait. See journal/slow-gateway.md.
 *
 * <p>It stands aside only while most of the others are quick, so an overload of all keeps all in.
 */
final class OwnDelay {
  private static final long WINDOW_MILLIS = 3000;

  /** A gateway with less is quick. */
  private static final long SLOW_MILLIS = 100;

  private static final int TIMES_USUAL = 3;

  /** The others' figures are up to a second old, and they may have become slow too. */
  private static final long CONFIRM_MILLIS = 2000;

  /** Without its load it soon seems well. */
  private static final long ASIDE_MILLIS = 5000;

  private record Sample(long atMillis, long tookMillis) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private long millis;
  private long reviewedMillis;
  private long slowForMillis;
  private long asideUntilMillis = Long.MIN_VALUE;

  OwnDelay(long nowMillis) {
    reviewedMillis = nowMillis;
  }

  void sample(long tookMillis, long nowMillis) {
    samples.add(new Sample(nowMillis, tookMillis));
  }

  /** The upper quartile of the last seconds, as of the last review. */
  long millis() {
    return millis;
  }

  /** Takes the figures of the other gateways that could have this one's load. */
  void review(DoubleStream others, long nowMillis) {
    samples.removeIf(each -> nowMillis - each.atMillis() >= WINDOW_MILLIS);
    long[] own = samples.stream().mapToLong(Sample::tookMillis).sorted().toArray();
    millis = own.length == 0 ? 0 : own[3 * (own.length - 1) / 4];
    double[] theirs = others.sorted().toArray();
    double usual = theirs.length == 0 ? Double.POSITIVE_INFINITY : theirs[theirs.length / 2];
    boolean isSlow = usual <= SLOW_MILLIS && millis > SLOW_MILLIS + TIMES_USUAL * usual;
    // One pause, however long, confirms nothing.
    long step = Math.min(nowMillis - reviewedMillis, CONFIRM_MILLIS / 4);
    slowForMillis = isSlow ? slowForMillis + step : 0;
    reviewedMillis = nowMillis;
    if (usual > SLOW_MILLIS) {
      asideUntilMillis = Long.MIN_VALUE;
    } else if (slowForMillis >= CONFIRM_MILLIS) {
      asideUntilMillis = nowMillis + ASIDE_MILLIS;
    }
  }

  @Nullable String whyAside(long nowMillis) {
    return nowMillis < asideUntilMillis
        ? "this gateway has lately been much slower than the others; it may be short of CPU"
        : null;
  }
}
