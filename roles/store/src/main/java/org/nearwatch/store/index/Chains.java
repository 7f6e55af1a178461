package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;

/**
 * A growing list of docs for each of many keys, all in one array, so that the collector has nothing
 * to follow.
 *
 * <pre>
 *   a list:  size  its last link  its first link
 *   a link:  doc  the next link
 * </pre>
 */
final class Chains {
  private static final int LAST = 1;
  private static final int FIRST = 2;
  private static final int LINK = 2;

  /** In a table that has just doubled. */
  private static final int KEY_BYTES = 22;

  /** The docs that a key had when this was made. It needs no lock against later ones. */
  static final class Cursor {
    private final int[] cells;
    private int left;
    private int link;

    private Cursor(int[] cells, int left, int link) {
      this.cells = cells;
      this.left = left;
      this.link = link;
    }

    boolean hasNext() {
      return left > 0;
    }

    int next() {
      int doc = cells[link];
      link = cells[link + 1];
      left--;
      return doc;
    }
  }

  /** A key that is missing leads to cell 0, a list that stays empty. */
  private final Int2IntOpenHashMap lists = new Int2IntOpenHashMap();

  private int[] cells = new int[FIRST + LINK];
  private int used = 1;

  /** Docs come in order, and one may come again. */
  void add(int key, int doc) {
    if (used + FIRST + LINK > cells.length) {
      cells = Arrays.copyOf(cells, 2 * cells.length);
    }
    int list = lists.get(key);
    if (list == 0) {
      list = used;
      lists.put(key, list);
      used += FIRST;
    } else if (cells[cells[list + LAST]] == doc) {
      return;
    } else {
      cells[cells[list + LAST] + 1] = used;
    }
    cells[list]++;
    cells[list + LAST] = used;
    cells[used] = doc;
    used += LINK;
  }

  int size(int key) {
    return cells[lists.get(key)];
  }

  Cursor of(int key) {
    int list = lists.get(key);
    return new Cursor(cells, cells[list], list + FIRST);
  }

  /** The heap that it takes. */
  long bytes() {
    return 2L * Integer.BYTES * (used - 1) + (long) KEY_BYTES * lists.size();
  }
}
