package org.nearwatch.feed;

/**
 * Notices that this process has stood still, as under SIGSTOP. A write that waited in it or in its
 * sockets meanwhile may have been retried elsewhere, so long ago that the log has forgotten that.
 */
final class Pauses {
  /** After a shorter one, a write would still be within the time that any write may take. */
  private static final long LONG_MILLIS = FeedWriter.GIVE_UP_MILLIS;

  /** Enough for every thread to have begun on what its sockets hold. About a second. */
  private static final int WAKING_BEATS = 20;

  private long beatMillis;
  private int beatsToGo;
  private long awakeMillis = Long.MIN_VALUE;

  Pauses(long nowMillis) {
    beatMillis = nowMillis;
  }

  /** Call it every 50 ms. */
  void beat(long nowMillis) {
    if (nowMillis - beatMillis > LONG_MILLIS) {
      wake();
    } else if (beatsToGo > 0 && --beatsToGo == 0) {
      awakeMillis = nowMillis;
    }
    beatMillis = nowMillis;
  }

  /** Notes a pause that the clock did not count, as on a machine that was suspended. */
  void wake() {
    beatsToGo = WAKING_BEATS;
  }

  /** Whether something that was first seen at a time may have waited through a long pause. */
  boolean mayHaveHeld(long seenMillis, long nowMillis) {
    return nowMillis - beatMillis > LONG_MILLIS || beatsToGo > 0 || seenMillis < awakeMillis;
  }
}
