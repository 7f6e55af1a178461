package org.nearwatch.raft;

import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.log.FeedSpan;
import org.nearwatch.log.LogPoint;

/**
 * What one log node tells another that asks.
 *
 * @param floor it votes for no candidate whose log ends before this
 * @param askerAcknowledged if it leads, the last index that the asker's peer has acknowledged to it
 * @param appliedIndex the last entry that its replica has taken
 * @param run names this run of its Ratis server, or is 0 while none runs
 * @param fit its disk works and has room, so it may be given the lead
 * @param cluster whose log it has
 * @param ordered it waits at the gate with an order to go on alone
 * @param feed the span of its feed, once it has applied all that was committed when it started; at
 *     the gate, that of its checkpoint
 */
record Answer(
    Standing standing,
    LogPoint floor,
    boolean leading,
    long askerAcknowledged,
    long appliedIndex,
    long run,
    boolean fit,
    ClusterId cluster,
    boolean ordered,
    FeedSpan feed) {
  /** From a node whose server is not running. */
  static Answer resting(Standing standing, LogPoint floor, ClusterId cluster, boolean ordered) {
    return new Answer(standing, floor, false, -1, -1, 0, false, cluster, ordered, FeedSpan.NONE);
  }

  Answer withFeed(FeedSpan span) {
    return new Answer(
        standing,
        floor,
        leading,
        askerAcknowledged,
        appliedIndex,
        run,
        fit,
        cluster,
        ordered,
        span);
  }

  boolean isOf(Descent descent) {
    return standing.descent().equals(descent);
  }

  void write(WireWriter out) {
    standing.write(out);
    floor.write(out);
    out.bool(leading)
        .i64(askerAcknowledged)
        .i64(appliedIndex)
        .i64(run)
        .bool(fit)
        .i64(cluster.number())
        .bool(ordered);
    feed.write(out);
  }

  static Answer read(WireReader in) {
    return new Answer(
        Standing.read(in),
        LogPoint.read(in),
        in.bool(),
        in.i64(),
        in.i64(),
        in.i64(),
        in.bool(),
        new ClusterId(in.i64()),
        in.bool(),
        FeedSpan.read(in));
  }
}
