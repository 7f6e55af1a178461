package org.nearwatch.planner;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nearwatch.core.plan.Branch;

/**
 * Parts lanes that repairs and urgent moves have brought together. Between surges they have little
 * load, so {@link Balance} leaves them where they are, but the next surge is dealt to every lane
 * alike.
 */
final class LaneSpread {
  private LaneSpread() {}

  /** Starts at most one move, to a matcher that has at least two lanes fewer. */
  static void run(Layout layout) {
    List<PlannedGroup> lanes =
        layout.groups.stream().filter(group -> isWhole(layout, group)).toList();
    if (!layout.steps.isEmpty() || !lanes.stream().allMatch(PlannedGroup::isSettled)) {
      return;
    }
    Map<PlannedMatcher, Integer> held = new HashMap<>();
    lanes.forEach(lane -> lane.matchers.forEach(matcher -> held.merge(matcher, 1, Integer::sum)));
    List<PlannedMatcher> fewestFirst =
        layout.matchers.stream()
            .filter(PlannedMatcher::welcomes)
            .sorted(Comparator.comparingInt(matcher -> held.getOrDefault(matcher, 0)))
            .toList();
    for (PlannedGroup lane : lanes) {
      if (!lane.estimate.isKnown()) {
        continue;
      }
      for (PlannedMatcher from : lane.matchers) {
        for (PlannedMatcher to : fewestFirst) {
          if (held.getOrDefault(to, 0) + 1 >= held.getOrDefault(from, 0)) {
            break;
          }
          if (lane.mayMove(from, to)
              && Score.isRoomy(layout, to, lane)
              && isLight(layout, lane, to)) {
            layout.move(lane, from, to, "a surge would find too many lanes on " + from.name);
            return;
          }
        }
      }
    }
  }

  /** Whether the move would bring lanes together, and so have to be undone. */
  static boolean piles(Layout layout, PlannedGroup group, PlannedMatcher from, PlannedMatcher to) {
    return isWhole(layout, group) && held(layout, to) >= held(layout, from);
  }

  private static long held(Layout layout, PlannedMatcher matcher) {
    return matcher.groups.stream().filter(group -> isWhole(layout, group)).count();
  }

  /**
   * A lane that would overload its new matcher is left to {@link Balance}, or both would move it.
   */
  private static boolean isLight(Layout layout, PlannedGroup lane, PlannedMatcher to) {
    return lane.size() == 0
        || (Score.work(layout, to, lane.load) <= Troubles.SETTLED
            && !layout.moves.hasLeft(lane, to));
  }

  /** The parts of a lane that has been split share its newcomers, and are merged once empty. */
  private static boolean isWhole(Layout layout, PlannedGroup group) {
    return group.lane > 0 && layout.plan.lanes().contains(new Branch.Leaf(group.id()));
  }
}
