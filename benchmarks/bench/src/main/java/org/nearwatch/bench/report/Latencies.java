package org.nearwatch.bench.report;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Map;
import java.util.TreeMap;

/**
 * An exact histogram of whole milliseconds for each second of a run, so that shares can be added
 * and any window cut afterwards. Safe for use by many threads.
 */
public final class Latencies {
  /** Short enough that one fault or surge is not averaged away. */
  private static final int WORST_WINDOW_SECONDS = 5;

  /** The figures of a window, in milliseconds; all 0 if it has no samples. */
  public record Summary(long count, int p50, int p99, int max, int worstFiveSecondsP99) {
    @Override
    public String toString() {
      return count == 0 ? "none" : p50 + "/" + p99 + "/" + max + " ms";
    }
  }

  private final TreeMap<Integer, Map<Integer, Long>> bySecond = new TreeMap<>();

  /** Makes an empty one. */
  public Latencies() {}

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  Latencies(Map<Integer, Map<Integer, Long>> counts) {
    bySecond.putAll(counts);
  }

  @JsonValue
  synchronized Map<Integer, Map<Integer, Long>> counts() {
    return new TreeMap<>(bySecond);
  }

  /** Adds samples that began in a second. A wait below 0, from a clock's error, counts as 0. */
  public synchronized void add(int second, int millis, long count) {
    bySecond
        .computeIfAbsent(second, _ -> new TreeMap<>())
        .merge(Math.max(0, millis), count, Long::sum);
  }

  /** Adds all the samples of another, which has stopped changing. */
  public void addAll(Latencies other) {
    other
        .counts()
        .forEach((second, counts) -> counts.forEach((millis, count) -> add(second, millis, count)));
  }

  /** Sums up the seconds from one up to, but not including, another. */
  public synchronized Summary summary(int fromSecond, int toSecond) {
    int worst = 0;
    int length = Math.min(WORST_WINDOW_SECONDS, toSecond - fromSecond);
    for (int start = fromSecond; start + length <= toSecond; start++) {
      worst = Math.max(worst, percentile(window(start, start + length), 99));
    }
    Map<Integer, Long> all = window(fromSecond, toSecond);
    return new Summary(
        total(all), percentile(all, 50), percentile(all, 99), percentile(all, 100), worst);
  }

  private Map<Integer, Long> window(int fromSecond, int toSecond) {
    var sum = new TreeMap<Integer, Long>();
    for (Map<Integer, Long> counts : bySecond.subMap(fromSecond, toSecond).values()) {
      counts.forEach((millis, count) -> sum.merge(millis, count, Long::sum));
    }
    return sum;
  }

  private static long total(Map<Integer, Long> counts) {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the least wait that at least this percentage of the samples do not exceed. */
  private static int percentile(Map<Integer, Long> sortedCounts, int percent) {
    long left = Math.ceilDiv(total(sortedCounts) * percent, 100);
    for (Map.Entry<Integer, Long> entry : sortedCounts.entrySet()) {
      left -= entry.getValue();
      if (left <= 0) {
        return entry.getKey();
      }
    }
    return 0;
  }
}
