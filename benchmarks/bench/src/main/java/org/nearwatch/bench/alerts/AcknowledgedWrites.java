package org.nearwatch.bench.alerts;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** What the cluster has acknowledged. Times are in milliseconds of the run's clock. */
final class AcknowledgedWrites {
  /**
   * @param replaced the position of the post that it replaced, or 0
   * @param mayBeOverdue its time was up before it was acknowledged
   */
  record Put(long number, long position, long replaced, int dueMillis, boolean mayBeOverdue) {}

  /** What became of a search. Whatever has not happened is at the greatest value. */
  static final class Life {
    final String id;
    final long position;
    long editedAt = Long.MAX_VALUE;
    long endedAt = Long.MAX_VALUE;

    /** When its edit or its unsubscribe was sent. */
    int changeSentMillis = Integer.MAX_VALUE;

    Life(String id, long position) {
      this.id = id;
      this.position = position;
    }
  }

  final List<Put> puts = new ArrayList<>();

  /** By number, for those that have a part in the {@link SearchCast}. */
  final Long2ObjectMap<Life> searches = new Long2ObjectOpenHashMap<>();
}
