package org.nearwatch.raft;

/**
 * Times how long a condition has held. A long gap between two looks counts for little, so a pause
 * of this node's own blames nobody.
 */
final class ConditionTimer {
  private final long longestStepMillis;
  private long lookedAtMillis;
  private long millis;

  ConditionTimer(long longestStepMillis) {
    this.longestStepMillis = longestStepMillis;
  }

  /** Takes a look, and returns {@link #millis}. */
  long note(boolean holds, long nowMillis) {
    millis = holds ? millis + Math.clamp(nowMillis - lookedAtMillis, 0, longestStepMillis) : 0;
    lookedAtMillis = nowMillis;
    return millis;
  }

  long millis() {
    return millis;
  }
}
