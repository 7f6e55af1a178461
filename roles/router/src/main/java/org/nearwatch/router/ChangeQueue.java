package org.nearwatch.router;

import java.util.Arrays;
import org.nearwatch.core.geo.Box;
import org.nearwatch.engine.RadixSort;

/** The changes that wait for a {@link BoxTable}. Those of one term always keep their order. */
final class ChangeQueue {
  /** Two passes of the sort. Terms that share these bits are few, and merely come mixed. */
  private static final int SORTED_BITS = 22;

  /** The change's box joins the one that is there, and does not replace it. */
  private static final long ADDS = 1L << 31;

  private final int usualCapacity;

  /** For each change: its term, and below that {@link #ADDS} and the index of its slot and box. */
  private long[] keys;

  private char[] slots;
  private long[] boxes;
  private int size;

  ChangeQueue(int usualCapacity) {
    this.usualCapacity = usualCapacity;
    keys = new long[usualCapacity];
    slots = new char[usualCapacity];
    boxes = new long[usualCapacity];
  }

  void add(int slot, int term, long box, boolean adds) {
    if (size == keys.length) {
      resize(2 * size);
    }
    keys[size] = (long) term << Integer.SIZE | (adds ? ADDS : 0) | size;
    slots[size] = (char) slot;
    boxes[size++] = box;
  }

  int size() {
    return size;
  }

  int term(int change) {
    return (int) (keys[change] >> Integer.SIZE);
  }

  int slot(int change) {
    return slots[index(change)];
  }

  long box(int change) {
    return boxes[index(change)];
  }

  boolean adds(int change) {
    return (keys[change] & ADDS) != 0;
  }

  private int index(int change) {
    return (int) (keys[change] & (ADDS - 1));
  }

  /** A run is one term's new boxes. A removal stands alone, since it may end its term. */
  int endOfRun(int first) {
    int end = first + 1;
    while (end < size
        && term(end) == term(first)
        && box(first) != Box.EMPTY
        && box(end) != Box.EMPTY) {
      end++;
    }
    return end;
  }

  /** Brings each term's changes together, if there are more than usual. */
  void sort() {
    if (size > usualCapacity) {
      long[] used = size == keys.length ? keys : Arrays.copyOf(keys, size);
      long[] sorted = RadixSort.byBits(used, Long.SIZE - SORTED_BITS, Long.SIZE);
      System.arraycopy(sorted, 0, keys, 0, size);
    }
  }

  void clear() {
    size = 0;
  }

  /** Gives back the room that a long queue took. It must be empty. */
  void trim() {
    if (keys.length > usualCapacity) {
      resize(usualCapacity);
    }
  }

  private void resize(int capacity) {
    keys = Arrays.copyOf(keys, capacity);
    slots = Arrays.copyOf(slots, capacity);
    boxes = Arrays.copyOf(boxes, capacity);
  }
}
