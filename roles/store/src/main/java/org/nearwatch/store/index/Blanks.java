package org.nearwatch.store.index;

import java.util.List;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The positions at which a shard may have live records of which a copy knows nothing, not even what
 * the index keeps of a hole. Such a copy follows the feed and erases, but answers nothing, since
 * any answer may lack one of them. Never changed. See journal/bug-scar-stops-erasure.md.
 *
 * @param named each of these had a live record, and no removal has named it since
 * @param doubted only a later checkpoint can tell which of these have one
 */
public record Blanks(Stretches named, Stretches doubted) {
  /** An earlier release would answer without them. */
  public static final int LEVEL = 3;

  public static final Blanks NONE = new Blanks(new Stretches(), new Stretches());

  public boolean areAny() {
    return !named.isEmpty() || !doubted.isEmpty();
  }

  public boolean meet(long first, long last) {
    return named.meets(first, last) || doubted.meets(first, last);
  }

  public Stretches all() {
    return Stretches.union(List.of(named, doubted));
  }

  /** With others, at other positions. */
  public Blanks and(Blanks others) {
    return new Blanks(
        Stretches.union(List.of(named, others.named)),
        Stretches.union(List.of(doubted, others.doubted)));
  }

  public Blanks within(long first, long last) {
    return new Blanks(named.within(first, last), doubted.within(first, last));
  }

  /** Once the record at a position has been removed. */
  Blanks without(long position) {
    if (!named.has(position)) {
      return this;
    }
    Stretches left = Stretches.union(List.of(named));
    left.remove(position, position);
    return new Blanks(left, doubted);
  }

  public void write(WireWriter out) {
    named.write(out);
    doubted.write(out);
  }

  public static Blanks read(WireReader in) {
    return new Blanks(Stretches.read(in), Stretches.read(in));
  }
}
