package org.nearwatch.core.record;

import java.util.List;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The record that makes some subscriptions of one group take posts from further out. Its position
 * names the widen of each, which is open until a {@link Fill} answers it.
 *
 * <pre>
 *   kind  group:4  count, then each: subscription  lat:4  lon:4  rank:8  count  term:4 ...
 * </pre>
 */
public record Widen(int group, List<Entry> entries) {
  /**
   * One subscription, with what a router needs to add its circle to the summary.
   *
   * @param rank the new reach is {@link Reach#through} this, which may be infinite
   * @param terms those of its keywords, {@code all} and {@code none}
   */
  public record Entry(long subscription, int latE7, int lonE7, double rank, int[] terms) {}

  public byte[] toRecord() {
    WireWriter out = new WireWriter().u8(Records.WIDEN).i32(group);
    out.list(
        entries,
        (entry, _) -> {
          out.varint(entry.subscription).i32(entry.latE7).i32(entry.lonE7).f64(entry.rank);
          out.ints(entry.terms, entry.terms.length);
        });
    return out.toBytes();
  }

  public static Widen read(byte[] data, int at, int length) {
    WireReader in = new WireReader(data, at + 1, length - 1);
    Widen widen = new Widen(in.i32(), in.list(Widen::readEntry));
    if (in.hasMore()) {
      throw new MalformedException("a widen goes on past its last subscription");
    }
    return widen;
  }

  private static Entry readEntry(WireReader in) {
    var entry =
        new Entry(Reach.readPosition(in), in.i32(), in.i32(), Reach.readRank(in), in.ints());
    boolean sound = Sphere.isPlace(entry.latE7, entry.lonE7);
    for (int term : entry.terms) {
      sound &= term != 0;
    }
    if (!sound || entry.terms.length > Records.MAX_TERMS) {
      throw new MalformedException("a widen names no possible subscription");
    }
    return entry;
  }
}
