package org.nearwatch.engine;

import org.nearwatch.core.wire.Bytes;

/**
 * A subscription's result: k <em>marks</em> in order, the worst first and vacant ones before all,
 * and then k <em>slots</em> in no order.
 *
 * <pre>
 * mark: int  | 0 | the rank's high 26 bits | its slot: 5 |
 * slot: long | 0, 0 | its low 33 bits | the position's high 29 |    then the position's low 24
 * </pre>
 *
 * <p>A post is placed by the marks alone unless one ties with it, and takes the slot of the entry
 * that it pushes out. So an insertion waits for a quarter of the result's bytes, and writes one
 * slot without waiting.
 *
 * <p>No bit is lost. A position has 53 bits. A rank is zero or lies between 2^-124 and just over 4,
 * as the two closest places, beside a pole, are 2^-59 apart; so it needs no sign and only seven
 * bits of exponent. Those 59 bits are its <em>key</em>. Entries compare by key, then by position.
 *
 * <p>A vacant entry holds the subscription's reach, as a bound that a post must beat. So the worst
 * entry alone turns a post away and sizes the circle, whether the list is full, capped or has lost
 * posts. With spares, the k here counts them too.
 *
 * <p>A result is the k least of a <em>set</em> of entries. So posts may be offered in any order and
 * any number of times, which lets the engine work word by word instead of post by post.
 */
final class ResultSlots {
  static final int MARK_BYTES = Integer.BYTES;
  private static final int SLOT_BYTES = 11;
  static final int ENTRY_BYTES = MARK_BYTES + SLOT_BYTES;

  /** Positions lie below this. */
  static final long POSITION_LIMIT = 1L << 53;

  /** No record has this position, so a bound with it holds every entry with its key. */
  static final long ANY_POSITION = POSITION_LIMIT - 1;

  /** The key of a bound that holds the globe. */
  static final long EVERYWHERE = (1L << 59) - 1;

  /** No two places are as far apart. */
  static final double PAST_ANTIPODE = 4.000001;

  private static final int SLOT_BITS = 5;
  private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;
  private static final int LOW_KEY_BITS = 33;
  private static final long LOW_KEY_MASK = (1L << LOW_KEY_BITS) - 1;
  private static final int HIGH_POSITION_BITS = 29;
  private static final int LOW_POSITION_BITS = 24;
  private static final long RANK_BIAS = Double.doubleToRawLongBits(0x1p-125);
  private static final int VACANT = Integer.MAX_VALUE & ~SLOT_MASK;

  /** Marks that differ only below this bit have ranks within 2% of each other, and one code. */
  private static final int CODE_SHIFT = 18;

  private static final byte[] CODES = new byte[(VACANT >>> CODE_SHIFT) + 1];

  static {
    for (int i = 0; i < CODES.length; i++) {
      CODES[i] = (byte) Balls.codeOfBound(boundOf(((i + 1) << CODE_SHIFT) - 1));
    }
  }

  private ResultSlots() {}

  static long key(double rank) {
    return Math.max(0, Double.doubleToRawLongBits(rank) - RANK_BIAS);
  }

  /** The key of a bound, whose rank may be infinite. */
  static long boundKey(double rank) {
    return rank < PAST_ANTIPODE ? key(rank) : EVERYWHERE;
  }

  static double rank(long key) {
    if (key == EVERYWHERE) {
      return Double.POSITIVE_INFINITY;
    }
    return key == 0 ? 0 : Double.longBitsToDouble(key + RANK_BIAS);
  }

  /** A key's mark, but for its slot. */
  private static int markOf(long key) {
    return (int) (key >>> LOW_KEY_BITS) << SLOT_BITS;
  }

  static int mark(byte[] page, int at, int entry) {
    return Bytes.getInt(page, at + MARK_BYTES * entry);
  }

  private static void setMark(byte[] page, int at, int entry, int mark) {
    Bytes.setInt(page, at + MARK_BYTES * entry, mark);
  }

  static void clear(byte[] page, int at, int k) {
    for (int entry = 0; entry < k; entry++) {
      setMark(page, at, entry, VACANT | entry);
    }
  }

  /** At least the rank of an entry with this mark, by two millionths at most. */
  static double boundOf(int mark) {
    return mark >= VACANT
        ? Double.POSITIVE_INFINITY
        : rank((long) (mark >>> SLOT_BITS) << LOW_KEY_BITS | LOW_KEY_MASK);
  }

  /** The code of one of the {@link Balls} that reaches an entry with this mark. */
  static int codeOf(int mark) {
    return Balls.code(CODES[mark >>> CODE_SHIFT]);
  }

  /** Whether the mark is that of a vacant entry with no bound, whose slot may hold anything. */
  static boolean isBoundless(int mark) {
    return mark >= VACANT;
  }

  static int slotOf(int mark) {
    return mark & SLOT_MASK;
  }

  private static int slot(int at, int k, int mark) {
    return at + MARK_BYTES * k + SLOT_BYTES * (mark & SLOT_MASK);
  }

  /** The key of the entry with this mark. */
  static long key(byte[] page, int at, int k, int mark) {
    return (long) (mark >>> SLOT_BITS) << LOW_KEY_BITS
        | Bytes.getLong(page, slot(at, k, mark)) >>> HIGH_POSITION_BITS;
  }

  static long position(byte[] page, int at, int k, int mark) {
    int slot = slot(at, k, mark);
    return (Bytes.getLong(page, slot) & (1 << HIGH_POSITION_BITS) - 1) << LOW_POSITION_BITS
        | Bytes.getInt(page, slot + SLOT_BYTES - Integer.BYTES) >>> Byte.SIZE;
  }

  /** Positive if the entry is worse than the post with this key and position, 0 if it is that. */
  static int compare(byte[] page, int at, int k, int mark, long key, long position) {
    int difference = (mark & ~SLOT_MASK) - markOf(key);
    return difference != 0 ? difference : compareSlot(page, at, k, mark, key, position);
  }

  private static int compareSlot(byte[] page, int at, int k, int mark, long key, long position) {
    long own = key(page, at, k, mark);
    return own != key
        ? Long.compare(own, key)
        : Long.compare(position(page, at, k, mark), position);
  }

  /**
   * Inserts a post that beats the worst entry, which it pushes out.
   *
   * @return how many entries are nearer, or -1 if the result has the post already
   */
  static int insert(byte[] page, int at, int k, long key, long position) {
    int worst = mark(page, at, 0);
    int mark = markOf(key) | (worst & SLOT_MASK);
    int last = at + MARK_BYTES * (k - 1);
    int gap = at;
    for (; gap != last; gap += MARK_BYTES) {
      int next = Bytes.getInt(page, gap + MARK_BYTES);
      if (next <= (mark | SLOT_MASK)) {
        int order = compare(page, at, k, next, key, position);
        if (order < 0) {
          break;
        }
        if (order == 0) {
          System.arraycopy(page, at, page, at + MARK_BYTES, gap - at);
          Bytes.setInt(page, at, worst);
          return -1;
        }
      }
      Bytes.setInt(page, gap, next);
    }
    Bytes.setInt(page, gap, mark);
    fill(page, slot(at, k, mark), key, position);
    return (last - gap) / MARK_BYTES;
  }

  /** Whether some entry, vacant or not, may have this key. It reads only the marks. */
  static boolean mayHave(byte[] page, int at, int k, long key) {
    int wanted = markOf(key);
    for (int mark = at, end = at + MARK_BYTES * k; mark != end; mark += MARK_BYTES) {
      int excess = Bytes.getInt(page, mark) - wanted;
      if (excess <= SLOT_MASK) {
        return excess >= 0;
      }
    }
    return false;
  }

  /** Makes an entry the worst, and moves those that were worse up by one. */
  static void demote(byte[] page, int at, int entry) {
    int mark = mark(page, at, entry);
    System.arraycopy(page, at, page, at + MARK_BYTES, MARK_BYTES * entry);
    setMark(page, at, 0, mark);
  }

  /** Overwrites an entry. The caller sees to the order. */
  static void set(byte[] page, int at, int k, int entry, long key, long position) {
    int mark = markOf(key) | (mark(page, at, entry) & SLOT_MASK);
    setMark(page, at, entry, mark);
    fill(page, slot(at, k, mark), key, position);
  }

  private static void fill(byte[] page, int slot, long key, long position) {
    Bytes.setInt(page, slot + SLOT_BYTES - Integer.BYTES, (int) position << Byte.SIZE);
    Bytes.setLong(
        page, slot, (key & LOW_KEY_MASK) << HIGH_POSITION_BITS | position >>> LOW_POSITION_BITS);
  }
}
