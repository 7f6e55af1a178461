package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * A growing list of docs for each of many keys, all in one array, so that the collector has nothing
 * to follow.
 *
 * <pre>
 *   a list:  size  where its docs are  the last of them
 * </pre>
 *
 * <p>Its docs lie in a row, which moves to one of twice the length when it is full.
 */
final class Chains {
  private static final int ROW = 1;
  private static final int LAST = 2;
  private static final int HEAD = 3;

  /** In a table that has just doubled. */
  private static final int KEY_BYTES = 22;

  /** The docs that a key had when this was made. It needs no lock against later ones. */
  static final class Cursor {
    private final int[] cells;
    private final int end;
    private int at;

    private Cursor(int[] cells, int size, int row) {
      this.cells = cells;
      at = row;
      end = row + size;
    }

    boolean hasNext() {
      return at < end;
    }

    int next() {
      return cells[at++];
    }

    /** Passes over docs whose cells are outside a range, up to so many, and says how many. */
    int skip(int[] coarse, CoarseCells.Range range, int most) {
      int from = at;
      int to = Math.min(end, from + most);
      int next = from;
      while (next < to && !range.has(coarse[cells[next]])) {
        next++;
      }
      at = next;
      return next - from;
    }
  }

  /** A key that is missing leads to cell 0, a list that stays empty. */
  private final Int2IntOpenHashMap lists = new Int2IntOpenHashMap();

  private int[] cells = new int[HEAD];
  private int used = HEAD;

  /** Docs come in order, and one may come again. */
  void add(int key, int doc) {
    int list = lists.get(key);
    if (list == 0) {
      list = take(HEAD);
      lists.put(key, list);
    }
    int size = cells[list];
    if (size > 0 && cells[list + LAST] == doc) {
      return;
    }
    if ((size & (size - 1)) == 0) {
      int row = take(Math.max(1, 2 * size));
      System.arraycopy(cells, cells[list + ROW], cells, row, size);
      cells[list + ROW] = row;
    }
    cells[cells[list + ROW] + size] = doc;
    cells[list + LAST] = doc;
    cells[list]++;
  }

  private int take(int count) {
    used += count;
    if (used > cells.length) {
      cells = Arrays.copyOf(cells, used + used / 2);
    }
    return used - count;
  }

  void clear() {
    lists.clear();
    Arrays.fill(cells, 0, used, 0);
    used = HEAD;
  }

  int size(int key) {
    return cells[lists.get(key)];
  }

  Cursor of(int key) {
    return at(lists.get(key));
  }

  private Cursor at(int list) {
    return new Cursor(cells, cells[list], cells[list + ROW]);
  }

  Sorted all() {
    long[] heads = new long[lists.size()];
    int count = 0;
    for (Int2IntMap.Entry each : Int2IntMaps.fastIterable(lists)) {
      heads[count++] = (long) each.getIntKey() << Integer.SIZE | each.getIntValue();
    }
    LongArrays.radixSort(heads);
    return new Sorted() {
      private int passed;
      private Cursor docs = at(0);

      @Override
      boolean next() {
        if (!docs.hasNext() && passed < heads.length) {
          key = heads[passed] >> Integer.SIZE;
          docs = at((int) heads[passed++]);
        }
        return docs.hasNext() && take(key, docs.next());
      }
    };
  }

  /** The heap that it takes. */
  long bytes() {
    return 3L * Integer.BYTES / 2 * (used - HEAD) + (long) KEY_BYTES * lists.size();
  }
}
