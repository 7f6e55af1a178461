package org.nearwatch.engine;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.AttributeCodes;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.Terms;

/**
 * A <em>gate</em> is one condition of a {@code where} in eight bytes, so that a leaf can turn a
 * post away without reading the subscription. It admits all that meet the condition, and a few
 * more.
 *
 * <pre>
 *   | name's hash: 14 bits | rare: 1 | 0 | least code: 24 | greatest code: 24 |
 *   | name's hash: 14 bits | rare: 1 | 1 | two bits for each of several codes: 48 |
 * </pre>
 *
 * <p>An instance has the {@link AttributeCodes} of a batch's posts and removes. Each is read when
 * it first meets a gate, once for all the engines of a thread.
 */
final class Gates {
  /** What a subscription has that is not {@link Picky}. It admits all. */
  static final long NONE = 0;

  /** For one that is picky about something other than attributes. It admits all too. */
  static final long OPEN = 1;

  private static final int CODE_BITS = 24;
  private static final int CODE_MASK = (1 << CODE_BITS) - 1;
  private static final int SET_BITS = 2 * CODE_BITS;
  private static final long IS_SET = 1L << SET_BITS;
  private static final long IS_RARE = IS_SET << 1;
  private static final int NAME_SHIFT = SET_BITS + 2;

  // In place of a post's code.
  private static final int ABSENT = -1;
  private static final int UNKNOWN = -2;

  private @Nullable Object filling;

  /** For each record, where its pairs begin, or 0 until they have been read. */
  private final IntArrayList starts = new IntArrayList();

  /** For each record that has been read: where its pairs end, and pairs of a name and a code. */
  private final IntArrayList pairs = new IntArrayList();

  static long of(AttributeCodes.Condition condition) {
    int[] ranges = condition.ranges();
    long gate = (long) name(condition.name()) << NAME_SHIFT;
    if (ranges.length == 2) {
      return gate | (long) code(ranges[0]) << CODE_BITS | code(ranges[1]);
    }
    for (int value : ranges) {
      gate |= IS_SET | bits(code(value));
    }
    return gate;
  }

  static boolean listsValues(AttributeCodes.Condition condition) {
    return condition.ranges()[0] == condition.ranges()[1];
  }

  /** The gate of a condition that {@link #listsValues} which few posts have. */
  static long ofRare(AttributeCodes.Condition condition) {
    return listsValues(condition) ? of(condition) | IS_RARE : NONE;
  }

  static boolean isRare(long gate) {
    return (gate & IS_RARE) != 0;
  }

  /** The key in {@link Values} for a name and a value, given as {@link AttributeCodes}. */
  static long valueKey(int name, int code) {
    return pair(name(name), code(code));
  }

  private static long pair(long name, int code) {
    return Terms.mix(name << CODE_BITS | code);
  }

  /** The marks of all a post's values together. */
  long marksOf(RecordBatch batch, int post, TermMarks marks) {
    int from = read(batch, post);
    int[] known = pairs.elements();
    int to = known[from - 1];
    long all = from == to && batch.kind(post) == RecordKind.REMOVE ? -1 : 0;
    for (int at = from; at < to; at += 2) {
      all |= marks.get(pair(known[at], known[at + 1]));
    }
    return all;
  }

  private static int name(int hash) {
    return Math.max(1, hash >>> (NAME_SHIFT - Integer.SIZE));
  }

  /** It keeps the order, and is never negative. */
  private static int code(int full) {
    return (full ^ Integer.MIN_VALUE) >>> (Integer.SIZE - CODE_BITS);
  }

  private static long bits(int code) {
    int hash = code * 0x9e3779b9;
    return (1L << (((hash >>> 22) * SET_BITS) >> 10))
        | (1L << ((((hash >>> 12) & 1023) * SET_BITS) >> 10));
  }

  /**
   * Those of a leaf's hits whose gates admit a post. The gates are at {@code first} in the slab.
   */
  long admit(RecordBatch batch, int post, Slab slab, int first, long hits) {
    long refused = 0;
    int name = 0;
    int code = UNKNOWN;
    for (long left = hits; left != 0; left &= left - 1) {
      long gate = slab.getLong(first + 2 * Long.numberOfTrailingZeros(left));
      if (gate >>> NAME_SHIFT != name) {
        name = (int) (gate >>> NAME_SHIFT);
        code = find(batch, post, name);
      }
      refused |= admits(gate, code) ? 0 : left & -left;
    }
    return hits & ~refused;
  }

  boolean admits(RecordBatch batch, int post, long gate) {
    return admits(gate, find(batch, post, (int) (gate >>> NAME_SHIFT)));
  }

  private static boolean admits(long gate, int code) {
    if (code < 0) {
      return code == UNKNOWN;
    }
    return (gate & IS_SET) != 0
        ? (bits(code) & ~gate) == 0
        : ((code - ((int) (gate >>> CODE_BITS) & CODE_MASK)) | (((int) gate & CODE_MASK) - code))
            >= 0;
  }

  private int find(RecordBatch batch, int post, int name) {
    if (name == 0) {
      return UNKNOWN;
    }
    int from = read(batch, post);
    int[] known = pairs.elements();
    int to = known[from - 1];
    int code = from == to && batch.kind(post) == RecordKind.REMOVE ? UNKNOWN : ABSENT;
    for (int at = from; at < to; at += 2) {
      if (known[at] == name) {
        code = code == ABSENT ? known[at + 1] : UNKNOWN;
      }
    }
    return code;
  }

  private int read(RecordBatch batch, int post) {
    if (!batch.filling().equals(filling)) {
      filling = batch.filling();
      starts.clear();
      pairs.clear();
    }
    if (post >= starts.size()) {
      starts.size(batch.size());
    }
    if (starts.getInt(post) == 0) {
      pairs.add(0);
      starts.set(post, pairs.size());
      if (batch.kind(post) == RecordKind.REMOVE) {
        Removal.forEachCode(batch.array(post), batch.offset(post), this::addPair);
      } else {
        AttributeCodes.forEach(batch.array(post), batch.offset(post), this::addPair);
      }
      pairs.set(starts.getInt(post) - 1, pairs.size());
    }
    return starts.getInt(post);
  }

  private void addPair(int name, int code) {
    pairs.add(name(name));
    pairs.add(code(code));
  }
}
