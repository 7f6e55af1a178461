package org.nearwatch.engine;

import org.nearwatch.core.wire.Bytes;

/**
 * A subscription's result: k entries of 14 bytes, the worst first and vacant ones before all.
 *
 * <pre>entry: | key: long = rank (59 bits), high 5 bits of the position | low 48 bits of it |</pre>
 *
 * <p>No bit is lost. A position has 53 bits. A rank is zero or lies between 2^-124 and just over 4,
 * as the two closest places, beside a pole, are 2^-59 apart; so it needs no sign and only seven
 * bits of exponent. Entries compare as unsigned numbers: by rank, then by position.
 *
 * <p>A result is the k least of a <em>set</em> of entries. So posts may be offered in any order and
 * any number of times, which lets the engine work word by word instead of post by post.
 */
final class Results {
  static final int ENTRY_BYTES = 14;

  /** Positions lie below this. */
  static final long POSITION_LIMIT = 1L << 53;

  private static final int HIGH_BITS = 5;
  private static final int LOW_BITS = 48;
  private static final long LOW_MASK = (1L << LOW_BITS) - 1;
  private static final long RANK_BIAS = Double.doubleToRawLongBits(0x1p-125);
  private static final long VACANT = -1;

  private Results() {}

  static long key(double rank, long position) {
    long squeezed = Math.max(0, Double.doubleToRawLongBits(rank) - RANK_BIAS);
    return squeezed << HIGH_BITS | position >>> LOW_BITS;
  }

  static void clear(byte[] page, int at, int k) {
    for (int i = 0; i < k; i++) {
      Bytes.setLong(page, at + i * ENTRY_BYTES, VACANT);
    }
  }

  /** The entry's rank, which is infinite if it is vacant. */
  static double rank(byte[] page, int entry) {
    long key = Bytes.getLong(page, entry);
    if (key == VACANT) {
      return Double.POSITIVE_INFINITY;
    }
    long squeezed = key >>> HIGH_BITS;
    return squeezed == 0 ? 0 : Double.longBitsToDouble(squeezed + RANK_BIAS);
  }

  static long position(byte[] page, int entry) {
    return (Bytes.getLong(page, entry) & (1 << HIGH_BITS) - 1) << LOW_BITS | low(page, entry);
  }

  /** Positive if the entry is worse than the post with this key and position, 0 if it is that. */
  static int compare(byte[] page, int entry, long key, long position) {
    long own = Bytes.getLong(page, entry);
    return own != key
        ? Long.compareUnsigned(own, key)
        : Long.compare(low(page, entry), position & LOW_MASK);
  }

  /**
   * Inserts a post that beats the entry at {@code first}, which it pushes out.
   *
   * @param end where the last entry ends
   * @return false if the result has the post already
   */
  static boolean insert(byte[] page, int first, int end, long key, long position) {
    int next = first + ENTRY_BYTES;
    while (next < end && Long.compareUnsigned(Bytes.getLong(page, next), key) > 0) {
      next += ENTRY_BYTES;
    }
    for (; next < end && Bytes.getLong(page, next) == key; next += ENTRY_BYTES) {
      long later = low(page, next) - (position & LOW_MASK);
      if (later == 0) {
        return false;
      }
      if (later < 0) {
        break;
      }
    }
    int entry = next - ENTRY_BYTES;
    System.arraycopy(page, first + ENTRY_BYTES, page, first, entry - first);
    Bytes.setLong(page, entry + 6, position << 16);
    Bytes.setLong(page, entry, key);
    return true;
  }

  /** Whether the entries are in order, with possible ranks and positions in (after, last]. */
  static boolean areSound(byte[] data, int from, int to, long after, long last) {
    for (int entry = from; entry < to; entry += ENTRY_BYTES) {
      long position = position(data, entry);
      long key = Bytes.getLong(data, entry);
      if (position <= after
          || position > last
          || rank(data, entry) > 4.000001
          || (entry > from && compare(data, entry - ENTRY_BYTES, key, position) <= 0)) {
        return false;
      }
    }
    return true;
  }

  private static long low(byte[] page, int entry) {
    return Bytes.getLong(page, entry + 6) >>> 16;
  }
}
