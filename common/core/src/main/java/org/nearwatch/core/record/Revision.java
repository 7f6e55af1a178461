package org.nearwatch.core.record;

import java.util.Arrays;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireWriter;

/**
 * The record that puts another search in the place of a subscription's, from {@link
 * Records#SEARCH_LEVEL} and only with a store. The subscription keeps its key, and so its group and
 * its shard, even if its pin moves. Its <em>version</em> is the position of its last revision, or
 * else its own.
 *
 * <pre>
 *   as an unsubscribe, then:  whether a user sent it:1  alerts after:8  a whole subscribe
 * </pre>
 *
 * <p>It is worked out from the version before it, so it goes to the log inside an edit, which is
 * stored only if the subscription has neither changed nor ended since.
 */
public final class Revision {
  private static final int IS_SENT = Records.UNSUBSCRIBE_LENGTH;
  private static final int ALERTS_AFTER = IS_SENT + 1;
  private static final int SEARCH = ALERTS_AFTER + Long.BYTES;

  private Revision() {}

  /** A user's, as if the subscription had never alerted. */
  public static byte[] of(SubscriptionKey key, byte[] subscribe) {
    return of(key, /* isSent= */ true, 0, subscribe);
  }

  /** A user's, which follows a version: a subscribe or a revision at a position. */
  public static byte[] following(long version, byte[] record, byte[] subscribe) {
    return following(version, record, /* isSent= */ true, subscribe);
  }

  /** The same for one that only brings today's spellings. */
  public static byte[] respelling(long version, byte[] record, byte[] subscribe) {
    return following(version, record, /* isSent= */ false, subscribe);
  }

  private static byte[] following(long version, byte[] record, boolean isSent, byte[] subscribe) {
    long after = alerts(record) ? alertsAfter(version, record) : 0;
    return of(Records.key(record, 0, version), isSent, after, subscribe);
  }

  private static byte[] of(SubscriptionKey key, boolean isSent, long after, byte[] subscribe) {
    WireWriter out = new WireWriter(SEARCH + subscribe.length);
    out.raw(Records.unsubscribe(key), 0, IS_SENT).bool(isSent).i64(after);
    out.raw(subscribe, 0, subscribe.length).array()[0] = RecordKind.REVISE.code();
    return out.array();
  }

  /** Whether a record is a revision that a user sent. */
  public static boolean isSent(byte[] data, int at) {
    return RecordKind.REVISE.isAt(data, at) && data[at + IS_SENT] != 0;
  }

  /** Whether a record is a subscribe or a revision. */
  public static boolean hasSearch(byte[] record) {
    return RecordKind.SUBSCRIBE.isAt(record, searchAt(record, 0));
  }

  /** Whether a subscribe or a revision alerts. */
  public static boolean alerts(byte[] record) {
    return SubscribeFacts.alerts(record, searchAt(record, 0));
  }

  /** For a version that alerts: the position since which its subscription has, with no pause. */
  public static long alertsAfter(long version, byte[] record) {
    long after = RecordKind.REVISE.isAt(record, 0) ? Bytes.getLong(record, ALERTS_AFTER) : 0;
    return after == 0 ? version : after;
  }

  /** Where a revision has its subscribe. For any other record it is that record's own offset. */
  public static int searchAt(byte[] data, int at) {
    return RecordKind.REVISE.isAt(data, at) ? at + SEARCH : at;
  }

  /** The subscribe in a revision, or else the record itself. */
  public static byte[] searchOf(byte[] record) {
    return RecordKind.REVISE.isAt(record, 0)
        ? Arrays.copyOfRange(record, SEARCH, record.length)
        : record;
  }

  /** A subscribe with a revision's search, and with the key and the group of its subscription. */
  public static byte[] asSubscribe(byte[] revision) {
    byte[] subscribe = searchOf(revision);
    System.arraycopy(revision, 1, subscribe, 1, Records.KEY_AND_GROUP_BYTES);
    return subscribe;
  }

  static boolean isSound(byte[] data, int at, int length) {
    if (length <= SEARCH || !RecordKind.SUBSCRIBE.isAt(data, at + SEARCH)) {
      return false;
    }
    int search = at + SEARCH;
    Records.check(data, search, length - SEARCH);
    return SubscribeFacts.needsStore(data, search)
        && Sphere.isPlace(Records.latE7(data, at), Records.lonE7(data, at));
  }
}
