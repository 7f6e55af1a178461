package org.nearwatch.sim;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Roll;

/** When one subscription has slept, by the feed's records. */
final class Naps {
  private static final long ASLEEP = Long.MAX_VALUE;

  /** From each position on: where its last sleep ended, or 0 if a rebuild has come since. */
  private final NavigableMap<Long, Long> ends = new TreeMap<>(Map.of(0L, 0L));

  private long usedAt;

  void called(long position, Roll roll) {
    if (!isAsleep() && roll.kind() == RecordKind.KEEP) {
      usedAt = position;
    } else if (!isAsleep() && usedAt <= roll.idleAt()) {
      ends.put(position, ASLEEP);
    }
  }

  void woken(long position) {
    usedAt = isAsleep() ? position : usedAt;
    revised(position, true);
  }

  void revised(long position, boolean hasK) {
    usedAt = hasK ? usedAt : 0;
    if (isAsleep()) {
      ends.put(position, position);
    }
  }

  void rebuilt(long position) {
    usedAt = 0;
    ends.put(position, 0L);
  }

  private boolean isAsleep() {
    return ends.lastEntry().getValue() == ASLEEP;
  }

  boolean beganBetween(long after, long through) {
    return ends.subMap(after, false, through, true).containsValue(ASLEEP);
  }

  /** As of a position, the posts before this one came before or during a sleep. */
  long hideBefore(long position) {
    return ends.floorEntry(position).getValue();
  }
}
