package org.nearwatch.delivery.client;

import org.nearwatch.core.wire.MalformedException;

/**
 * How far some copies have come. All those that keep step on one matcher share one, so that a frame
 * costs the same however many groups there are.
 */
final class Front {
  /** It has stopped once it is twice as slow to move as last time: within three cuts at best. */
  private static final int LEAST_PATIENCE_MILLIS = 60;

  /** Twice the longest stride. */
  private static final int MOST_PATIENCE_MILLIS = 1300;

  long position;

  /** Every change up to here, of the watches that were answered, has come or been announced. */
  long sentThrough;

  private long movedMillis;
  private long patienceMillis;

  Front copy() {
    Front copy = new Front();
    copy.position = position;
    copy.sentThrough = sentThrough;
    copy.movedMillis = movedMillis;
    copy.patienceMillis = patienceMillis;
    return copy;
  }

  /** Says whether more has been sent. */
  boolean advance(long at, long sent, long nowMillis) {
    if (at < position || sent < sentThrough || sent > at) {
      throw new MalformedException("a copy fell back from position " + position);
    }
    position = at;
    if (sent == sentThrough) {
      return false;
    }
    sentThrough = sent;
    patienceMillis =
        Math.clamp(2 * (nowMillis - movedMillis), LEAST_PATIENCE_MILLIS, MOST_PATIENCE_MILLIS);
    movedMillis = nowMillis;
    return true;
  }

  /** For how long its copies have gone on without sending their changes. */
  long heldBackMillis(long nowMillis) {
    return position > sentThrough ? nowMillis - movedMillis : 0;
  }

  /** From when a stream should no longer expect it to move; later for one that must wait. */
  long stoppedAtMillis(boolean mustWait) {
    return movedMillis + (mustWait ? MOST_PATIENCE_MILLIS : patienceMillis);
  }
}
