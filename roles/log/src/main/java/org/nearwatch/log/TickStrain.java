package org.nearwatch.log;

import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Loop;

/**
 * How ill the other nodes could afford short ticks, from 0 to 1. Each matcher and store pays for
 * every tick. And their windows and margins are counted in ticks, so one that is behind or away
 * needs them at their full length.
 */
final class TickStrain {
  /** Fewer matchers and stores than this get a thousand ticks a second between them. */
  private static final double MANY = 20;

  /** A third of a matcher's window of the shortest ticks. */
  private static final long BEHIND_MILLIS = 100;

  /** Half the time between a node's reports. */
  private static final long REVIEW_MILLIS = 250;

  private final Loop loop;
  private final PresenceBoard board;
  private long nextReviewMillis;
  private double strain;

  TickStrain(Loop loop, PresenceBoard board) {
    this.loop = loop;
    this.board = board;
    nextReviewMillis = loop.nowMillis();
  }

  double get() {
    if (loop.nowMillis() >= nextReviewMillis) {
      nextReviewMillis = loop.nowMillis() + REVIEW_MILLIS;
      strain = of(board.roster());
    }
    return strain;
  }

  private static double of(Roster roster) {
    int readers = 0;
    for (Roster.Sighting each : roster.sightings().values()) {
      NodeStatus status = each.status();
      if (!each.up() || !status.ready() || status.get(Signal.ROUTE_LAG_MILLIS) > BEHIND_MILLIS) {
        return 1;
      }
      Role role = status.node().role();
      readers += role == Role.MATCHER || role == Role.STORE ? 1 : 0;
    }
    return Math.min(1, readers / MANY);
  }
}
