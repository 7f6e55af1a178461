package org.nearwatch.log;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.nearwatch.core.record.Tick;

/**
 * Knows how old the stored ticks are, to a step. It goes by the times in the ticks, so a restart
 * loses nothing, and all nodes find a step to begin at the same tick.
 */
final class TickAges {
  private final long stepMillis;
  private final long oldMillis;

  /** The number of each step, by the position after which its ticks begin. */
  private final NavigableMap<Long, Long> steps = new TreeMap<>();

  /** A tick is old at the age of {@code oldMillis}. */
  TickAges(long stepMillis, long oldMillis) {
    this.stepMillis = stepMillis;
    this.oldMillis = oldMillis;
  }

  boolean beginsStep(Tick next) {
    return steps.isEmpty() || steps.lastEntry().getValue() != stepOf(next.wallMillis());
  }

  /** Takes ticks in order. It needs at least the first of each segment. */
  void note(long afterPosition, Tick tick) {
    if (beginsStep(tick)) {
      steps.put(afterPosition, stepOf(tick.wallMillis()));
    }
  }

  /**
   * The end of the last step that is old and has another after it, or 0. What precedes it is older
   * still, though a clock that ran ahead may have dated it later.
   */
  long oldThrough(long wallMillis) {
    long firstKept = stepOf(wallMillis - oldMillis);
    long through = 0;
    boolean old = false;
    for (var step : steps.entrySet()) {
      through = old ? step.getKey() : through;
      old = step.getValue() < firstKept;
    }
    return through;
  }

  void forgetBefore(long position) {
    Long first = steps.floorKey(position);
    if (first != null) {
      steps.headMap(first).clear();
    }
  }

  private long stepOf(long wallMillis) {
    return Math.floorDiv(wallMillis, stepMillis);
  }
}
