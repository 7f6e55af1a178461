package org.nearwatch.bench.alerts;

import java.util.HashMap;
import java.util.Map;

/** For each post's position, how many alerts or results came for it, and when the last did. */
final class ArrivalTimes {
  /** A table that doubled would stop the reader, and so add to the waits. */
  private static final int PAGE = 1 << 14;

  private final Map<Long, int[]> pages = new HashMap<>();

  void add(long position, int count, int millis) {
    int[] page = pages.computeIfAbsent(position / PAGE, _ -> new int[2 * PAGE]);
    int at = 2 * (int) (position % PAGE);
    page[at] += count;
    page[at + 1] = millis;
  }

  int count(long position) {
    return get(position, 0);
  }

  int lastMillis(long position) {
    return get(position, 1);
  }

  private int get(long position, int field) {
    int[] page = pages.get(position / PAGE);
    return page == null ? 0 : page[2 * (int) (position % PAGE) + field];
  }
}
