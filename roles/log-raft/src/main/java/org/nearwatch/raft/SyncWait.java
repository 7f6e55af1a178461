package org.nearwatch.raft;

import java.util.function.LongPredicate;

/**
 * For how long an entry is found waiting for this node's disk, on average. It is taken alike on a
 * leader and a follower, so it compares their disks.
 */
final class SyncWait {
  /** A hundred looks are 5 s. A slow disk looks well between its waits. */
  private static final double WEIGHT = 0.01;

  private final ConditionTimer waiting;
  private long awaitedIndex = -1;
  private double millis;

  SyncWait(long longestStepMillis) {
    waiting = new ConditionTimer(longestStepMillis);
  }

  void look(long endIndex, LongPredicate isSynced, long nowMillis) {
    boolean waits = !isSynced.test(Math.min(awaitedIndex, endIndex));
    awaitedIndex = waits ? awaitedIndex : endIndex;
    millis += WEIGHT * (waiting.note(waits, nowMillis) - millis);
  }

  double millis() {
    return millis;
  }
}
