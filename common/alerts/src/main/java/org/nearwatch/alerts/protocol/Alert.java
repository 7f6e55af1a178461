package org.nearwatch.alerts.protocol;

import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * That a post is news to one search.
 *
 * <pre>
 *   its addressee, after a length: key  owner  data      reason:1  rank:8
 * </pre>
 *
 * @param owner escaped as for JSON, without quotes; empty if it has none
 * @param data JSON; empty if it has none
 * @param rank of the post's distance from the search's pin
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Alert(SubscriptionKey key, byte[] owner, byte[] data, Reason reason, double rank) {
  private static final Reason[] REASONS = Reason.values();

  /** The order is part of the format. */
  public enum Reason {
    /** No post with its id was live. */
    NEW,
    /** It replaced one that does not match. */
    ENTERED,
    /** It replaced one that matches too, and has a lower value. */
    DROP,
    /** It replaced a different one that no node can read, and so may have entered or dropped. */
    UNKNOWN
  }

  /** The part that all of a search's alerts share. */
  public static byte[] addressee(SubscriptionKey key, byte[] owner, byte[] data) {
    WireWriter out = new WireWriter();
    key.write(out);
    return out.bytes(owner).bytes(data).toBytes();
  }

  static Alert read(WireReader in) {
    var addressee = in.section();
    return new Alert(
        SubscriptionKey.read(addressee),
        addressee.bytes(),
        addressee.bytes(),
        in.oneOf(REASONS),
        in.f64());
  }

  /** Passes over one, and gives its search's position. */
  static long skip(WireReader in) {
    long search = in.section().varlong();
    in.skip(1 + Double.BYTES);
    return search;
  }
}
