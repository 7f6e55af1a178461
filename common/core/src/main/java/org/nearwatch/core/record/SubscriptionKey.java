package org.nearwatch.core.record;

import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * All that never changes in a subscription and that the plan may look at. Its id seals just this.
 *
 * @param position where it was made, which also identifies it
 * @param latE7 with the longitude, its first pin
 * @param anchor the term of its busiest keyword at admission
 * @param lane 0, or the branch of the plan into which a surge dealt it; below 65,536
 */
public record SubscriptionKey(long position, int latE7, int lonE7, int anchor, int lane) {
  /** A hash of all but the position, which a log that has lost writes may give out again. */
  public int check() {
    long place = Terms.mix(((long) latE7 << 32) ^ Integer.toUnsignedLong(lonE7));
    return (int) Terms.mix(place ^ ((long) anchor << 32) ^ lane);
  }

  /** The same with another pin. */
  public SubscriptionKey at(int otherLatE7, int otherLonE7) {
    return new SubscriptionKey(position, otherLatE7, otherLonE7, anchor, lane);
  }

  /** What the store is asked for in place of a post's id, none of which has a zero byte. */
  public byte[] asId() {
    WireWriter out = new WireWriter().u8(0);
    write(out);
    return out.toBytes();
  }

  /** Null if it is a post's. */
  public static @Nullable SubscriptionKey ofId(byte[] id) {
    return id.length == 0 || id[0] != 0 ? null : read(new WireReader(id, 1, id.length - 1));
  }

  public void write(WireWriter out) {
    out.varint(position).i32(latE7).i32(lonE7).i32(anchor).u16(lane);
  }

  public static SubscriptionKey read(WireReader in) {
    return new SubscriptionKey(in.varlong(), in.i32(), in.i32(), in.i32(), in.u16());
  }
}
