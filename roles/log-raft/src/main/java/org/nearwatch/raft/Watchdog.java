package org.nearwatch.raft;

import java.util.HashMap;
import java.util.Map;

/**
 * Notices that Ratis has stopped doing its work while the nodes are well, whatever the cause. It
 * outlives each run of the server. Confined to the loop.
 */
final class Watchdog {
  /*
   * A leader commits many entries a second even when idle. So a node that applies none, and is not
   * waiting for its own disk, is starved. It says so to the others, on links that owe nothing to
   * Ratis. There are two cures, and each replaces a set of Ratis's threads:
   *
   *   a leader that keeps hearing it from a member hands over    a new leader makes new senders
   *   a member that stays starved restarts its server            a dead election thread returns
   *
   * A member restarts only while enough of the others answer to let it through the gate, since
   * it may still be voting. If the cause is the network neither cure helps, and both do harm:
   * an election under packet loss is slow, and a restart throws away a catch-up. So they wait for
   * longer than TCP's back-off after a short cut, and twice as long after each try.
   */

  /** Longer than an election, in which nobody applies anything. */
  static final long STARVED_MILLIS = 1000;

  /** Cures after 2 s and 5 s did harm under packet loss; see journal/log-stuck-ratis.md. */
  static final long HAND_OVER_MILLIS = 11_000;

  /** Leaves the leader's cure, which harms less, time to work first. */
  static final long RESTART_MILLIS = 19_000;

  /** Longer than a member that restarts in vain looks well. */
  private static final long CURED_MILLIS = 30_000;

  /** So that a cure is still tried every few minutes. */
  private static final int MOST_DOUBLINGS = 4;

  /** Two polls. A longer gap was this node's own pause. */
  private static final long LONGEST_POLL_MILLIS = 100;

  /** Questions come every 250 ms. A longer gap was a pause, and blames nobody. */
  private static final long LONGEST_QUESTION_MILLIS = 400;

  private final ConditionTimer idle = new ConditionTimer(LONGEST_POLL_MILLIS);
  private final Cure restart = new Cure(RESTART_MILLIS, LONGEST_POLL_MILLIS);
  private final Map<String, Cure> handOvers = new HashMap<>();
  private long applied = -1;

  /**
   * Looks at this node, many times a second, and says whether to restart its server.
   *
   * @param busy it is waiting for its own disk, or copying the feed
   * @param couldReturn it is a member, and the start gate would let it through
   */
  boolean shouldRestart(long appliedIndex, boolean busy, boolean couldReturn, long nowMillis) {
    idle.note(appliedIndex == applied && !busy, nowMillis);
    applied = appliedIndex;
    return restart.isDue(isStarved(), couldReturn, nowMillis);
  }

  boolean isStarved() {
    return idle.millis() >= STARVED_MILLIS;
  }

  /** Hears from another member whether it is starved, and says whether to give up the lead. */
  boolean shouldHandOver(String member, boolean starved, boolean leading, long nowMillis) {
    Cure handOver =
        handOvers.computeIfAbsent(member, _ -> new Cure(HAND_OVER_MILLIS, LONGEST_QUESTION_MILLIS));
    return handOver.isDue(starved, leading, nowMillis);
  }

  private static final class Cure {
    private final long patienceMillis;
    private final ConditionTimer wanted;
    private final ConditionTimer well;
    private int tries;

    Cure(long patienceMillis, long longestStepMillis) {
      this.patienceMillis = patienceMillis;
      wanted = new ConditionTimer(longestStepMillis);
      well = new ConditionTimer(longestStepMillis);
    }

    boolean isDue(boolean starved, boolean possible, long nowMillis) {
      if (well.note(!starved, nowMillis) >= CURED_MILLIS) {
        tries = 0;
      }
      boolean due = wanted.note(starved && possible, nowMillis) >= patienceMillis << tries;
      if (due) {
        tries = Math.min(tries + 1, MOST_DOUBLINGS);
        wanted.note(false, nowMillis);
      }
      return due;
    }
  }
}
