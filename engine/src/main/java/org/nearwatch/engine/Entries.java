package org.nearwatch.engine;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Index entries on their way into runs. Cuts and fences need them in {@link Curve} order. */
final class Entries {
  private long[] keys;

  /** For each entry: x, y, z and the record. */
  private int[] cells;

  private int size;

  Entries(int capacity) {
    keys = new long[Math.max(1, capacity)];
    cells = new int[4 * keys.length];
  }

  int size() {
    return size;
  }

  void clear() {
    size = 0;
  }

  void add(int x, int y, int z, int record) {
    add(Curve.key(x, y, z, record), x, y, z, record);
  }

  void addFrom(Entries source, int i) {
    int[] from = source.cells;
    add(source.keys[i], from[4 * i], from[4 * i + 1], from[4 * i + 2], from[4 * i + 3]);
  }

  private void add(long key, int x, int y, int z, int record) {
    if (size == keys.length) {
      keys = Arrays.copyOf(keys, 2 * size);
      cells = Arrays.copyOf(cells, 8 * size);
    }
    cells[4 * size] = x;
    cells[4 * size + 1] = y;
    cells[4 * size + 2] = z;
    cells[4 * size + 3] = record;
    keys[size++] = key;
  }

  /** The entries' indexes, in curve order. */
  int[] order() {
    int[] order = new int[size];
    Arrays.setAll(order, i -> i);
    LongArrays.radixSortIndirect(order, keys, 0, size, false);
    return order;
  }

  /**
   * Where to cut a range in two: within its middle half, at the border of the coarsest cell, so
   * that a leaf seldom spans the gap between two towns.
   */
  int cut(int from, int to) {
    int quarter = (to - from) / 4;
    int cut = from + quarter;
    for (int i = cut + 1; i <= to - quarter; i++) {
      if (Long.compareUnsigned(keys[i] ^ keys[i - 1], keys[cut] ^ keys[cut - 1]) > 0) {
        cut = i;
      }
    }
    return cut;
  }

  /** The key of the cell border between an entry and the one before it. */
  long fence(int i) {
    long border = keys[i] & -Long.highestOneBit(keys[i] ^ keys[i - 1]);
    return border > keys[i - 1] ? border : keys[i];
  }

  /** Appends a range to a run that has room for it, and returns the run. */
  int fill(Runs runs, int run, int from, int to) {
    for (int at = 4 * from; at < 4 * to; at += 4) {
      runs.append(run, cells[at], cells[at + 1], cells[at + 2], cells[at + 3]);
    }
    return run;
  }
}
