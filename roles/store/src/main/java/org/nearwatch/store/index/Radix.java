package org.nearwatch.store.index;

/** Sorts numbers by their keys in a few passes from front to back, and keeps the order of ties. */
final class Radix {
  private static final int BITS = 11;
  private static final int MASK = (1 << BITS) - 1;

  private Radix() {}

  /** Sorts both arrays in place, by the first. */
  static void sort(long[] keys, int[] values) {
    long varying = 0;
    boolean isSorted = true;
    for (int i = 1; i < keys.length; i++) {
      varying |= keys[i] ^ keys[0];
      isSorted &= keys[i - 1] <= keys[i];
    }
    if (isSorted) {
      return;
    }
    long[][] bothKeys = {keys, new long[keys.length]};
    int[][] bothValues = {values, new int[keys.length]};
    int from = 0;
    for (int shift = 0; shift < Long.SIZE; shift += BITS) {
      if ((varying >>> shift & MASK) != 0) {
        deal(shift, bothKeys[from], bothValues[from], bothKeys[1 - from], bothValues[1 - from]);
        from = 1 - from;
      }
    }
    System.arraycopy(bothKeys[from], 0, keys, 0, keys.length);
    System.arraycopy(bothValues[from], 0, values, 0, keys.length);
  }

  private static void deal(int shift, long[] keys, int[] values, long[] toKeys, int[] toValues) {
    int[] starts = new int[MASK + 2];
    for (long key : keys) {
      starts[digit(key, shift) + 1]++;
    }
    for (int digit = 0; digit < MASK; digit++) {
      starts[digit + 1] += starts[digit];
    }
    for (int i = 0; i < keys.length; i++) {
      int to = starts[digit(keys[i], shift)]++;
      toKeys[to] = keys[i];
      toValues[to] = values[i];
    }
  }

  private static int digit(long key, int shift) {
    return (int) ((key ^ Long.MIN_VALUE) >>> shift) & MASK;
  }
}
