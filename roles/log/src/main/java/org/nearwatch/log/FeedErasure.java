package org.nearwatch.log;

import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Erasure;
import org.nearwatch.core.cluster.FileAge;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Env;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sees to it that removed posts leave a log node's files, and says so if they cannot. */
final class FeedErasure {
  private static final Logger LOG = LoggerFactory.getLogger(FeedErasure.class);

  private static final long LOOK_MILLIS = 2000;

  /** The feed through a position has been old since some time. */
  private record Due(long through, long sinceMillis) {}

  private final Env env;
  private final Erasure erasure;
  private final PresenceBoard board;
  private final Trimming trimming;
  private final FileAge running;
  private @Nullable Due due;
  private boolean counting;
  private boolean sparesOverdue;

  FeedErasure(Env env, Erasure erasure, PresenceBoard board, Trimming trimming) {
    this.env = env;
    this.erasure = erasure;
    this.board = board;
    this.trimming = trimming;
    running = new FileAge(env.loop(), erasure);
  }

  /**
   * Gives the position through which the feed is to go, though an absent holder may want it. Call
   * it at each checkpoint of a ready node, in a cluster with a store.
   */
  long review(Ledger ledger) {
    if (due == null) {
      env.loop().every(LOOK_MILLIS, this::ageSpares);
    }
    long old = ledger.oldThrough();
    if (due == null || ledger.ticks().start() >= due.through()) {
      due = new Due(old, env.loop().nowMillis());
    }
    // After a long stop all the feed is old, and a holder that starts last must not lose it.
    long needed =
        trimming.neededDespite(
            holder -> board.silentMillis(holder) > erasure.rewriteMillis(), ledger.state().plan());
    return Math.min(old, needed);
  }

  private void ageSpares() {
    long millis = counting ? 0 : running.takeDueMillis();
    if (millis > 0) {
      counting = true;
      env.loop()
          .offload(
              () -> FormerSegments.age(env.disk(), millis),
              oldest -> {
                sparesOverdue = oldest >= erasure.setAsideMillis();
                counting = false;
              },
              cause -> {
                LOG.warn("cannot count the age of an outvoted feed: {}", cause.toString());
                counting = false;
              });
    }
  }

  /** {@code oldest} is the position after which the node has the feed. */
  void report(NodeStatus.Builder status, long oldest) {
    boolean late =
        due != null
            && oldest < due.through()
            && env.loop().nowMillis() - due.sinceMillis() > erasure.rewriteMillis();
    status.figure(Signal.ERASURE_LATE, late ? 1 : 0);
    status.figure(Signal.SET_ASIDE_OVERDUE, sparesOverdue ? 1 : 0);
  }
}
