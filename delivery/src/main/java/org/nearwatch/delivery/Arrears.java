package org.nearwatch.delivery;

/**
 * Tells how much of what a stream has not shown is the cluster's fault. It owes nothing from before
 * it was opened, or from before its reader last held it up.
 */
final class Arrears {
  /** A first result has no position to be behind, so it is judged by time. */
  private static final int FIRST_RESULT_MILLIS = 1500;

  private long excusedThrough;
  private long excusedAtMillis;

  /** Nothing up to this position and moment counts against the stream. */
  void excuse(long position, long nowMillis) {
    excusedThrough = position;
    excusedAtMillis = nowMillis;
  }

  /**
   * The position through which the stream counts as served.
   *
   * @param owedFrom the position after which it may lack a change, or 0 if it lacks a first result
   */
  long servedThrough(long owedFrom, long nowMillis) {
    boolean overdue = owedFrom == 0 && nowMillis - excusedAtMillis >= FIRST_RESULT_MILLIS;
    return overdue ? 0 : Math.max(owedFrom, excusedThrough);
  }
}
