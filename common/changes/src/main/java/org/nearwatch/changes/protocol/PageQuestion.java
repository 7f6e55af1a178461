package org.nearwatch.changes.protocol;

import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Which of a group's results, as of {@code at}, have changed since {@code after}? It is asked of
 * the subscriptions whose hashes lie in [fromHash, toHash), and the answer covers the first of
 * them.
 *
 * @param progress the reader's last progress, which is no later than {@code owedAfter}
 * @param owedAfter takes the place of {@code after} for a result that was left out of the last
 *     answers because it was short or withheld; see {@link Waits}
 * @param withheld if there are any, {@code after} may be {@code at}
 */
public record PageQuestion(
    int group,
    long progress,
    long owedAfter,
    long after,
    long at,
    long fromHash,
    long toHash,
    Withheld withheld) {
  /** The first version of the link that has the progress. */
  private static final int PROGRESS_VERSION = 5;

  /** Of a reader whose last round had a progress, or lacked it only for this group's waits. */
  public PageQuestion(int group, long owedAfter, long after, long at, long fromHash, long toHash) {
    this(group, owedAfter, owedAfter, after, at, fromHash, toHash, Withheld.NONE);
  }

  /** The same for a copy that cannot tell which results were left out. */
  public PageQuestion owingAll() {
    return new PageQuestion(
        group, progress, owedAfter, owedAfter, at, fromHash, toHash, Withheld.NONE);
  }

  public void write(WireWriter out, int version) {
    out.varint(group).varint(owedAfter);
    if (version >= PROGRESS_VERSION) {
      out.varint(progress);
    }
    out.varint(after).varint(at).varint(fromHash).varint(toHash);
    if (withheld.areAny()) {
      withheld.write(out);
    }
  }

  public static PageQuestion read(WireReader in, int version) {
    int group = in.varint();
    long owedAfter = in.varlong();
    var read =
        new PageQuestion(
            group,
            version >= PROGRESS_VERSION ? in.varlong() : owedAfter,
            owedAfter,
            in.varlong(),
            in.varlong(),
            in.varlong(),
            in.varlong(),
            in.hasMore() ? Withheld.read(in) : Withheld.NONE);
    if (read.progress < 0
        || read.progress > read.owedAfter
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
