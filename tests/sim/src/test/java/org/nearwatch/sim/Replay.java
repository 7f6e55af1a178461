package org.nearwatch.sim;

import java.util.NavigableSet;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.engine.Engine;

/** Follows one subscription through the feed alone, for what no client is ever shown. */
record Replay(Feed feed, Subscription subscription) {
  /** Whether its result was waiting for a fill, or asleep, at the end of a tick. */
  boolean isShortAt(long position) {
    long own = subscription.key.position();
    long after = subscription.lastRebuildBy(position);
    var engine = new Engine();
    var batch = new RecordBatch();
    if (after > 0) {
      batch.add(own, subscription.record);
      long version = subscription.versionAt(after);
      if (version != own) {
        batch.add(version, feed.stored(version));
      }
      engine.adopt(batch, after);
    }
    long at = Math.max(after + 1, own);
    NavigableSet<Long> ends = feed.tickEnds().headSet(position, true);
    for (long end : ends.tailSet(Math.min(at, position), true)) {
      batch.clear();
      for (; at <= end; at++) {
        byte[] record = feed.stored(at);
        if (at == own || concernsIt(RecordKind.of(record, 0))) {
          batch.add(at, record);
        }
      }
      batch.endTick(end);
      engine.apply(batch);
    }
    return engine.shortCount() + engine.sleepers() > 0;
  }

  private static boolean concernsIt(RecordKind kind) {
    return kind == RecordKind.POST
        || kind == RecordKind.REMOVE
        || kind == RecordKind.REVISE
        || kind.audience() == RecordKind.Audience.GROUP;
  }
}
