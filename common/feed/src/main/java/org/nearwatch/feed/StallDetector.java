package org.nearwatch.feed;

/**
 * Tells a link that has stalled on the way to the leader from a leader that is slow to commit. The
 * leader is still heard in both cases, but only the first is cured by a new link: after a few
 * losses TCP can wait a second before it sends again.
 */
public final class StallDetector {
  /** Stands for a request's id while there has been none. */
  public static final long NONE = -1;

  /** Less than the time between two reports, and more than a round trip. */
  private static final long PATIENCE_MILLIS = 200;

  /** Time for a new link to shake hands and carry what was resent. */
  private static final long REST_MILLIS = 1000;

  private long lastSent = NONE;
  private long lastArrived = NONE;
  private boolean behind;
  private long behindSinceMillis;
  private boolean answered = true;
  private long restUntilMillis = Long.MIN_VALUE;

  /** Writes now go over another link, or none. */
  void restart() {
    lastSent = NONE;
    behind = false;
  }

  void sent(long id) {
    lastSent = id;
  }

  void answered() {
    answered = true;
  }

  /**
   * Takes the leader's word on which request came last, and says whether to give up the link. It
   * does not say so again before an answer and a rest, or a long request could never cross a slow
   * link.
   */
  boolean hasStalled(long arrived, long nowMillis) {
    if (!behind || arrived != lastArrived) {
      behindSinceMillis = nowMillis;
    }
    lastArrived = arrived;
    behind = lastSent != NONE && arrived != lastSent;
    boolean stalled =
        behind
            && nowMillis - behindSinceMillis >= PATIENCE_MILLIS
            && answered
            && nowMillis >= restUntilMillis;
    if (stalled) {
      answered = false;
      restUntilMillis = nowMillis + REST_MILLIS;
    }
    return stalled;
  }
}
