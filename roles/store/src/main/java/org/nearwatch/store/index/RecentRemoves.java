package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * Where in the feed a shard's latest posts were removed. With it, a search can see the shard as it
 * was. Only the loop changes it, and any thread may read it.
 */
final class RecentRemoves {
  /** An entry and its links, in a table that has just doubled. */
  private static final int ENTRY_BYTES = 64;

  /** By post, oldest remove first. */
  private final Long2LongLinkedOpenHashMap removedAt = new Long2LongLinkedOpenHashMap();

  private long since = Long.MAX_VALUE;
  private long most;
  private long latest;
  private long latestAtAgeing;

  /** Forgets all, and will hear of each remove after a position. */
  synchronized void beginAt(long position, long mostBytes) {
    removedAt.clear();
    since = position;
    most = mostBytes / ENTRY_BYTES;
  }

  synchronized void add(long post, long at) {
    removedAt.put(post, at);
    latest = at;
    if (removedAt.size() > most) {
      forgetOldest();
    }
  }

  /** Forgets the posts that this ageing of the {@link States} lets go of. */
  synchronized void age() {
    while (!removedAt.isEmpty() && removedAt.get(removedAt.firstLongKey()) <= latestAtAgeing) {
      forgetOldest();
    }
    latestAtAgeing = latest;
    removedAt.trim();
  }

  private void forgetOldest() {
    since = Math.max(since, removedAt.removeFirstLong());
  }

  /** It has every remove after this position. */
  synchronized long since() {
    return since;
  }

  /** The position of a post's remove, or 0 if it has none. */
  synchronized long of(long post) {
    return removedAt.get(post);
  }
}
