package org.nearwatch.matcher.sleep;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** How far a matcher had come in the feed at recent times. */
final class Timeline {
  /** What it remembers is known to about this part of its age. */
  private static final int STEPS = 64;

  private final NavigableMap<Long, Long> positionByMillis = new TreeMap<>();
  private final long keptMillis;

  Timeline(long keptMillis) {
    this.keptMillis = keptMillis;
  }

  void note(long nowMillis, long position) {
    if (positionByMillis.isEmpty()
        || nowMillis - positionByMillis.lastKey() >= keptMillis / STEPS) {
      positionByMillis.put(nowMillis, position);
    }
    Long oldest = positionByMillis.floorKey(nowMillis - keptMillis);
    if (oldest != null) {
      positionByMillis.headMap(oldest).clear();
    }
  }

  /** A position that it had reached by a time, or 0 if it does not go back so far. */
  long reachedBy(long millis) {
    Map.Entry<Long, Long> then = positionByMillis.floorEntry(millis);
    return then == null ? 0 : then.getValue();
  }

  /** One that is no earlier than any that it had reached by then, or the greatest long. */
  long atMostBy(long millis) {
    Map.Entry<Long, Long> then = positionByMillis.ceilingEntry(millis);
    return then == null ? Long.MAX_VALUE : then.getValue();
  }
}
