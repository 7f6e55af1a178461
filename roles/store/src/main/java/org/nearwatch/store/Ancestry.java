package org.nearwatch.store;

import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.History;
import org.nearwatch.feed.Runs;

/**
 * The runs of the feed that a copy has followed. A log has no checksum for a position that it has
 * leapt over, so only these tell whether a copy that stands there has all that came before the gap.
 *
 * @param end a run that they lack may have begun after this position
 */
record Ancestry(Runs runs, long end) {
  static final Ancestry UNKNOWN = new Ancestry(Runs.NONE, 0);

  /** Call it when a tick of that log has continued the copy. */
  Ancestry following(History log) {
    return log.end() > end ? new Ancestry(log.runs(), log.end()) : this;
  }

  /** After which position a log is known to have other records, or {@link Long#MAX_VALUE}. */
  long sharedWith(History log) {
    long shared = runs.sharedWith(log.runs());
    return shared < end && !log.isInGap(shared + 1) ? shared : Long.MAX_VALUE;
  }

  void write(WireWriter out) {
    runs.write(out);
    out.varint(end);
  }

  static Ancestry read(WireReader in) {
    return new Ancestry(Runs.read(in), in.varlong());
  }
}
