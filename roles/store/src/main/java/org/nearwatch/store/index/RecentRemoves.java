package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;

/**
 * Where in the feed a shard's latest posts were removed. With it, a search can see the shard as it
 * was. Only the loop changes it, and any thread may read it.
 *
 * <p>The removes lie in the feed's order, on pages that each have a hash table. So no table is ever
 * rebuilt, which took the loop a tenth of a second, and a search of the last moments looks at one.
 */
final class RecentRemoves {
  /** With its share of the first and the last page, which are partly unused. */
  private static final int ENTRY_BYTES = 32;

  private static final int LEAST_PAGE = 8;
  private static final int LARGEST_PAGE = 1 << 15;

  private static final class Page {
    final long[] posts;
    final long[] ats;

    /** One more than an entry's index, or 0. Half stay empty. */
    final char[] slots;

    int size;

    /** Those before it are forgotten. */
    int first;

    Page(int entries) {
      posts = new long[entries];
      ats = new long[entries];
      slots = new char[2 * entries];
    }

    void add(long post, long at) {
      posts[size] = post;
      ats[size] = at;
      slots[slotOf(post)] = (char) ++size;
    }

    long of(long post) {
      int entry = slots[slotOf(post)] - 1;
      return entry < first ? 0 : ats[entry];
    }

    private int slotOf(long post) {
      int slot = (int) HashCommon.mix(post) & (slots.length - 1);
      while (slots[slot] != 0 && posts[slots[slot] - 1] != post) {
        slot = (slot + 1) & (slots.length - 1);
      }
      return slot;
    }
  }

  /** Newest first. Each has an entry that is not forgotten. */
  private final ArrayDeque<Page> pages = new ArrayDeque<>();

  private long size;
  private long since = Long.MAX_VALUE;
  private long most;
  private long latest;
  private long latestAtAgeing;

  /** Forgets all, and will hear of each remove after a position. */
  synchronized void beginAt(long position, long mostBytes) {
    pages.clear();
    size = 0;
    since = position;
    most = mostBytes / ENTRY_BYTES;
  }

  synchronized void add(long post, long at) {
    if (pages.isEmpty() || pages.getFirst().size == pages.getFirst().posts.length) {
      pages.addFirst(
          new Page(Integer.highestOneBit(Math.clamp(size / 4, LEAST_PAGE, LARGEST_PAGE))));
    }
    pages.getFirst().add(post, at);
    latest = at;
    if (++size > most) {
      forgetOldest();
    }
  }

  /** The remove at a position named a post of which the shard knows nothing. */
  synchronized void forgetThrough(long at) {
    since = Math.max(since, at);
  }

  /** Forgets the posts that this ageing of the {@link States} lets go of. */
  synchronized void age() {
    while (size > 0 && pages.getLast().ats[pages.getLast().first] <= latestAtAgeing) {
      forgetOldest();
    }
    latestAtAgeing = latest;
  }

  private void forgetOldest() {
    Page oldest = pages.getLast();
    since = Math.max(since, oldest.ats[oldest.first++]);
    size--;
    if (oldest.first == oldest.size) {
      pages.removeLast();
    }
  }

  /** It has every remove after this position. */
  synchronized long since() {
    return since;
  }

  /** The position of a post's remove, or 0 unless it has one after a position. */
  synchronized long of(long post, long after) {
    for (Page page : pages) {
      if (page.ats[page.size - 1] <= Math.max(post, after)) {
        break;
      }
      long at = page.of(post);
      if (at > after) {
        return at;
      }
    }
    return 0;
  }
}
