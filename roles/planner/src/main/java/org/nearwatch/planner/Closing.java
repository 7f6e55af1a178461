package org.nearwatch.planner;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.plan.Annex;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.plan.Step;
import org.nearwatch.placement.cost.CostCause;

/**
 * Empties the lanes into the {@link Annex}, once they have stopped growing and if they cost
 * something. One crowd costs next to nothing where it is, since its radii soon shrink to its town.
 *
 * <p>Each group's past is split from its future, all at one position but at the {@link SortingPace}
 * that watchers can bear. The first of those splits tells a planner that takes over to go on.
 */
final class Closing {
  /**
   * The lanes are left alone while they are sent less than this share of what all groups are. That
   * keeps them well within the aim of a quarter more fan-out.
   */
  private static final double HARMLESS = 0.05;

  private final LoadBook book;
  private long dealtBefore;
  private long dueSince;

  Closing(LoadBook book) {
    this.book = book;
  }

  /** Whether it is time to begin. Call it in every round. */
  boolean isDue(Layout layout, long now) {
    List<PlannedGroup> lanes = inLanes(layout);
    long dealt = lanes.stream().mapToLong(PlannedGroup::size).sum();
    if (dealt > dealtBefore || receipts(lanes) < HARMLESS * receipts(layout.groups)) {
      dueSince = now;
    }
    dealtBefore = dealt;
    return now - dueSince >= layout.rules.coldMillis() / 2
        && receipts(lanes) >= HARMLESS * receipts(layout.groups)
        && dealt > Math.min(Splitting.SMALL, layout.rules.largestGroup() / 4)
        && lanes.stream().allMatch(SortingPace::isReady);
  }

  private static List<PlannedGroup> inLanes(Layout layout) {
    return layout.groups.stream().filter(group -> group.lane > 0).toList();
  }

  private static double receipts(List<PlannedGroup> groups) {
    return groups.stream()
        .mapToDouble(group -> group.estimate.forecast().get(CostCause.RECEIPT))
        .sum();
  }

  void run(Layout layout, boolean due) {
    Set<Integer> done = new HashSet<>();
    Split.Since split = null;
    for (Branch lane : layout.plan.lanes().subList(1, layout.plan.lanes().size())) {
      split = find(lane, split, done);
    }
    List<PlannedGroup> left =
        inLanes(layout).stream().filter(group -> !done.contains(group.id())).toList();
    if (split == null && due) {
      split = present(layout, left);
    }
    // A new lane must be split like the others, and is not in this layout yet.
    if (split == null || layout.steps.stream().anyMatch(Step.AddLane.class::isInstance)) {
      return;
    }
    if (left.isEmpty()) {
      layout.steps.add(new Step.CloseLanes(split.position()));
      return;
    }
    SortingPace pace = new SortingPace(layout);
    for (PlannedGroup group : left) {
      if (layout.hasRoomForSteps() && SortingPace.isReady(group) && pace.pause(List.of(group))) {
        part(layout, group, split);
      }
    }
  }

  /** Returns the split at which a closing has begun, and notes the groups that are under it. */
  private static Split.@Nullable Since find(
      Branch branch, Split.@Nullable Since found, Set<Integer> done) {
    if (!(branch instanceof Branch.Fork fork)) {
      return found;
    }
    if (fork.split() instanceof Split.Since since) {
      done.addAll(fork.groups());
      return since;
    }
    return find(fork.high(), find(fork.low(), found, done), done);
  }

  /** A split at a position that the feed will have reached when it is recorded. */
  private static Split.@Nullable Since present(Layout layout, List<PlannedGroup> lanes) {
    long reached =
        lanes.stream()
            .flatMap(group -> group.copies.stream())
            .mapToLong(PlannedGroup.Copy::position)
            .max()
            .orElse(0);
    long before = Math.max(reached, layout.plan.position()) + 1;
    Annex annex = layout.plan.annex();
    return annex != null && before <= annex.before() ? null : new Split.Since(before);
  }

  private void part(Layout layout, PlannedGroup group, Split.Since split) {
    Branch.Leaf past = new Branch.Leaf(layout.newGroupId());
    Branch.Leaf future = new Branch.Leaf(layout.newGroupId());
    book.bequeath(past.group(), group.estimate.part(1, 1));
    book.bequeath(future.group(), group.estimate.part(0, 0));
    group.touched = true;
    Branch into = new Branch.Fork(split, past, future);
    layout.steps.add(new Step.SplitGroup(group.id(), into, "the surge in its lane is over"));
  }
}
