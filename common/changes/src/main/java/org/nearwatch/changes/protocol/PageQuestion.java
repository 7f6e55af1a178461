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
 *     answers because it was short; see {@link Waits}
 */
public record PageQuestion(
    int group, long owedAfter, long after, long at, long fromHash, long toHash) {
  /** The same for a copy that cannot tell which results were left out. */
  public PageQuestion owingAll() {
    return new PageQuestion(group, owedAfter, owedAfter, at, fromHash, toHash);
  }

  public void write(WireWriter out) {
    out.varint(group).varint(owedAfter).varint(after).varint(at).varint(fromHash).varint(toHash);
  }

  public static PageQuestion read(WireReader in) {
    var read =
        new PageQuestion(
            in.varint(), in.varlong(), in.varlong(), in.varlong(), in.varlong(), in.varlong());
    if (read.owedAfter < 0
        || read.owedAfter > read.after
        || read.after >= read.at
        || read.fromHash < 0
        || read.fromHash >= read.toHash
        || read.toHash > Part.HASHES) {
      throw new MalformedException(read + " asks about nothing");
    }
    return read;
  }
}
