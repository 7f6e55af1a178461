package org.nearwatch.placement.planner;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;

/**
 * Tells which matchers and routers are behind the feed. It compares a node's position with the head
 * as this planner knew it a second before the node spoke, so no two machines' clocks must agree.
 */
final class Lag {
  private static final long BEHIND_MILLIS = 1_000;

  /** A node that has only just caught up has nothing to spare. */
  private static final long RECOVERY_MILLIS = 2_000;

  private final NavigableMap<Long, Long> headAt = new TreeMap<>();
  private final Map<String, Long> lastBehind = new HashMap<>();
  private Map<String, Long> congestedSince = new HashMap<>();
  private long now;

  void observe(Plan plan, Roster roster, long nowMillis) {
    now = nowMillis;
    long head = 0;
    for (Roster.Sighting sighting : roster.sightings().values()) {
      NodeStatus status = sighting.status();
      head = Math.max(head, status.position());
      Map.Entry<Long, Long> due = headAt.floorEntry(now - sighting.ageMillis() - BEHIND_MILLIS);
      if (sighting.up() && follows(status) && due != null && status.position() < due.getValue()) {
        lastBehind.put(status.node().name(), now);
      }
    }
    headAt.put(now, head);
    headAt.headMap(now - 2 * Roster.DOWN_AFTER_MILLIS - BEHIND_MILLIS).clear();
    lastBehind.values().removeIf(at -> now - at > RECOVERY_MILLIS);
    findCongestion(plan, roster);
  }

  /** A matcher with no live copy has no position in the feed. */
  private static boolean follows(NodeStatus status) {
    return status.node().role() == Role.ROUTER || status.liveGroups().length > 0;
  }

  private void findCongestion(Plan plan, Roster roster) {
    Map<String, Integer> margins = new HashMap<>();
    for (Member matcher : plan.withRole(Role.MATCHER)) {
      if (roster.isUp(matcher.name())) {
        margins.merge(matcher.upstream(), isBehind(matcher.name()) ? 1 : -1, Integer::sum);
      }
    }
    Map<String, Long> congested = new HashMap<>();
    for (Member router : plan.withRole(Role.ROUTER)) {
      if (isBehind(router.name()) || margins.getOrDefault(router.name(), 0) > 0) {
        congested.put(router.name(), congestedSince.getOrDefault(router.name(), now));
      }
    }
    congestedSince = congested;
  }

  boolean isBehind(String node) {
    return lastBehind.containsKey(node);
  }

  /**
   * Whether the router is behind, or most of its matchers are. The routes of a few that are behind
   * say nothing of the router: it holds back whatever a slow matcher cannot take.
   */
  boolean isCongested(String router) {
    return congestedSince.containsKey(router);
  }

  long congestedMillis(String router) {
    return now - congestedSince.getOrDefault(router, now);
  }
}
