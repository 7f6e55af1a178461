package org.nearwatch.log;

/**
 * Tells a leader that has become slow from one that is overloaded. Both answer late, but only the
 * first carries no more than it has carried on time, and only then would another node do better. It
 * covers one spell of leading, so a node that is given the lead for this reason cannot pass it on
 * before it has itself been on time. See journal/log-slow-leader.md.
 */
final class LeaderPace {
  /** Ten times a usual answer, and as long as the leader's disk may hold up the log. */
  static final long LATE_MILLIS = 250;

  /** Long enough to hold several late answers, and the catching up after a pause. */
  static final long WINDOW_MILLIS = 1000;

  /** A hand-over pauses writes too, so one bad window is not worth it. */
  static final int SLOW_WINDOWS = 2;

  /** The usual rate is a mean of about so many windows, and counts once there are as many. */
  static final int USUAL_WINDOWS = 5;

  /** An overloaded leader's rate varies, and may be only just above the usual one. */
  private static final double SLOW_SHARE = 0.9;

  /**
   * A leader that stays late at its usual rate may just be at its limit, so it is given longer. One
   * whose waits grow is being sent more than that, and stays.
   */
  private static final int STANDING_WINDOWS = 10;

  private long windowAtMillis;
  private long bytes;
  private long leastWaitMillis = Long.MAX_VALUE;
  private boolean anyLate;
  private double usualRate;
  private int usualWindows;
  private int slowWindows;
  private int standingWindows;
  private long standingWaitMillis;

  LeaderPace(long nowMillis) {
    windowAtMillis = nowMillis;
  }

  /** Notes an entry that has just been answered, and how long its oldest request waited. */
  void answered(int entryBytes, long waitMillis, long nowMillis) {
    bytes += entryBytes;
    leastWaitMillis = Math.min(leastWaitMillis, waitMillis);
    anyLate |= waitMillis >= LATE_MILLIS;
    if (nowMillis - windowAtMillis >= WINDOW_MILLIS) {
      judge(nowMillis - windowAtMillis);
      windowAtMillis = nowMillis;
      bytes = 0;
      leastWaitMillis = Long.MAX_VALUE;
      anyLate = false;
    }
  }

  /** The open window counts too, since a leader that is catching up after a stall should stay. */
  boolean hasSlowed(long nowMillis) {
    return (slowWindows >= SLOW_WINDOWS && isSlow(nowMillis - windowAtMillis))
        || (standingWindows >= STANDING_WINDOWS && isLate());
  }

  private boolean isLate() {
    return leastWaitMillis >= LATE_MILLIS && usualWindows == USUAL_WINDOWS;
  }

  private boolean isSlow(long millis) {
    return isLate() && bytes < SLOW_SHARE * usualRate * millis;
  }

  private void judge(long millis) {
    if (!anyLate) {
      usualWindows = Math.min(usualWindows + 1, USUAL_WINDOWS);
      usualRate += ((double) bytes / millis - usualRate) / usualWindows;
    }
    slowWindows = isSlow(millis) ? slowWindows + 1 : 0;
    if (isLate()
        && SLOW_SHARE * bytes < usualRate * millis
        && leastWaitMillis - standingWaitMillis < LATE_MILLIS) {
      standingWindows++;
    } else {
      standingWindows = 0;
      standingWaitMillis = leastWaitMillis;
    }
  }
}
