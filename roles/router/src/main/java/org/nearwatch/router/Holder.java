package org.nearwatch.router;

import org.nearwatch.routing.RouteProtocol;

/** One matcher's copy of one group, as a router knows it. */
final class Holder {
  final Session session;
  final int group;
  final long openedAt;

  /** The same for every router, so that they all choose the same source. */
  final int rank;

  /** Whether its position is known to lie in this router's feed. */
  boolean located;

  /** The highest tick that it is known to have applied. */
  long tick;

  /** It has once been at the newest tick, and so is served however far behind it falls. */
  boolean isServed;

  Holder(Session session, int group, long openedAt, int rank) {
    this.session = session;
    this.group = group;
    this.openedAt = openedAt;
    this.rank = rank;
  }

  /** Whether it is on its way from a checkpoint, and does not just lag with its matcher. */
  boolean isReplaying() {
    return !session.hasKeptUp || tick < session.tick - RouteProtocol.LIVE_TICKS;
  }
}
