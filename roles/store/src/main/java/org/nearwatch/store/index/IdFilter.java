package org.nearwatch.store.index;

/**
 * A Bloom filter of a segment's ids, on the heap. Every new post is looked up, and nearly none is
 * found, so this spares a read of each segment for each post. It is part of the format.
 */
record IdFilter(long[] cells) {
  /** With four bits for an id, about one answer in 200 is a wrong yes. */
  private static final int IDS_A_CELL = 4;

  IdFilter(int ids) {
    this(new long[ids / IDS_A_CELL + 1]);
  }

  void add(long key) {
    cells[cell(key)] |= bits(key);
  }

  boolean mayHave(long key) {
    return lacks(key) == 0;
  }

  /** Those of a key's bits that it does not have. */
  long lacks(long key) {
    return ~cells[cell(key)] & bits(key);
  }

  private int cell(long key) {
    return (int) Math.unsignedMultiplyHigh(key, cells.length);
  }

  /** The lowest bits of a key may have chosen its shard, and the highest choose its cell. */
  private static long bits(long key) {
    return 1L << (key >>> 8) | 1L << (key >>> 14) | 1L << (key >>> 20) | 1L << (key >>> 26);
  }
}
