package org.nearwatch.engine;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongConsumer;

/**
 * The watched subscriptions that changed or ended since the last drain. Each waits here at most
 * once, so the queue is no longer than the number that were watched in that time.
 */
final class WatchedChanges {
  /** Room for an ordinary step's changes, so that only a surge allocates, and leaves nothing. */
  private static final int KEPT_CAPACITY = 64;

  /** More misses than a core can have under way, in less than its first cache. */
  private static final int WARMED = 64;

  private final LongArrayList positions = new LongArrayList();

  void note(byte[] page, int at) {
    if (Subscriptions.has(page, at, Subscriptions.WATCHED)
        && !Subscriptions.has(page, at, Subscriptions.CHANGED)) {
      Subscriptions.set(page, at, Subscriptions.CHANGED, true);
      positions.add(Subscriptions.position(page, at));
    }
  }

  void drain(Subscriptions subscriptions, LongConsumer sink) {
    for (int i = 0; i < positions.size(); i++) {
      if (i % WARMED == 0) {
        warm(subscriptions, i, Math.min(WARMED, positions.size() - i));
      }
      long position = positions.getLong(i);
      int record = subscriptions.find(position);
      if (record != Blocks.NONE) {
        byte[] page = subscriptions.arena.page(record);
        Subscriptions.set(page, Arena.at(record), Subscriptions.CHANGED, false);
        if (!Subscriptions.has(page, Arena.at(record), Subscriptions.WATCHED)) {
          continue;
        }
      }
      sink.accept(position);
    }
    positions.clear();
    positions.trim(KEPT_CAPACITY);
  }

  /** Takes whole records, since whoever hears of a change goes on to read the result. */
  private void warm(Subscriptions subscriptions, int from, int count) {
    int[] hashes = new int[count];
    int[] records = new int[count];
    for (int i = 0; i < count; i++) {
      hashes[i] = Subscriptions.hash(positions.getLong(from + i));
    }
    int found = subscriptions.byPosition.getAll(hashes, count, records);
    subscriptions.arena.warm(records, found, Arena.WARM_BYTES);
  }
}
