package org.nearwatch.log;

import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * All that {@link FeedState} goes by, other than the writes and the time in an entry. The leader
 * puts its own into every entry, so a change takes effect at the same entry on every node.
 *
 * <p>Whoever changes the ticks or verdicts that some entries give, as by tuning the admission or
 * the surge rule, must raise {@link #KNOWN} at a new {@link FormatLevel}, and keep the old way for
 * the versions before.
 *
 * @param version 1 has no checksum, and its entries name no rules; 2 has both; with 3 the mark of a
 *     leap says where that began; with 4 a request that has stored something stores no more; with 5
 *     each surge has an allowance of its own; with 6 there is no allowance, every leap goes by the
 *     clock and has its gap in the plan, a restore makes another cluster, and a lost id can be
 *     unsubscribed; with 7 a cluster that rules before 6 restored keeps a name of its own, and a
 *     forced leap names a position to pass; with 8 the state has the runs of its leaders; with 9 it
 *     has the {@link Epochs}
 * @param retryWindow for how many records a retry key is remembered
 */
record Rules(int version, int retryWindow) {
  /** That of the first format level. Later ones come into force by the plan alone. */
  static final int VERSION = 8;

  private static final Format KNOWN = new Format("feed-rules", VERSION).raisedAt(2);

  /** What a node proposes while it leads. */
  static Rules proposed(Settings settings) {
    return new Rules(VERSION, settings.getInt(Setting.RETRY_WINDOW_POSITIONS));
  }

  /** What holds until an entry names any: entries of version 1 went by each node's own setting. */
  static Rules unnamed(Settings settings) {
    return new Rules(1, settings.getInt(Setting.RETRY_WINDOW_POSITIONS));
  }

  /** What holds in their place at a level. A new leader may not have applied the finalize yet. */
  Rules at(int level) {
    return level == FormatLevel.FIRST ? this : new Rules(KNOWN.at(level).version(), retryWindow);
  }

  /** A checkpoint of an earlier release may lack what a replay of its entries would give. */
  boolean giveEqualStates() {
    return version >= VERSION;
  }

  boolean haveChecksum() {
    return version > 1;
  }

  boolean applyRequestsOnce() {
    return version > 3;
  }

  boolean renewAllowances() {
    return version > 4;
  }

  boolean liftAllowance() {
    return version > 5;
  }

  boolean leapByClock() {
    return version > 5;
  }

  boolean unsubscribeLostIds() {
    return version > 5;
  }

  boolean nameOldRestores() {
    return version > 6;
  }

  boolean keepRuns() {
    return version > 7;
  }

  boolean keepEpochs() {
    return version > 8;
  }

  void write(WireWriter out) {
    out.varint(version).varint(retryWindow);
  }

  /** Throws {@link Format.UnknownVersionException}, which stops the node, at a later version. */
  static Rules read(WireReader in) {
    int version = in.varint();
    if (version < 1 || version > KNOWN.version()) {
      throw KNOWN.refusal(version);
    }
    int retryWindow = in.varint();
    if (retryWindow < 1 || retryWindow > RetryKeys.LARGEST_WINDOW) {
      throw new MalformedException("no retry window has " + retryWindow + " records");
    }
    return new Rules(version, retryWindow);
  }
}
