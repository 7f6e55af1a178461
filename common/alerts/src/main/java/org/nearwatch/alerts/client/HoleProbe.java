package org.nearwatch.alerts.client;

import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.FeedReader;

/** Asks the log whether the tick after a position is damaged on all its nodes. */
final class HoleProbe implements FeedReader.Listener {
  final long after;
  private final FeedReader reader;
  private boolean isAnswered;
  private boolean foundHole;

  HoleProbe(Env env, Plan plan, long after) {
    this.after = after;
    var logs = plan.withRole(Role.LOG).stream().map(log -> log.node().address()).toList();
    reader = FeedReader.ofOutlines(env, logs, after, this);
  }

  boolean isAnswered() {
    return isAnswered;
  }

  boolean foundHole() {
    return foundHole;
  }

  /** Where that hole ends, unless the log is of a release that does not say. */
  long holeEnd(long otherwise) {
    return reader.holeEnd() > after ? reader.holeEnd() : otherwise;
  }

  @Override
  public void onTick(Tick tick) {
    close();
  }

  @Override
  public void onTrimmed(long oldestPosition) {
    close();
  }

  @Override
  public void onHole() {
    foundHole = true;
    close();
  }

  void close() {
    isAnswered = true;
    reader.close();
  }
}
