package org.nearwatch.gateway;

import org.nearwatch.delivery.CopyLag;

/**
 * Tells when the feed outruns the whole cluster, by the median group. That must be met early:
 * routers keep only the newest ticks, and beyond them each matcher that is behind costs them a
 * replay.
 *
 * <p>After a stall of the log or of all the routers, every group is as far behind. But then the
 * backlog appears at once and shrinks, while in a flood it grows.
 */
final class Flood {
  /** A backlog under this is no more than the time that the feed takes to arrive. */
  static final int SLIGHT = 50_000;

  /** Growth is measured only above this, clear of the backlog that a healthy cluster has. */
  private static final int WATCHED = 100_000;

  /**
   * In positions, since a router's ring holds positions. A cold start showed 1 s of lag at 40,000.
   */
  private static final int DEEP = 200_000;

  /** A flood's backlog grows, while that of a stall appears at once and shrinks. */
  private static final int GROWTH = 75_000;

  /** Several reviews, so that one stale report refuses no write. */
  private static final int PROOF_MILLIS = 200;

  private long least = Long.MAX_VALUE;
  private long doubtedMillis;

  /** To be called a few times a second. */
  boolean isRising(CopyLag median, long nowMillis) {
    long backlog = median.positions();
    least = backlog < WATCHED ? Long.MAX_VALUE : Math.min(least, backlog);
    if (backlog < DEEP || backlog - least < GROWTH) {
      doubtedMillis = nowMillis;
    }
    return nowMillis - doubtedMillis >= PROOF_MILLIS;
  }
}
