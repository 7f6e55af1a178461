package org.nearwatch.engine;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Index entries on their way into runs. Cuts and fences need them in {@link Curve} order. */
final class Entries {
  private long[] keys;

  /** For each entry: x, y, z and the record. */
  private int[] cells;

  /** Empty until an entry has one of the {@link Gates}. */
  private long[] gates = {};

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

  int coordinate(int i, int axis) {
    return cells[4 * i + axis];
  }

  int record(int i) {
    return cells[4 * i + 3];
  }

  long gate(int i) {
    return i < gates.length ? gates[i] : Gates.NONE;
  }

  boolean hasGates(int from, int to) {
    for (int i = from; i < Math.min(to, gates.length); i++) {
      if (gates[i] != Gates.NONE) {
        return true;
      }
    }
    return false;
  }

  void add(int x, int y, int z, int record, long gate) {
    add(0, x, y, z, record, gate);
  }

  /** Adds a subscription's ball, with the given code for its radius. */
  void add(byte[] page, int record, int code, long gate) {
    int at = Arena.at(record);
    int z = Balls.withCode(Subscriptions.coordinate(page, at, 2), code);
    add(
        Subscriptions.coordinate(page, at, 0),
        Subscriptions.coordinate(page, at, 1),
        z,
        record,
        gate);
  }

  void addFrom(Entries source, int i) {
    int[] from = source.cells;
    add(
        source.keys[i],
        from[4 * i],
        from[4 * i + 1],
        from[4 * i + 2],
        from[4 * i + 3],
        source.gate(i));
  }

  private void add(long key, int x, int y, int z, int record, long gate) {
    if (size == keys.length) {
      keys = Arrays.copyOf(keys, 2 * size);
      cells = Arrays.copyOf(cells, 8 * size);
    }
    if (gate != gate(size)) {
      gates = size < gates.length ? gates : Arrays.copyOf(gates, keys.length);
      gates[size] = gate;
    }
    cells[4 * size] = x;
    cells[4 * size + 1] = y;
    cells[4 * size + 2] = z;
    cells[4 * size + 3] = record;
    keys[size++] = key;
  }

  /** Works out the entries' keys, and returns their indexes in curve order. */
  int[] order() {
    int[] order = new int[size];
    for (int i = 0; i < size; i++) {
      keys[i] = Curve.key(coordinate(i, 0), coordinate(i, 1), coordinate(i, 2), record(i), gate(i));
      order[i] = i;
    }
    LongArrays.radixSortIndirect(order, keys, 0, size, false);
    return order;
  }

  /** A copy in curve order. */
  Entries sorted() {
    Entries sorted = new Entries(size);
    for (int i : order()) {
      sorted.addFrom(this, i);
    }
    return sorted;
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
}
