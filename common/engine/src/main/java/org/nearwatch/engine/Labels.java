package org.nearwatch.engine;

import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireWriter;

/**
 * What a term's list keeps besides its entries. A list is a block that starts with a label and goes
 * on with its <em>root</em>, which is one of the {@link Leaves} or of the {@link Directories}.
 *
 * <pre>
 *  0 | word length: 16 bits | widest: 8 | probes: 6 | stale: 1 | has a directory: 1 |
 *  1 the word, in chunks of two ints
 *    the root
 * </pre>
 *
 * <p>A term with one subscription is thus a single block of 36 bytes.
 */
final class Labels {
  private static final int LENGTH_MASK = 0xffff;
  private static final int WIDEST_SHIFT = 16;
  private static final int PROBES_SHIFT = 24;

  /** All that its six bits hold, which is above the highest price of a box. */
  private static final int MOST_PROBES = 63;

  private static final int STALE = 1 << 30;
  private static final int DIRECTORY = 1 << 31;

  private final Slab slab;

  Labels(Slab slab) {
    this.slab = slab;
  }

  /**
   * Eight bytes of a word, or all that are left, as a number. It reads up to seven bytes before the
   * word, which all but a loose term have.
   */
  static long chunk(byte[] data, int from, int left) {
    int length = Math.min(left, Long.BYTES);
    if (from + length < Long.BYTES) {
      long bytes = 0;
      for (int i = length - 1; i >= 0; i--) {
        bytes = (bytes << Byte.SIZE) | Byte.toUnsignedLong(data[from + i]);
      }
      return bytes;
    }
    long bytes = Bytes.getLong(data, from + length - Long.BYTES);
    return length == 0 ? 0 : bytes >>> (Long.SIZE - Byte.SIZE * length);
  }

  /** The ints that a label takes. */
  static int units(int wordLength) {
    return 1 + ((wordLength + Long.BYTES - 1) >> 3 << 1);
  }

  int wordLength(int list) {
    return slab.ints[list] & LENGTH_MASK;
  }

  int root(int list) {
    return list + units(wordLength(list));
  }

  boolean hasDirectory(int list) {
    return slab.ints[list] < 0;
  }

  /** The code of the widest ball when the term's box was last worked out. */
  int widest(int list) {
    return Balls.code(slab.ints[list] >> WIDEST_SHIFT);
  }

  /** The probes since then, up to 63. */
  int probes(int list) {
    return slab.ints[list] >>> PROBES_SHIFT & MOST_PROBES;
  }

  void addProbes(int list, int count) {
    slab.ints[list] += Math.min(count, MOST_PROBES - probes(list)) << PROBES_SHIFT;
  }

  /** Whether a new box for the term would be much narrower than the last. */
  boolean isStale(int list) {
    return (slab.ints[list] & STALE) != 0;
  }

  void setStale(int list, boolean stale) {
    slab.ints[list] = (slab.ints[list] & ~STALE) | (stale ? STALE : 0);
  }

  /** Notes a new box: it is not stale, and has had no probes. */
  void setWidest(int list, int code) {
    slab.ints[list] =
        (slab.ints[list] & (DIRECTORY | LENGTH_MASK)) | Balls.code(code) << WIDEST_SHIFT;
  }

  /** Whether the list keeps a word of this length that starts with this {@link #chunk}. */
  boolean startsWith(int list, int length, long chunk) {
    return ((wordLength(list) ^ length) | (slab.getLong(list + 1) ^ chunk)) == 0;
  }

  /** Whether the list keeps exactly this word. */
  boolean keeps(int list, byte[] data, int from, int length) {
    boolean same = wordLength(list) == length;
    for (int i = 0; same && i < length; i += Long.BYTES) {
      same = slab.getLong(list + 1 + i / 4) == chunk(data, from + i, length - i);
    }
    return same;
  }

  void writeWord(int list, WireWriter out) {
    int end = out.size() + wordLength(list);
    for (int chunk = list + 1; out.size() < end; chunk += 2) {
      out.i64(slab.getLong(chunk));
    }
    out.truncate(end);
  }

  /** A list whose root, of so many ints, is yet to be written. */
  int create(byte[] word, int from, int length, boolean directory, int rootUnits) {
    int list = slab.allocate(units(length) + rootUnits);
    slab.ints[list] = length | Balls.EVERYWHERE << WIDEST_SHIFT | (directory ? DIRECTORY : 0);
    for (int i = 0; i < length; i += Long.BYTES) {
      slab.setLong(list + 1 + i / 4, chunk(word, from + i, length - i));
    }
    return list;
  }

  /** The same, to take the place of {@code model}. */
  int createLike(int model, boolean directory, int rootUnits) {
    int units = units(wordLength(model));
    int list = slab.allocate(units + rootUnits);
    System.arraycopy(slab.ints, model, slab.ints, list, units);
    slab.ints[list] = (slab.ints[list] & ~DIRECTORY) | (directory ? DIRECTORY : 0);
    return list;
  }

  void free(int list, int rootUnits) {
    slab.free(list, units(wordLength(list)) + rootUnits);
  }
}
