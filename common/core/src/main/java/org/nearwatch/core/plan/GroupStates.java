package org.nearwatch.core.plan;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;

/** Of which groups the matchers that are up have any state, by their own word. */
public final class GroupStates {
  /**
   * Statuses are of different moments, and a state may pass from one matcher to another between
   * them. In this time every status has been renewed twice.
   */
  public static final long SURE_AFTER_MILLIS = 2 * Roster.DOWN_AFTER_MILLIS;

  private final Set<Integer> live = new HashSet<>();
  private final Set<Integer> coming = new HashSet<>();

  /** No copy of a group that the plan does not have, and which has heirs, is before this. */
  private long earliestAncestor = Long.MAX_VALUE;

  /** {@code offers} are the live copies that the caller knows of at first hand, by matcher. */
  public GroupStates(Plan plan, Roster roster, Map<String, int[]> offers) {
    offers.values().forEach(groups -> Arrays.stream(groups).forEach(live::add));
    long oldest = roster.oldestPosition().orElse(0);
    // Without a store, state from before the trimming is worth the wait for a log node with more.
    long trimmed = plan.hasStore() ? 0 : roster.trimmedPosition().orElse(oldest);
    for (Member matcher : plan.withRole(Role.MATCHER)) {
      Roster.Sighting sighting = roster.get(matcher.name());
      if (sighting != null && sighting.up()) {
        hear(plan, sighting.status(), trimmed, oldest);
      }
    }
  }

  private void hear(Plan plan, NodeStatus matcher, long trimmed, long oldest) {
    for (int group : matcher.liveGroups()) {
      live.add(group);
      if (!plan.groups().containsKey(group)) {
        earliestAncestor = Math.min(earliestAncestor, matcher.position());
      }
    }
    for (int i = 0; i < matcher.comingGroups().length; i++) {
      int group = matcher.comingGroups()[i];
      long position = matcher.comingPositions()[i];
      if (position >= trimmed && position < oldest) {
        // It waits for feed that no log node has.
        continue;
      }
      coming.add(group);
      if (!plan.groups().containsKey(group)) {
        earliestAncestor = Math.min(earliestAncestor, matcher.durablePosition());
      }
    }
  }

  /** A status may be a moment older than the plan, so live parents stand in for their child. */
  public boolean isLive(Group group) {
    return live.contains(group.id())
        || (!group.parents().isEmpty() && live.containsAll(group.parents()));
  }

  /** Whether a matcher has state from which the group may yet catch up. */
  public boolean isComing(Group group) {
    return coming.contains(group.id()) || earliestAncestor <= group.bornAt();
  }
}
