package org.nearwatch.planner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.plan.Step;

/**
 * Makes the groups that begin empty: a first cut of the inhabited world, and the lanes.
 *
 * <p>Here neighbours are dealt to <em>different</em> matchers. Nothing is known yet, and whichever
 * region is loaded first should start out on as many machines as it can. With a store the first cut
 * is also dealt to as many {@link Pairs} as there are.
 */
final class EmptyGroups {
  /** More would hardly lighten a surge, and each adds to its posts' fan-out. */
  private static final int MAX_LANES = 96;

  /** With the next, the latitudes of the inhabited world. */
  private static final double SOUTH = -56;

  private static final double NORTH = 72;

  private final Layout layout;
  private final List<PlannedMatcher> matchers;
  private final int[] dealt;
  private final Map<Set<PlannedMatcher>, Integer> dealtTogether = new HashMap<>();

  private EmptyGroups(Layout layout) {
    this.layout = layout;
    matchers =
        layout.matchers.stream().filter(matcher -> !matcher.isShunned() && matcher.up).toList();
    dealt = new int[layout.matchers.size()];
  }

  /**
   * How many groups the first plan cuts the world into. An empty group costs next to nothing, and
   * with 192 a continent falls in about ten; a cluster of a few matchers has no use for so many.
   */
  static int firstCount(int matchers) {
    return Math.max(2 * matchers, Math.clamp(2L * matchers * matchers, 4, 192));
  }

  /** Adds lane 0 if there is none, and spare lanes until about every matcher has its part. */
  static void addMissing(Layout layout) {
    new EmptyGroups(layout).addLanes();
  }

  private void addLanes() {
    if (matchers.size() < layout.copies || !layout.spread.isMetBy(PlannedMatcher.nodes(matchers))) {
      return;
    }
    int lanes = layout.plan.lanes().size();
    if (lanes == 0) {
      addLane(cut(firstCount(matchers.size()), SOUTH, NORTH, -180, 180), hasStore());
      lanes++;
    }
    matchers.forEach(matcher -> dealt[matcher.index] = matcher.laneCopies);
    for (; lanes <= Math.min(MAX_LANES, lanesEach() * matchers.size() / layout.copies); lanes++) {
      addLane(new Branch.Leaf(layout.newGroupId()), /* partsPairs= */ false);
    }
  }

  /**
   * With a store, a lane is most of its matcher's work in a surge, and it is one engine, which no
   * threads can share. See journal/matcher-surge.md.
   */
  private int lanesEach() {
    return hasStore() && matchers.stream().allMatch(matcher -> matcher.hasCrew) ? 2 : 1;
  }

  private boolean hasStore() {
    return !layout.plan.withRole(Role.STORE).isEmpty();
  }

  private void addLane(Branch root, boolean partsPairs) {
    List<List<String>> holders = new ArrayList<>();
    root.forEachGroup(_ -> holders.add(pickHolders(partsPairs)));
    layout.steps.add(new Step.AddLane(root, holders));
  }

  private List<String> pickHolders(boolean partsPairs) {
    List<PlannedMatcher> picked = new ArrayList<>();
    while (picked.size() < layout.copies) {
      PlannedMatcher next =
          matchers.stream()
              .filter(matcher -> !picked.contains(matcher))
              .min(
                  Comparator.<PlannedMatcher>comparingInt(matcher -> matcher.conflictWith(picked))
                      .thenComparingInt(matcher -> partsPairs ? timesDealt(matcher, picked) : 0)
                      .thenComparingInt(matcher -> dealt[matcher.index]))
              .orElseThrow();
      dealt[next.index]++;
      picked.forEach(other -> dealtTogether.merge(Set.of(other, next), 1, Integer::sum));
      picked.add(next);
    }
    return picked.stream().map(matcher -> matcher.name).toList();
  }

  private int timesDealt(PlannedMatcher matcher, List<PlannedMatcher> with) {
    return with.stream()
        .mapToInt(each -> dealtTogether.getOrDefault(Set.of(each, matcher), 0))
        .sum();
  }

  private Branch cut(int leaves, double south, double north, double west, double east) {
    if (leaves == 1) {
      return new Branch.Leaf(layout.newGroupId());
    }
    int low = leaves / 2;
    if (north - south > east - west) {
      double at = south + (north - south) * low / leaves;
      return new Branch.Fork(
          new Split.Latitude((int) (at * 1e7)),
          cut(low, south, at, west, east),
          cut(leaves - low, at, north, west, east));
    }
    double at = west + (east - west) * low / leaves;
    return new Branch.Fork(
        new Split.Longitude((int) (at * 1e7)),
        cut(low, south, north, west, at),
        cut(leaves - low, south, north, at, east));
  }
}
