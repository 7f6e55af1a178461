package org.nearwatch.planner;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nearwatch.core.cluster.Domain;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.GroupStates;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;

/**
 * Finds the groups to rebuild from the store: those of which no matcher that is up has any state. A
 * wrong guess costs only time. See journal/rebuilding-from-the-store.md.
 */
final class Orphans {
  /** So many hosts may be lost for good. When more are silent, the patience for an outage holds. */
  private static final int HOSTS_LOST = 2;

  private final Set<String> ready = new HashSet<>();
  private final Set<Integer> due = new HashSet<>();
  private Map<Integer, Long> sinceMillis = new HashMap<>();
  private long lastMillis;

  /** Call it after the {@link Liveness} has seen the same roster. */
  void observe(Plan plan, Roster roster, Liveness liveness, long nowMillis) {
    Map<Integer, Long> before =
        nowMillis - lastMillis > Liveness.LONGEST_GAP_MILLIS ? Map.of() : sinceMillis;
    lastMillis = nowMillis;
    sinceMillis = new HashMap<>();
    due.clear();
    ready.clear();
    if (!plan.hasStore()) {
      return;
    }
    roster
        .sightings()
        .forEach(
            (name, sighting) -> {
              if (sighting.up() && sighting.status().ready()) {
                ready.add(name);
              }
            });
    GroupStates states = new GroupStates(plan, roster, Map.of());
    List<String> down =
        plan.withRole(Role.MATCHER).stream()
            .map(Member::name)
            .filter(name -> !liveness.isUp(name))
            .toList();
    boolean outage = Domain.HOST.of(plan.nodes(down)).size() > HOSTS_LOST;
    long oldestPosition = roster.oldestPosition().orElse(0);
    for (Group group : plan.groups().values()) {
      if (states.isLive(group) || mayCome(group, states, oldestPosition)) {
        continue;
      }
      long since = before.getOrDefault(group.id(), nowMillis);
      sinceMillis.put(group.id(), since);
      List<String> awaited =
          group.matchers().stream()
              .filter(name -> !ready.contains(name) && !liveness.isDead(name))
              .toList();
      long patience =
          awaited.isEmpty() ? GroupStates.SURE_AFTER_MILLIS : Liveness.STARTING_PATIENCE_MILLIS;
      if (nowMillis - since >= patience && !(outage && awaited.stream().anyMatch(down::contains))) {
        due.add(group.id());
      }
    }
  }

  /**
   * A holder makes a group without parents by itself, while the log has the feed since its birth.
   */
  private boolean mayCome(Group group, GroupStates states, long oldestPosition) {
    return states.isComing(group)
        || (group.parents().isEmpty()
            && group.bornAt() >= oldestPosition
            && group.matchers().stream().anyMatch(ready::contains));
  }

  boolean isDue(PlannedGroup group) {
    return due.contains(group.id());
  }

  /** Whether a holder of such a group can hold the next. */
  boolean mayStay(PlannedMatcher matcher) {
    return ready.contains(matcher.name);
  }
}
