package org.nearwatch.planner;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.nearwatch.core.cluster.Domain;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;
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

  /** The matchers that have a replay which does not fit in their heaps. */
  private final Set<String> outgrown = new HashSet<>();

  /** Those with a holder that is starting, or may be. */
  private final Set<Integer> awaited = new HashSet<>();

  /**
   * Those whose holders' processes have all ended. State passes only to a holder, so none is on its
   * way.
   */
  private final Set<Integer> surelyLost = new HashSet<>();

  private final Set<Integer> inOutage = new HashSet<>();
  private Map<Integer, Long> sinceMillis = new HashMap<>();
  private long lastMillis;
  private long noneReadyAtMillis = Long.MIN_VALUE / 2;

  /** Call it after the {@link Liveness} has seen the same roster. */
  void observe(Plan plan, Roster heard, Liveness liveness, long nowMillis) {
    Map<Integer, Long> before =
        nowMillis - lastMillis > Liveness.LONGEST_GAP_MILLIS ? Map.of() : sinceMillis;
    lastMillis = nowMillis;
    sinceMillis = new HashMap<>();
    awaited.clear();
    surelyLost.clear();
    inOutage.clear();
    ready.clear();
    outgrown.clear();
    if (!plan.hasStore()) {
      return;
    }
    List<String> matchers = plan.withRole(Role.MATCHER).stream().map(Member::name).toList();
    List<String> ended = matchers.stream().filter(name -> liveness.hasEnded(name, heard)).toList();
    Roster roster = new Roster(new TreeMap<>(heard.sightings()));
    roster.sightings().keySet().removeAll(ended);
    roster
        .sightings()
        .forEach(
            (name, sighting) -> {
              if (sighting.up() && sighting.status().ready()) {
                ready.add(name);
              }
              if (sighting.up() && sighting.status().get(Signal.COPIES_OUTGROWN) > 0) {
                outgrown.add(name);
              }
            });
    GroupStates states = new GroupStates(plan, roster, Map.of());
    List<String> down = matchers.stream().filter(name -> !roster.isUp(name)).toList();
    boolean outage = Domain.HOST.of(plan.nodes(down)).size() > HOSTS_LOST;
    if (matchers.stream().noneMatch(ready::contains)) {
      noneReadyAtMillis = nowMillis;
    }
    // After a general restart, the first matcher to be ready must not take the others' groups.
    boolean hasSurvivor = nowMillis - noneReadyAtMillis >= Liveness.STARTING_PATIENCE_MILLIS;
    // Of matchers that end together, some still seem ready for a moment.
    boolean isSettled = matchers.stream().filter(ready::contains).allMatch(liveness::isLinked);
    long oldestPosition = roster.oldestPosition().orElse(0);
    for (Group group : plan.groups().values()) {
      if (states.isLive(group) || mayCome(group, states, oldestPosition)) {
        continue;
      }
      sinceMillis.put(group.id(), before.getOrDefault(group.id(), nowMillis));
      if (hasSurvivor && isSettled && !outage && ended.containsAll(group.matchers())) {
        surelyLost.add(group.id());
        continue;
      }
      for (String holder : group.matchers()) {
        boolean isGone =
            liveness.isDead(holder) || (hasSurvivor && !outage && liveness.wentDown(holder));
        if (!isGone && !ready.contains(holder)) {
          (outage && down.contains(holder) ? inOutage : awaited).add(group.id());
        }
      }
    }
  }

  /**
   * A holder makes a group without parents by itself, while the log has the feed since its birth.
   * But that may not fit in its heap, and the other holders wait for it.
   */
  private boolean mayCome(Group group, GroupStates states, long oldestPosition) {
    return states.isComing(group)
        || (group.parents().isEmpty()
            && group.bornAt() >= oldestPosition
            && group.matchers().stream().anyMatch(ready::contains)
            && group.matchers().stream().noneMatch(outgrown::contains));
  }

  /**
   * A silent holder may be only frozen. But it may as well be gone, and watched results are rebuilt
   * sooner than a machine starts, so only a holder that is starting is waited for.
   */
  boolean isDue(int group) {
    long patience =
        awaited.contains(group) ? Liveness.STARTING_PATIENCE_MILLIS : GroupStates.SURE_AFTER_MILLIS;
    return surelyLost.contains(group)
        || (lastMillis - sinceMillis.getOrDefault(group, lastMillis) >= patience
            && !inOutage.contains(group));
  }

  /** Whether a holder of such a group can hold the next. */
  boolean mayStay(PlannedMatcher matcher) {
    return ready.contains(matcher.name);
  }
}
