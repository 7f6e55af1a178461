package org.nearwatch.gateway.share;

import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;

/**
 * Tells when a lag may be the cluster's own doing. After a node has stopped or started, copies
 * move, the feed is replayed and code is compiled, and none of that is in any caller's bill.
 */
final class Restarts {
  /** A full matcher takes minutes to load its copies, catch up and compile. */
  private static final long SETTLING_MILLIS = 300_000;

  private Restarts() {}

  static boolean areUnderWay(Roster roster) {
    return roster.sightings().values().stream()
        .anyMatch(each -> unchangedMillis(each) < SETTLING_MILLIS);
  }

  private static double unchangedMillis(Roster.Sighting node) {
    return node.up()
        ? 1000 * node.status().get(Signal.UPTIME_SECONDS, Double.POSITIVE_INFINITY)
        : (double) node.ageMillis();
  }
}
