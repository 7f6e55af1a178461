package org.nearwatch.core.record;

import org.nearwatch.core.wire.WireWriter;

/**
 * The expiry of a search whose record no store node can read. Only its position is known, and not
 * the rest of its key, so nobody can tell its group. The log therefore stores one for every group,
 * and numbers them from 0 in the place of the anchor. See journal/expiring-searches.md.
 */
public final class BlindExpiry {
  private static final int MARK = 2;

  private BlindExpiry() {}

  public static byte[] of(long subscription) {
    byte[] plain = Records.unsubscribe(new SubscriptionKey(subscription, 0, 0, 0, 0));
    return new WireWriter().raw(plain, 0, plain.length).u8(MARK).toBytes();
  }

  public static boolean is(byte[] data, int at, int length) {
    return length == Records.UNSUBSCRIBE_LENGTH + 1
        && RecordKind.UNSUBSCRIBE.isAt(data, at)
        && data[at + Records.UNSUBSCRIBE_LENGTH] == MARK;
  }

  /** Whether a record is one that says nothing more than the record before it. */
  public static boolean isRepeat(byte[] data, int at, int length) {
    return is(data, at, length) && Records.key(data, at, 0).anchor() > 0;
  }
}
