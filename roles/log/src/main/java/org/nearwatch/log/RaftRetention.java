package org.nearwatch.log;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;

/**
 * Decides how much of the consensus log must outlast a restart although this node's checkpoints
 * cover it: enough for a node that stopped a moment earlier to catch up from entries. A start reads
 * all of it twice.
 */
final class RaftRetention {
  /** As long as a running node keeps entries for one that is away. */
  private static final long KEEP_MILLIS = 120_000;

  /** Reading this much costs a start about 0.2 s; see journal/log-failover.md. */
  private static final long MOST_BYTES = 16 << 20;

  private record Mark(LogPoint point, long atMillis, long appliedBytes) {}

  private final ArrayDeque<Mark> marks = new ArrayDeque<>();
  private final long keepBytes;
  private long appliedBytes;

  RaftRetention(Settings settings) {
    keepBytes = Math.min(MOST_BYTES, settings.get(Setting.RETENTION_BYTES));
  }

  void applied(int entryBytes) {
    appliedBytes += entryBytes;
  }

  /** Notes a checkpoint, and gives the newest earlier one that may now be released, if any. */
  @Nullable LogPoint durable(LogPoint point, long nowMillis) {
    marks.addLast(new Mark(point, nowMillis, appliedBytes));
    LogPoint released = null;
    // Never this one: a node that is well may be a moment from having its last entry.
    while (marks.size() > 1
        && (nowMillis - marks.getFirst().atMillis() >= KEEP_MILLIS
            || appliedBytes - marks.getFirst().appliedBytes() >= keepBytes)) {
      released = marks.removeFirst().point();
    }
    return released;
  }

  void clear() {
    marks.clear();
  }
}
