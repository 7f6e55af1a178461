package org.nearwatch.raft;

import java.util.function.LongSupplier;

/**
 * The requests with entries that are on their way to one follower, which answers them in order.
 *
 * <p>At each refusal Ratis forgets them, and sends again from where the follower then was. The
 * follower refuses a repeat of what it has committed, so each repeat brings more of them, and they
 * fill the leader's link for good. So after a refusal, requests go one at a time until one is
 * taken.
 *
 * <p>They also do to a follower that is far behind, since new entries share the link and the
 * network's thread with them. But it must gain, so they go sooner if that would be under twice the
 * pace of the log. Any thread may call. See journal/bug-returning-log-node.md.
 */
final class Flight {
  /** As long as Ratis waits for an answer. */
  static final long PATIENCE_MILLIS = 3000;

  /** A third of a second of full ticks. */
  static final long FAR_BEHIND = 16;

  private final LongSupplier nowMillis;
  private long lastCall;
  private long sentAtMillis;

  /** The commit at which the next request is due, answer or none. */
  private long dueIndex;

  private boolean awaited;
  private boolean probing;

  Flight(LongSupplier nowMillis) {
    this.nowMillis = nowMillis;
  }

  synchronized void sent(long call, int entries, long committedIndex) {
    dueIndex = committedIndex + Math.ceilDiv(entries, 2);
    lastCall = call;
    sentAtMillis = nowMillis.getAsLong();
    awaited = true;
  }

  /** Call it before the place to send from moves back, and for a heartbeat too. */
  synchronized void refused() {
    probing = true;
  }

  synchronized void answered(long call, boolean taken) {
    if (call == lastCall) {
      awaited = false;
      probing &= !taken;
    }
  }

  /** The stream has broken, so no answer will come, and the follower may have any of them. */
  synchronized void lost() {
    awaited = false;
    probing = true;
  }

  synchronized boolean isEmpty() {
    return !awaited || nowMillis.getAsLong() - sentAtMillis >= PATIENCE_MILLIS;
  }

  /** Whether another request may follow now. */
  synchronized boolean hasRoom(long matchIndex, long committedIndex) {
    boolean mayOverlap = committedIndex - matchIndex <= FAR_BEHIND || committedIndex >= dueIndex;
    return isEmpty() || (!probing && mayOverlap);
  }
}
