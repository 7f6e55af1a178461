package org.nearwatch.matcher.disk;

import it.unimi.dsi.fastutil.longs.Long2LongRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import org.nearwatch.core.io.Loop;

/**
 * The positions of bodies that were needed and could not be read, until they are stored again or
 * are needed no more. It makes no difference why a read failed, so nothing is decided on that.
 * Confined to the loop.
 */
public final class MissingBodies {
  /** About a full file's worth, in 6 MB of heap. A later look at the files finds the rest. */
  private static final int MOST = 1 << 17;

  private final Loop loop;
  private final Long2LongSortedMap sinceMillis = new Long2LongRBTreeMap();
  private long noted;
  private boolean overflowed;

  MissingBodies(Loop loop) {
    this.loop = loop;
  }

  /** For a body that a reader waits for. */
  public void add(long position) {
    if (!sinceMillis.containsKey(position)) {
      if (sinceMillis.size() >= MOST) {
        overflowed = true;
        sinceMillis.remove(sinceMillis.lastLongKey());
      }
      sinceMillis.put(position, loop.nowMillis());
      noted++;
    }
  }

  /** Takes as many as there is room for. */
  public void addAll(PositionList positions) {
    for (PositionList.Cursor each = positions.cursor(); each.peek() != PositionList.END; ) {
      if (sinceMillis.size() >= MOST) {
        overflowed = true;
        return;
      }
      add(each.take());
    }
  }

  /** Says whether it was missing. */
  public boolean remove(long position) {
    return sinceMillis.keySet().remove(position);
  }

  public boolean contains(long position) {
    return sinceMillis.containsKey(position);
  }

  /** Whether a body is missing, and was first missed less than this long ago. */
  public boolean isNewerThan(long millis, long position) {
    return contains(position) && loop.nowMillis() - sinceMillis.get(position) < millis;
  }

  public int size() {
    return sinceMillis.size();
  }

  /** The first few after a position, rising. */
  public long[] after(long position, int most) {
    LongArrayList found = new LongArrayList();
    LongIterator each = sinceMillis.keySet().iterator(position);
    while (found.size() < most && each.hasNext()) {
      found.add(each.nextLong());
    }
    return found.toLongArray();
  }

  /** Rises with each one that is added. */
  public long noted() {
    return noted;
  }

  /** Whether none is known to be missing, whether listed here or not. */
  public boolean isEmpty() {
    return sinceMillis.isEmpty() && !overflowed;
  }

  /** Whether some are missing that are not listed here. */
  public boolean hasOverflowed() {
    return overflowed;
  }

  /** To be called before all that a look at the files has found are added. */
  void recount() {
    overflowed = false;
  }

  /** Whether it is worth looking for those that were left out. */
  public boolean wantsRecount() {
    return overflowed && sinceMillis.size() < MOST / 2;
  }
}
