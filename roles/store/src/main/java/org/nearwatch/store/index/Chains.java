package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * A growing list of docs for each of many keys, in two arrays, so that the collector has nothing to
 * follow and a key costs one miss of the processor's cache.
 *
 * <pre>
 *   a slot of the hash table:  key  size, or 0 if it is empty  where its docs are  the last of them
 * </pre>
 *
 * <p>A key's docs lie in a row, which moves to one of twice the length when it is full.
 */
final class Chains {
  private static final int SIZE = 1;
  private static final int ROW = 2;
  private static final int LAST = 3;
  private static final int SLOT = 4;

  /** In a table that has just doubled. */
  private static final int KEY_BYTES = 43;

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

    /** Passes over the docs before one. */
    void skipTo(int doc) {
      int found = doc == 0 ? at : Arrays.binarySearch(cells, at, end, doc);
      at = Math.max(found, ~found);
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

  private int[] slots = new int[2 * SLOT];
  private int keys;
  private int[] cells = {};
  private int used;

  /** Keeps the reads that only warm the cache from being left out. */
  @SuppressWarnings("unused")
  private int warmth;

  /** Brings some keys' slots into the processor's cache, so that those misses overlap. */
  void warm(IntArrayList some) {
    int sum = 0;
    for (int i = 0; i < some.size(); i++) {
      sum += slots[home(some.getInt(i))];
    }
    warmth = sum;
  }

  void addAll(IntArrayList some, int doc) {
    warm(some);
    for (int i = 0; i < some.size(); i++) {
      add(some.getInt(i), doc);
    }
  }

  /** Docs come in order, and one may come again. */
  void add(int key, int doc) {
    int slot = slotOf(key);
    int size = slots[slot + SIZE];
    if (size > 0 && slots[slot + LAST] == doc) {
      return;
    }
    if ((size & (size - 1)) == 0) {
      int row = take(Math.max(1, 2 * size));
      System.arraycopy(cells, slots[slot + ROW], cells, row, size);
      slots[slot + ROW] = row;
    }
    cells[slots[slot + ROW] + size] = doc;
    slots[slot] = key;
    slots[slot + SIZE]++;
    slots[slot + LAST] = doc;
    if (size == 0 && ++keys > slots.length / SLOT * 3 / 4) {
      grow();
    }
  }

  private int home(int key) {
    long share = Integer.toUnsignedLong(HashCommon.mix(key)) * (slots.length / SLOT);
    return SLOT * (int) (share >>> Integer.SIZE);
  }

  /** Its own, or else an empty one. */
  private int slotOf(int key) {
    int slot = home(key);
    while (slots[slot + SIZE] > 0 && slots[slot] != key) {
      slot = (slot + SLOT) & (slots.length - 1);
    }
    return slot;
  }

  private void grow() {
    int[] old = slots;
    slots = new int[2 * old.length];
    for (int slot = 0; slot < old.length; slot += SLOT) {
      if (old[slot + SIZE] > 0) {
        System.arraycopy(old, slot, slots, slotOf(old[slot]), SLOT);
      }
    }
  }

  private int take(int count) {
    used += count;
    if (used > cells.length) {
      cells = Arrays.copyOf(cells, used + used / 2);
    }
    return used - count;
  }

  void clear() {
    Arrays.fill(slots, 0);
    keys = 0;
    used = 0;
  }

  int size(int key) {
    return slots[slotOf(key) + SIZE];
  }

  Cursor of(int key) {
    int slot = slotOf(key);
    return new Cursor(cells, slots[slot + SIZE], slots[slot + ROW]);
  }

  Cursor[] of(int[] some) {
    Cursor[] cursors = new Cursor[some.length];
    Arrays.setAll(cursors, i -> of(some[i]));
    return cursors;
  }

  Sorted all() {
    long[] sorted = new long[keys];
    int[] heads = new int[keys];
    for (int slot = 0, count = 0; slot < slots.length; slot += SLOT) {
      if (slots[slot + SIZE] > 0) {
        sorted[count] = (long) slots[slot] << Integer.SIZE;
        heads[count++] = slot;
      }
    }
    Radix.sort(sorted, heads);
    // In a pass of its own, so that the misses overlap.
    int[] sizes = new int[keys];
    for (int i = 0; i < keys; i++) {
      sizes[i] = slots[heads[i] + SIZE];
      heads[i] = slots[heads[i] + (sizes[i] == 1 ? LAST : ROW)];
    }
    return new Sorted() {
      private int list;
      private int passed;

      @Override
      boolean next() {
        if (list < keys && passed == sizes[list]) {
          list++;
          passed = 0;
        }
        if (list == keys) {
          return false;
        }
        int next = sizes[list] == 1 ? heads[list] : cells[heads[list] + passed];
        passed++;
        return take(sorted[list] >> Integer.SIZE, next);
      }
    };
  }

  /** The heap that it takes. */
  long bytes() {
    return 3L * Integer.BYTES / 2 * used + (long) KEY_BYTES * keys;
  }
}
