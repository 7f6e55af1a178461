package org.nearwatch.gateway;

import java.util.concurrent.atomic.AtomicLong;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.feed.History;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells operators of proofs that the log has lost writes, which they had not given up. */
final class LostHistory {
  private static final Logger LOG = LoggerFactory.getLogger(LostHistory.class);

  /**
   * The proof may be from a copy of the cluster, and this one sound. So the problem also passes by
   * itself, once no more proofs come.
   */
  static final long SHOWN_MILLIS = 3_600_000;

  private final AtomicLong proofs = new AtomicLong();
  private final AtomicLong furthest = new AtomicLong();
  private long reported;
  private long shownUntilMillis = Long.MIN_VALUE;

  /** The cluster once had this position from another run than now. Safe on any thread. */
  void proven(long position, History history) {
    if (!history.hasLeaptPast(position)) {
      furthest.accumulateAndGet(position, Math::max);
      proofs.incrementAndGet();
    }
  }

  void report(NodeStatus.Builder status, History history, long nowMillis) {
    long count = proofs.get();
    status.figure("lost_history_proofs_total", count);
    String words =
        "a client has come from a history that the log lacks, so acknowledged writes are lost, or"
            + " a second copy of the cluster runs. Clients that send no run may keep wrong results:"
            + " put the right log disks back, or force a recovery";
    if (count > reported) {
      if (nowMillis >= shownUntilMillis) {
        LOG.error("{}. That history had come to position {}", words, furthest.get());
      }
      reported = count;
      shownUntilMillis = nowMillis + SHOWN_MILLIS;
    }
    boolean shown = nowMillis < shownUntilMillis && !history.hasLeaptPast(furthest.get());
    status.figure("lost_history", shown ? 1 : 0);
    if (shown) {
      status.trouble(Trouble.Harm.LOST, words);
    }
  }
}
