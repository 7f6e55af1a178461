package org.nearwatch.log;

import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireWriter;

/**
 * The layout of what the consensus orders.
 *
 * <pre>
 *   format, id:8, the leader's time of day, then items to the end:
 *   WRITES    count, then for each write: fingerprint, length, record
 *   SEAL_KEY  the key, which counts only if there is none yet
 *   LEAP      positions go on from far higher
 *   WRITES_BUT_SUBSCRIBES  as WRITES, but a subscribe is only looked up by its key, never stored
 *   RULES     the {@link Rules} from here on; first in all but a leap, and in none of version 1
 *   WRITES_OUTSIDE  some groups, then as WRITES, but a subscribe that falls into one is rejected
 * </pre>
 *
 * <p>The id lets the node that proposed an entry know it again. Before version 3, a fingerprint has
 * no digest.
 */
final class Entry {
  static final Format FORMAT = new Format("feed-entry", 3);

  enum Item {
    WRITES,
    SEAL_KEY,
    LEAP,
    WRITES_BUT_SUBSCRIBES,
    RULES,
    WRITES_OUTSIDE
  }

  private Entry() {}

  static WireWriter begin(long id, long wallMillis, Rules rules, int itemBytes) {
    WireWriter out = head(id, wallMillis, itemBytes).u8(Item.RULES.ordinal());
    rules.write(out);
    return out;
  }

  private static WireWriter head(long id, long wallMillis, int itemBytes) {
    return FORMAT.write(new WireWriter(itemBytes + 96)).i64(id).varint(wallMillis);
  }

  static byte[] leap(long wallMillis) {
    return head(0, wallMillis, 1).u8(Item.LEAP.ordinal()).toBytes();
  }
}
