package org.nearwatch.gateway.share;

/**
 * Holds a bulk load of subscribes to the speed of the slowest copy in service. Results need only
 * each group's best copy, but one that falls behind leaves service, and its group has no stand-in.
 *
 * <p>That copy may have as many subscribes before it as it has taken in the last 1.5 s.
 */
final class BulkPace {
  /** With the swings round it, the lag stays under the 4 s at which a copy leaves service. */
  private static final double AIM_MILLIS = 1500;

  /** Only its size tells a load from a surge, which must not wait for one copy. */
  private static final int LARGEST_SURGE = 400_000;

  /** Somewhat more than the churn of 40 million subscriptions. */
  static final int CHURN_A_MILLI = 3;

  private final PacedWindow window;
  private long surgeLeft = LARGEST_SURGE;
  private long reviewedAtMillis;

  BulkPace(long nowMillis) {
    window = new PacedWindow(AIM_MILLIS, nowMillis);
    reviewedAtMillis = nowMillis;
  }

  void send(int subscribes) {
    window.send(subscribes);
    surgeLeft = Math.max(0, surgeLeft - subscribes);
  }

  void review(long slowestCopyMillis, long nowMillis) {
    surgeLeft = Math.min(LARGEST_SURGE, surgeLeft + CHURN_A_MILLI * (nowMillis - reviewedAtMillis));
    reviewedAtMillis = nowMillis;
    window.review(slowestCopyMillis, nowMillis);
  }

  /** Whether a request with so many subscribes must wait. */
  boolean holds(int subscribes) {
    return subscribes > surgeLeft && window.waiting() > window.width();
  }
}
