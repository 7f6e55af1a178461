package org.nearwatch.alerts.index;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.record.PostFacts;

/**
 * The searches of one shard that alert, by term and place, with their <em>former</em> versions. It
 * is made from the shard's records, and is never saved.
 *
 * <p>The node's loop only notes changes, and never waits for the lock. Other threads {@link
 * #settle} them, and search.
 */
public final class AlertIndex {
  /** A search's place in a map that has just doubled. */
  private static final int MAP_BYTES = 32;

  /** A former version's place in its map, and in the lists of its shard and of two checkpoints. */
  private static final int FORMER_BYTES = 128;

  /** A change's objects. */
  private static final int CHANGE_BYTES = 96;

  private record Change(int bytes, Runnable task) {}

  /** {@code mostBytes} would be freed with it if it shared no term. */
  private record Former(AlertSearch search, int mostBytes) {}

  private final Queue<Change> changes = new ConcurrentLinkedQueue<>();
  private final AtomicLong unsettledBytes = new AtomicLong();
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private final Long2ObjectOpenHashMap<AlertSearch> byPosition = new Long2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<SearchTree> byTerm = new Int2ObjectOpenHashMap<>();

  /** By where they ended. The loop reads it too. */
  private final NavigableMap<Long, Former> formers = new ConcurrentSkipListMap<>();

  private long serials;
  private int filed;
  private long allBytes;
  private long liveBytes;
  private volatile Extent extent = new Extent(0, 0, 0, 0, 0);

  private volatile long overdueMillis = Long.MAX_VALUE;

  /** The loop's. */
  private long forgottenThrough;

  /** The last position that has been forgotten in force. */
  private long droppedThrough;

  /** As of the last time that it was settled. */
  private record Extent(int size, int versions, long bytes, long liveBytes, long droppedThrough) {}

  /** The most that a subscribe with so many spellings adds to the {@link #bytes}. */
  public static long mostBytesOf(byte[] subscribe, int spellings) {
    int eachSpelling = 2 * (SearchTree.BYTES + SearchTree.ENTRY_BYTES);
    return MAP_BYTES + AlertSearch.HEAD_BYTES + subscribe.length + (long) eachSpelling * spellings;
  }

  /** Notes a subscribe or a revision that alerts, whose former versions it is not told of. */
  public void add(long position, byte[] record) {
    add(position, record, /* standsAlone= */ true);
  }

  /**
   * Notes one in the place of any other live version. No post meets the index between the two. The
   * array is kept.
   *
   * @param standsAlone whether it must judge in place of the versions before it
   */
  public void add(long position, byte[] record, boolean standsAlone) {
    note(
        record.length,
        () -> {
          var search = new AlertSearch(++serials, position, record, standsAlone);
          unfileLive(search.position);
          file(search);
          byPosition.put(search.position, search);
          countLive(search, 1);
        });
  }

  /** Notes a version that ended at a position, whether it has it or not. */
  public void addFormer(long position, byte[] record, boolean standsAlone, long until) {
    note(
        record.length,
        () -> {
          if (!formers.containsKey(until)) {
            var search = new AlertSearch(++serials, position, record, standsAlone);
            file(search);
            keepFormer(search, until);
          }
        });
  }

  /** Notes that a subscription's version has become a former one, if it has that. */
  public void retire(long position, long until) {
    note(
        0,
        () -> {
          AlertSearch search = byPosition.remove(position);
          if (search != null) {
            countLive(search, -1);
            keepFormer(search, until);
          }
        });
  }

  /** Notes that a subscription has no live version that alerts, whether it had one or not. */
  public void remove(long position) {
    note(0, () -> unfileLive(position));
  }

  /** Notes that the versions which ended by a position are needed no more. */
  public void forgetThrough(long position) {
    if (position > forgottenThrough) {
      forgottenThrough = position;
      note(0, () -> dropThrough(position));
    }
  }

  private void note(int bytes, Runnable change) {
    unsettledBytes.addAndGet(CHANGE_BYTES + bytes);
    changes.add(new Change(CHANGE_BYTES + bytes, change));
  }

  /**
   * Sets the time of day by which expired searches should be gone just now. One that expires later
   * is not passed over on the word of the log's clock alone.
   */
  public void setOverdueMillis(long millis) {
    overdueMillis = millis;
  }

  /** The same as it was when a post came. */
  long overdueMillisAt(FedPost fed) {
    return Math.min(overdueMillis, fed.wallMillis() - PostFacts.OVERDUE_MILLIS);
  }

  /** The heap of the changes that have been noted, and are not in force yet. */
  public long unsettledBytes() {
    return unsettledBytes.get();
  }

  /** Whether it has a live or a former search, or may have once it is settled. */
  public boolean hasAny() {
    return unsettledBytes.get() > 0 || bytes() > 0;
  }

  /** How many searches are live. */
  public int size() {
    return extent.size;
  }

  /** Those, and the former versions. */
  public int versions() {
    return extent.versions;
  }

  /** The heap that it takes. */
  public long bytes() {
    return extent.bytes;
  }

  /** What it would take if it forgot all former versions. */
  public long liveBytes() {
    return extent.liveBytes;
  }

  /** The same for only those that ended by a position, erring high. */
  public long bytesNeededAfter(long position) {
    Extent now = extent;
    long more =
        formers.tailMap(position, false).values().stream().mapToLong(Former::mostBytes).sum();
    return Math.min(now.bytes, now.liveBytes + more);
  }

  /**
   * Through where to forget to free up to so much, and no further than a position. It is 0 until
   * the last that were forgotten have been counted.
   */
  public long throughWhichToForget(long bytes, long furthest) {
    long through = 0;
    long left = extent.droppedThrough == forgottenThrough ? bytes : 0;
    for (var each = formers.headMap(furthest, true).entrySet().iterator();
        left > 0 && each.hasNext(); ) {
      Map.Entry<Long, Former> next = each.next();
      through = next.getKey();
      left -= next.getValue().mostBytes;
    }
    return through;
  }

  /** Puts all changes in force that were noted before the call. It blocks. */
  public void settle() {
    if (unsettledBytes.get() == 0) {
      return;
    }
    lock.writeLock().lock();
    try {
      // Changes may come for as long as it works, so each is counted as it is done.
      for (Change change = changes.poll(); change != null; change = changes.poll()) {
        change.task.run();
        extent = new Extent(byPosition.size(), filed, allBytes, liveBytes, droppedThrough);
        unsettledBytes.addAndGet(-change.bytes);
      }
    } finally {
      lock.writeLock().unlock();
    }
  }

  private void file(AlertSearch search) {
    filed++;
    allBytes += MAP_BYTES + search.heapBytes();
    for (int term : search.terms()) {
      allBytes += SearchTree.ENTRY_BYTES + (byTerm.containsKey(term) ? 0 : SearchTree.BYTES);
      byTerm.computeIfAbsent(term, _ -> new SearchTree()).add(search);
    }
  }

  private void unfile(AlertSearch search) {
    filed--;
    allBytes -= MAP_BYTES + search.heapBytes();
    for (int term : search.terms()) {
      SearchTree tree = byTerm.get(term);
      tree.remove(search);
      allBytes -= SearchTree.ENTRY_BYTES;
      if (tree.isEmpty()) {
        byTerm.remove(term);
        allBytes -= SearchTree.BYTES;
      }
    }
  }

  /** The change is 1 or -1, for a search that is filed. */
  private void countLive(AlertSearch search, int change) {
    long bytes = (long) MAP_BYTES + search.heapBytes();
    for (int term : search.terms()) {
      SearchTree tree = byTerm.get(term);
      boolean isAlone = tree.live == (change > 0 ? 0 : 1);
      tree.live += change;
      bytes += SearchTree.ENTRY_BYTES + (isAlone ? SearchTree.BYTES : 0);
    }
    liveBytes += change * bytes;
  }

  private void unfileLive(long position) {
    AlertSearch search = byPosition.remove(position);
    if (search != null) {
      countLive(search, -1);
      unfile(search);
    }
  }

  private void keepFormer(AlertSearch search, long until) {
    search.until = until;
    int termBytes = (SearchTree.BYTES + SearchTree.ENTRY_BYTES) * search.terms().size();
    formers.put(
        until, new Former(search, FORMER_BYTES + MAP_BYTES + search.heapBytes() + termBytes));
    allBytes += FORMER_BYTES;
    dropThrough(droppedThrough);
  }

  private void dropThrough(long position) {
    droppedThrough = position;
    while (!formers.isEmpty() && formers.firstKey() <= position) {
      unfile(formers.pollFirstEntry().getValue().search);
      allBytes -= FORMER_BYTES;
    }
  }

  /**
   * Adds the searches that may match a post with these terms, some more than once. It says false if
   * it has given up, which takes over half of {@code most}. It blocks.
   */
  boolean collect(
      IntList terms,
      int latE7,
      int lonE7,
      SearchTree.TreeWalk walk,
      int most,
      List<AlertSearch> into) {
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
      return walk.collect(row, column, filed, most, into);
    } finally {
      lock.readLock().unlock();
    }
  }
}
