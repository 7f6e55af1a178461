package org.nearwatch.gateway;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Step;
import org.nearwatch.feed.History;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells operators of proofs that the log has lost writes, which they had not given up. The plan
 * keeps the proof, so every gateway knows of it until a leap, or until an operator dismisses it.
 */
final class LostHistory {
  private static final Logger LOG = LoggerFactory.getLogger(LostHistory.class);

  private static final String WORDS =
      "a client has come from a history that the log lacks, so acknowledged writes are lost, or a"
          + " second copy of the cluster runs. Put the right log disks back or force a recovery, or"
          + " else stop that copy and run `nearwatch dismiss-loss`";

  private final AtomicLong proofs = new AtomicLong();

  /** The furthest position that was proved here, and is not yet in the plan; or 0. */
  private final AtomicLong unrecorded = new AtomicLong();

  private volatile long recorded;
  private boolean recording;
  private boolean shown;

  /** The cluster once had this position from another run than now. Safe on any thread. */
  void proven(long position, History history) {
    if (!history.hasLeaptPast(position)) {
      unrecorded.accumulateAndGet(position, Math::max);
      proofs.incrementAndGet();
    }
  }

  /** Whether a proof stands. Safe on any thread. */
  boolean isProven(History history) {
    long furthest = Math.max(unrecorded.get(), recorded);
    return furthest > 0 && !history.hasLeaptPast(furthest);
  }

  void follow(Plan plan) {
    recorded = plan.lostHistory();
    unrecorded.updateAndGet(position -> position > plan.lostHistory() ? position : 0);
  }

  void record(Plan plan, PlanChanger changer) {
    follow(plan);
    long position = unrecorded.get();
    if (position > 0 && !recording && plan.level() >= Plan.LOST_HISTORY_LEVEL) {
      recording = true;
      changer.change(
          now -> List.of(new Step.SetLostHistory(Math.max(position, now.lostHistory()))),
          _ -> recording = false,
          _ -> recording = false);
    }
  }

  void report(NodeStatus.Builder status, History history) {
    if (isProven(history) && !shown) {
      LOG.error(
          "{}. That history had come to position {}", WORDS, Math.max(unrecorded.get(), recorded));
    }
    shown = isProven(history);
    status.figure("lost_history_proofs_total", proofs.get()).figure("lost_history", shown ? 1 : 0);
    if (shown) {
      status.trouble(Trouble.Harm.LOST, WORDS);
    }
  }
}
