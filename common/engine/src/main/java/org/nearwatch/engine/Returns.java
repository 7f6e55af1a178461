package org.nearwatch.engine;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the matches that left a result and came back within one tick: a post pushed them out, and a
 * later remove let them in again. An engine takes the removes first, so it never sees them go.
 */
final class Returns {
  private record Removed(long key, long post, long removedAt) {}

  /** The subscriptions that have both lost a post and gained a match. */
  final LongSet suspects = new LongLinkedOpenHashSet(0);

  /** By subscription. */
  private final Long2ObjectMap<List<Removed>> removed = new Long2ObjectOpenHashMap<>(0);

  /** Notes that the remove at a position takes the match or spare that has so many nearer ones. */
  void loses(byte[] page, int at, int nearer, long position) {
    removed
        .computeIfAbsent(Subscriptions.position(page, at), _ -> new ArrayList<>(1))
        .add(
            new Removed(
                Subscriptions.keyOf(page, at, nearer),
                Subscriptions.post(page, at, nearer),
                position));
  }

  void gains(long subscription) {
    if (removed.containsKey(subscription)) {
      suspects.add(subscription);
    }
  }

  /** Whether a suspect's match was out since its date: when it, or a nearer one, was posted. */
  boolean hasReturned(byte[] page, int at, int nearer) {
    long entered = Spares.stamp(page, at, nearer) & ~Spares.WAITED;
    for (int i = 0; i <= nearer; i++) {
      long posted = Subscriptions.post(page, at, i);
      if (posted >= entered && nearerAsOf(page, at, nearer, posted) >= Spares.k(page, at)) {
        return true;
      }
    }
    return false;
  }

  private int nearerAsOf(byte[] page, int at, int nearer, long position) {
    int count = 0;
    for (int i = 0; i < nearer; i++) {
      count += Subscriptions.post(page, at, i) <= position ? 1 : 0;
    }
    long key = Subscriptions.keyOf(page, at, nearer);
    long post = Subscriptions.post(page, at, nearer);
    for (Removed gone : removed.getOrDefault(Subscriptions.position(page, at), List.of())) {
      boolean isNearer = gone.key < key || (gone.key == key && gone.post < post);
      count += isNearer && gone.post <= position && position < gone.removedAt ? 1 : 0;
    }
    return count;
  }

  /** How many of a suspect's nearest matches cannot have been out, for want of removes. */
  int safe(byte[] page, int at) {
    return Math.max(
        0,
        Spares.k(page, at)
            - removed.getOrDefault(Subscriptions.position(page, at), List.of()).size());
  }
}
