package org.nearwatch.engine;

import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireWriter;

/**
 * {@link ResultSlots} as a {@link EngineSnapshot} has them, the worst first.
 *
 * <pre>entry: | long = key (59 bits), high 5 bits of the position | low 48 bits of it |</pre>
 */
final class SnapshotEntries {
  static final int BYTES = 14;

  private static final int HIGH_BITS = 5;
  private static final int LOW_BITS = 48;

  private SnapshotEntries() {}

  /** Writes a record's entries, adds those with no shard to an array, and returns its end. */
  static int write(byte[] page, int at, WireWriter out, long[] positions, int positionsAt) {
    int k = Subscriptions.places(page, at);
    int filled = Subscriptions.filled(page, at);
    int results = at + Subscriptions.RESULTS;
    int to = out.reserve(filled * BYTES);
    byte[] data = out.array();
    for (int entry = k - filled; entry < k; entry++, to += BYTES) {
      int mark = ResultSlots.mark(page, results, entry);
      long position = ResultSlots.position(page, results, k, mark);
      long key = ResultSlots.key(page, results, k, mark);
      Bytes.setLong(data, to + BYTES - Long.BYTES, position << (Long.SIZE - LOW_BITS));
      Bytes.setLong(data, to, key << HIGH_BITS | position >>> LOW_BITS);
      if (Subscriptions.shard(page, at, k - 1 - entry) == RankedMatch.NO_SHARD) {
        positions[positionsAt++] = position;
      }
    }
    return positionsAt;
  }

  /** Gives a record with an empty result so many entries. */
  static void read(byte[] data, int from, int filled, byte[] page, int at) {
    int k = Subscriptions.places(page, at);
    for (int entry = k - filled; entry < k; entry++, from += BYTES) {
      ResultSlots.set(
          page, at + Subscriptions.RESULTS, k, entry, key(data, from), position(data, from));
    }
    Subscriptions.setFilled(page, at, filled);
  }

  /** Whether the entries are in order, with possible ranks and positions in (after, last]. */
  static boolean areSound(byte[] data, int from, int filled, long after, long last) {
    long worseKey = ResultSlots.key(ResultSlots.PAST_ANTIPODE);
    long worsePosition = Long.MAX_VALUE;
    for (int entry = from; entry < from + filled * BYTES; entry += BYTES) {
      long key = key(data, entry);
      long position = position(data, entry);
      if (position <= after
          || position > last
          || key > worseKey
          || (key == worseKey && position >= worsePosition)) {
        return false;
      }
      worseKey = key;
      worsePosition = position;
    }
    return true;
  }

  private static long key(byte[] data, int entry) {
    return Bytes.getLong(data, entry) >>> HIGH_BITS;
  }

  private static long position(byte[] data, int entry) {
    return (Bytes.getLong(data, entry) & (1 << HIGH_BITS) - 1) << LOW_BITS
        | Bytes.getLong(data, entry + BYTES - Long.BYTES) >>> (Long.SIZE - LOW_BITS);
  }
}
