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
 * Tells how far matchers and routers are behind the feed: for how long this planner had known of a
 * later position when the node spoke. No two machines' clocks must agree.
 */
final class Lag {
  private static final long BEHIND_MILLIS = 1_000;

  private static final long FAR_BEHIND_MILLIS = 2_500;

  /** A node that has only just caught up has nothing to spare. */
  private static final long RECOVERY_MILLIS = 2_000;

  /** Any longer lag counts as this one. */
  private static final long LONGEST_MILLIS = 120_000;

  /**
   * Fewer matchers than this may well be behind together for reasons of their own, unless most of
   * the cluster is.
   */
  private static final int WITNESSES = 3;

  /** When each position was first known to be the head. */
  private final NavigableMap<Long, Long> reachedAt = new TreeMap<>();

  private final Map<String, Long> lags = new HashMap<>();
  private final Map<String, Long> lastBehind = new HashMap<>();
  private Map<String, Long> congestedSince = new HashMap<>();
  private long now;

  void observe(Plan plan, Roster roster, long nowMillis) {
    now = nowMillis;
    lags.clear();
    long head = 0;
    for (Roster.Sighting sighting : roster.sightings().values()) {
      NodeStatus status = sighting.status();
      head = Math.max(head, status.position());
      Map.Entry<Long, Long> passed = reachedAt.higherEntry(status.position());
      if (sighting.up() && follows(status) && passed != null) {
        lags.put(status.node().name(), now - sighting.ageMillis() - passed.getValue());
        if (millis(status.node().name()) >= BEHIND_MILLIS) {
          lastBehind.put(status.node().name(), now);
        }
      }
    }
    reachedAt.putIfAbsent(head, now);
    while (reachedAt.size() > 1 && now - reachedAt.firstEntry().getValue() > LONGEST_MILLIS) {
      reachedAt.pollFirstEntry();
    }
    lastBehind.values().removeIf(at -> now - at > RECOVERY_MILLIS);
    findCongestion(plan, roster);
  }

  /** A matcher with no live copy has no position in the feed. */
  private static boolean follows(NodeStatus status) {
    return status.node().role() == Role.ROUTER || status.liveGroups().length > 0;
  }

  private void findCongestion(Plan plan, Roster roster) {
    Map<String, Integer> margins = new HashMap<>();
    Map<String, Integer> lagging = new HashMap<>();
    for (Member matcher : plan.withRole(Role.MATCHER)) {
      if (roster.isUp(matcher.name())) {
        margins.merge(matcher.upstream(), isBehind(matcher.name()) ? 1 : -1, Integer::sum);
        lagging.merge(matcher.upstream(), isBehind(matcher.name()) ? 1 : 0, Integer::sum);
      }
    }
    boolean widespread = margins.values().stream().mapToInt(Integer::intValue).sum() > 0;
    Map<String, Long> congested = new HashMap<>();
    for (Member router : plan.withRole(Role.ROUTER)) {
      boolean most = margins.getOrDefault(router.name(), 0) > 0;
      boolean many = widespread || lagging.getOrDefault(router.name(), 0) >= WITNESSES;
      if (isBehind(router.name()) || (most && many)) {
        congested.put(router.name(), congestedSince.getOrDefault(router.name(), now));
      }
    }
    congestedSince = congested;
  }

  long millis(String node) {
    return lags.getOrDefault(node, 0L);
  }

  boolean isFarBehind(String node) {
    return millis(node) >= FAR_BEHIND_MILLIS;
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
