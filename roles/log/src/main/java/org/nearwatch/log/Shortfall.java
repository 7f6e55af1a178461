package org.nearwatch.log;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.Trouble;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out, on the leader, whether another node has seen more than the log holds, as after two log
 * disks have gone back to old images. To take writes would then give positions out again.
 *
 * <p>Whatever a node has seen was committed, and so comes before any entry that is proposed after
 * its report. If the feed ends before the reported position even then, the log has lost it.
 */
final class Shortfall {
  private static final Logger LOG = LoggerFactory.getLogger(Shortfall.class);

  private final PresenceBoard board;
  private final LongSupplier applied;
  private @Nullable String proof;

  Shortfall(PresenceBoard board, LongSupplier applied) {
    this.board = board;
    this.applied = applied;
  }

  /** A report from further on than this node has applied. It may only be that this one lags. */
  @Nullable NodeStatus suspicion() {
    NodeStatus furthest = board.furthest();
    return furthest != null && furthest.position() > applied.getAsLong() ? furthest : null;
  }

  /** Takes what was suspected when an entry was proposed, and the feed's end after that entry. */
  void judge(@Nullable NodeStatus suspicion, long end) {
    boolean known = isProven();
    proof =
        suspicion == null || suspicion.position() <= end
            ? null
            : ("the log has lost acknowledged writes, so it takes no more: it ends at position %d,"
                    + " but %s has seen %d. Put the right log disks back, or use `nearwatch"
                    + " recover`")
                .formatted(end, suspicion.node().name(), suspicion.position());
    if (isProven() && !known) {
      LOG.error("{}", proof);
    }
  }

  boolean isProven() {
    return proof != null;
  }

  void clear() {
    proof = null;
  }

  void report(NodeStatus.Builder status) {
    if (proof != null) {
      status.trouble(Trouble.Harm.NO_WRITES, proof);
    }
  }
}
