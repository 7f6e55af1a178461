package org.nearwatch.planner;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.nearwatch.core.cluster.Role;

/**
 * Says which steps of sorting a past surge may begin in this round.
 *
 * <p>A split or a merge pauses its groups, so a matcher does one at a time. After any step the
 * gateways ask again for each of the group's watches, and a crowd may all be watching. So the steps
 * under way may have {@link PlannerRules#mostWatched} for each gateway, or be just one.
 */
final class SortingPace {
  private final Set<PlannedMatcher> busy = new HashSet<>();
  private final long mostWatched;
  private long watched;

  SortingPace(Layout layout) {
    int gateways = Math.max(1, layout.plan.withRole(Role.GATEWAY).size());
    mostWatched = (long) gateways * layout.rules.mostWatched();
    for (PlannedGroup group : layout.groups) {
      group.copies.stream()
          .filter(copy -> group.isHeir(copy) && !copy.isDurable())
          .forEach(copy -> busy.add(copy.matcher()));
      watched += group.lane == 0 || group.isSettled() ? 0 : group.watched();
    }
  }

  static boolean isReady(PlannedGroup group) {
    return group.isSettled() && group.isCalm();
  }

  /** Counts a split or a merge of groups that stand together, if it may begin. */
  boolean pause(List<PlannedGroup> groups) {
    List<PlannedMatcher> matchers = groups.getFirst().matchers;
    return matchers.stream().noneMatch(busy::contains)
        && begin(
            groups.stream().mapToInt(PlannedGroup::watched).sum(), () -> busy.addAll(matchers));
  }

  /** Tries a move if it may begin, and counts it if it did. */
  boolean move(PlannedGroup group, BooleanSupplier attempt) {
    return begin(group.watched(), attempt);
  }

  private boolean begin(int more, BooleanSupplier attempt) {
    boolean begun =
        (watched == 0 || more == 0 || watched + more <= mostWatched) && attempt.getAsBoolean();
    watched += begun ? more : 0;
    return begun;
  }
}
