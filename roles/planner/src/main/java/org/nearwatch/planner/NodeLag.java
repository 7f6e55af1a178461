package org.nearwatch.planner;

import java.util.HashMap;
import java.util.List;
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
final class NodeLag {

  /**
   * Lag reads up to half a second low, which this and the next allow for; see
   * journal/placement-lag.md.
   */
  private static final long BEHIND_MILLIS = 1_000;

  /** Past the 2 s that results may be behind, which no ordinary pause reaches. */
  private static final long FAR_BEHIND_MILLIS = 2_500;

  /** A node that has only just caught up has nothing to spare. */
  private static final long RECOVERY_MILLIS = 2_000;

  /** Any longer lag counts as this one. */
  private static final long LONGEST_MILLIS = 120_000;

  /** When each position was first known to be the head. */
  private final NavigableMap<Long, Long> reachedAt = new TreeMap<>();

  private final Map<String, Long> lags = new HashMap<>();
  private final Map<String, Long> lastBehind = new HashMap<>();
  private boolean congested;
  private long usualMillis;
  private boolean stalled;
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
    long[] sorted =
        plan.withRole(Role.MATCHER).stream()
            .map(Member::name)
            .filter(roster::isUp)
            .mapToLong(this::millis)
            .sorted()
            .toArray();
    usualMillis = sorted.length == 0 ? 0 : Math.max(0, sorted[(sorted.length - 1) / 2]);
    stalled = sorted.length > 0 && sorted[(sorted.length - 1) / 10] >= FAR_BEHIND_MILLIS;
    congested =
        areMostBehind(plan, roster, Role.MATCHER) || areMostBehind(plan, roster, Role.ROUTER);
  }

  /** A matcher with no live copy has no position in the feed. */
  private static boolean follows(NodeStatus status) {
    return status.node().role() == Role.ROUTER || status.liveGroups().length > 0;
  }

  private boolean areMostBehind(Plan plan, Roster roster, Role role) {
    List<String> up = plan.withRole(role).stream().map(Member::name).filter(roster::isUp).toList();
    return 2 * up.stream().filter(this::isBehind).count() > up.size();
  }

  long millis(String node) {
    return lags.getOrDefault(node, 0L);
  }

  /** Whether it is far behind the median matcher, so that the cause is its own. */
  boolean isFarBehind(String matcher) {
    return millis(matcher) - usualMillis >= FAR_BEHIND_MILLIS;
  }

  boolean isBehind(String node) {
    return lastBehind.containsKey(node);
  }

  /** Whether nine matchers in ten are far behind, so that none has time for another's work. */
  boolean isStalled() {
    return stalled;
  }

  /** Whether most matchers, or most routers, are behind: the cause is then no one matcher. */
  boolean isCongested() {
    return congested;
  }
}
