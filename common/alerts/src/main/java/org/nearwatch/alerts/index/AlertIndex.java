package org.nearwatch.alerts.index;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.nearwatch.core.geo.Box;

/**
 * The searches of one shard that alert, by term and place. It is made from the shard's subscribes,
 * and is never saved.
 *
 * <p>The node's loop only notes changes, and never waits for the lock. Other threads {@link
 * #settle} them, and search.
 */
public final class AlertIndex {
  /** A search's place in a map that has just doubled. */
  private static final int MAP_BYTES = 32;

  private final Queue<Runnable> changes = new ConcurrentLinkedQueue<>();
  private final AtomicInteger unsettled = new AtomicInteger();
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private final Long2ObjectOpenHashMap<AlertSearch> byPosition = new Long2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<SearchTree> byTerm = new Int2ObjectOpenHashMap<>();
  private long searchBytes;
  private long filed;
  private volatile int size;
  private volatile long bytes;

  /** The most that a subscribe with so many spellings adds to the {@link #bytes}. */
  public static long mostBytesOf(byte[] subscribe, int spellings) {
    int eachSpelling = 2 * (SearchTree.BYTES + SearchTree.ENTRY_BYTES);
    return MAP_BYTES + AlertSearch.HEAD_BYTES + subscribe.length + (long) eachSpelling * spellings;
  }

  /**
   * Notes a subscribe or a revision that alerts, in the place of any other version. No post meets
   * the index between the two. The array is kept.
   */
  public void add(long position, byte[] record) {
    note(() -> file(new AlertSearch(++filed, position, record)));
  }

  /** Notes that a subscription has ended or no longer alerts, whether it did or not. */
  public void remove(long position) {
    note(() -> unfile(position));
  }

  private void note(Runnable change) {
    unsettled.incrementAndGet();
    changes.add(change);
  }

  /** How many changes have been noted, and are not in force yet. */
  public int unsettled() {
    return unsettled.get();
  }

  /** Whether it has a search, or may have once it is settled. */
  public boolean hasAny() {
    return unsettled.get() > 0 || size > 0;
  }

  public int size() {
    return size;
  }

  /** The heap that it takes. */
  public long bytes() {
    return bytes;
  }

  /** Puts all changes in force that were noted before the call. It blocks. */
  public void settle() {
    if (unsettled.get() == 0) {
      return;
    }
    lock.writeLock().lock();
    try {
      int done = 0;
      for (Runnable change = changes.poll(); change != null; change = changes.poll(), done++) {
        change.run();
      }
      size = byPosition.size();
      bytes = searchBytes + (long) SearchTree.BYTES * byTerm.size();
      unsettled.addAndGet(-done);
    } finally {
      lock.writeLock().unlock();
    }
  }

  private void file(AlertSearch search) {
    unfile(search.position);
    byPosition.put(search.position, search);
    searchBytes += MAP_BYTES + search.heapBytes();
    for (int term : search.terms()) {
      byTerm.computeIfAbsent(term, _ -> new SearchTree()).add(search);
      searchBytes += SearchTree.ENTRY_BYTES;
    }
  }

  private void unfile(long position) {
    AlertSearch search = byPosition.remove(position);
    if (search == null) {
      return;
    }
    searchBytes -= MAP_BYTES + search.heapBytes();
    for (int term : search.terms()) {
      SearchTree tree = byTerm.get(term);
      tree.remove(search);
      searchBytes -= SearchTree.ENTRY_BYTES;
      if (tree.isEmpty()) {
        byTerm.remove(term);
      }
    }
  }

  /** Adds the searches that may match a post with these terms, some more than once. It blocks. */
  void collect(
      IntList terms, int latE7, int lonE7, SearchTree.TreeWalk walk, List<AlertSearch> into) {
    int row = Box.row(latE7);
    int column = Box.column(lonE7);
    lock.readLock().lock();
    try {
      for (int i = 0; i < terms.size(); i++) {
        SearchTree tree = byTerm.get(terms.getInt(i));
        if (tree != null) {
          walk.push(tree);
        }
      }
      walk.collect(row, column, into);
    } finally {
      lock.readLock().unlock();
    }
  }
}
