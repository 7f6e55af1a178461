package org.nearwatch.changes.protocol;

import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Which of a group's results, as of {@code at}, have changed since {@code after}? It is asked of
 * the subscriptions whose hashes lie in [fromHash, toHash), and the answer covers the first of
 * them.
 *
 * @param owedAfter takes the place of {@code after} for a result that was left out of the last
 *     answers because it was short or withheld; see {@link Waits}
 * @param withheld if there are any, {@code after} may be {@code at}
 */
public record PageQuestion(
    int group, long owedAfter, long after, long at, long fromHash, long toHash, Withheld withheld) {
  public PageQuestion(int group, long owedAfter, long after, long at, long fromHash, long toHash) {
    this(group, owedAfter, after, at, fromHash, toHash, Withheld.NONE);
  }

  /** The same for a copy that cannot tell which results were left out. */
  public PageQuestion owingAll() {
    return new PageQuestion(group, owedAfter, owedAfter, at, fromHash, toHash);
  }

  public void write(WireWriter out) {
    out.varint(group).varint(owedAfter).varint(after).varint(at).varint(fromHash).varint(toHash);
    if (withheld.areAny()) {
      withheld.write(out);
    }
  }

  public static PageQuestion read(WireReader in) {
    var read =
        new PageQuestion(
            in.varint(),
            in.varlong(),
            in.varlong(),
            in.varlong(),
            in.varlong(),
            in.varlong(),
            in.hasMore() ? Withheld.read(in) : Withheld.NONE);
    if (read.owedAfter < 0
        || read.owedAfter > read.after
        || read.owedAfter >= read.at
        || read.after > read.at
        || read.fromHash < 0
        || read.fromHash >= read.toHash
        || read.toHash > Part.HASHES) {
      throw new MalformedException(read + " asks about nothing");
    }
    return read;
  }
}
