package org.nearwatch.core.record;

import java.util.ArrayList;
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
 *   if any wakes, for each: its words, or none
 * </pre>
 */
public record Widen(int group, List<Entry> entries) {
  /**
   * One subscription, with what a router needs to add its circle to the summary.
   *
   * @param rank the new reach is {@link Reach#through} this, which may be infinite
   * @param terms those of its keywords, {@code all} and {@code none}
   * @param words empty unless it wakes a sleeper, whose phrases the routers may have forgotten
   */
  public record Entry(
      long subscription, int latE7, int lonE7, double rank, int[] terms, byte[] words) {
    /** For one that is awake. */
    public Entry(long subscription, int latE7, int lonE7, double rank, int[] terms) {
      this(subscription, latE7, lonE7, rank, terms, new byte[0]);
    }

    public boolean wakes() {
      return words.length > 0;
    }

    private Entry with(byte[] other) {
      return new Entry(subscription, latE7, lonE7, rank, terms, other);
    }
  }

  public byte[] toRecord() {
    WireWriter out = new WireWriter().u8(RecordKind.WIDEN.code()).i32(group);
    out.list(
        entries,
        (entry, _) -> {
          out.varint(entry.subscription).i32(entry.latE7).i32(entry.lonE7).f64(entry.rank);
          out.ints(entry.terms, entry.terms.length);
        });
    if (entries.stream().anyMatch(Entry::wakes)) {
      entries.forEach(entry -> out.bytes(entry.words));
    }
    return out.toBytes();
  }

  public static Widen read(byte[] data, int at, int length) {
    WireReader in = new WireReader(data, at + 1, length - 1);
    int group = in.i32();
    List<Entry> entries = new ArrayList<>(in.list(Widen::readEntry));
    if (in.hasMore()) {
      entries.replaceAll(entry -> entry.with(readWords(in)));
    }
    if (in.hasMore()) {
      throw new MalformedException("a widen goes on past its last subscription");
    }
    return new Widen(group, entries);
  }

  private static byte[] readWords(WireReader in) {
    byte[] words = in.bytes();
    if (words.length > 0 && Records.countFields(words, 0, words.length) > Records.MAX_TERMS) {
      throw new MalformedException("a widen has words that no subscription can have");
    }
    return words;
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
