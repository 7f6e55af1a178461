package org.nearwatch.core.record;

import java.util.Arrays;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireWriter;

/**
 * The record that puts another search in the place of a subscription's, from {@link
 * Records#SEARCH_LEVEL} and only with a store. The subscription keeps its key. Its <em>version</em>
 * is the position of its last revision, or else its own.
 *
 * <pre>
 *   as an unsubscribe, then:  basis:8  a whole subscribe, which has the same pin and has spares
 * </pre>
 *
 * <p>A revision with a basis is void unless that is the subscription's version. So one that was
 * worked out from an earlier version cannot undo a later one, and may be written twice.
 */
public final class Revision {
  /** The basis of one that takes the place of any version. */
  public static final long ANY_BASIS = 0;

  private static final int BASIS = Records.UNSUBSCRIBE_LENGTH;
  private static final int SEARCH = BASIS + Long.BYTES;

  private Revision() {}

  public static byte[] of(SubscriptionKey key, long basis, byte[] subscribe) {
    WireWriter out = new WireWriter(SEARCH + subscribe.length);
    out.raw(Records.unsubscribe(key), 0, BASIS).i64(basis).raw(subscribe, 0, subscribe.length);
    out.array()[0] = Records.REVISE;
    return out.array();
  }

  /** Where a revision has its subscribe. For any other record it is that record's own offset. */
  public static int searchAt(byte[] data, int at) {
    return data[at] == Records.REVISE ? at + SEARCH : at;
  }

  /** The subscribe in a revision, or else the record itself. */
  public static byte[] searchOf(byte[] record) {
    return record[0] == Records.REVISE ? Arrays.copyOfRange(record, SEARCH, record.length) : record;
  }

  /**
   * Whether the revision at a position takes the place of a version. A rebuild may begin with a
   * version that the feed has yet to bring. That one then counts again, and earlier ones do not.
   */
  public static boolean replaces(byte[] data, int at, long position, long version) {
    long basis = Bytes.getLong(data, at + BASIS);
    return position == version || (position > version && (basis == ANY_BASIS || basis == version));
  }

  static boolean isSound(byte[] data, int at, int length) {
    if (length <= SEARCH || Records.kind(data, at + SEARCH) != Records.SUBSCRIBE) {
      return false;
    }
    int search = at + SEARCH;
    Records.check(data, search, length - SEARCH);
    return Records.latE7(data, search) == Records.latE7(data, at)
        && Records.lonE7(data, search) == Records.lonE7(data, at)
        && SubscribeFacts.spares(data, search) > 0;
  }
}
