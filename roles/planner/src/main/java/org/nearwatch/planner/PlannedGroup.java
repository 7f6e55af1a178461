package org.nearwatch.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.plan.Group;
import org.nearwatch.placement.meter.CopyReport;

/** A group in a {@link Layout}. */
final class PlannedGroup {
  /** What a move costs however small the group, in subscriptions moved. */
  private static final int FIXED_BULK = 2_000;

  static final int UNSORTED = -1;

  /** How many leaves away a group still counts as near. */
  private static final int FARTHEST = 24;

  /** A holder, and what it has lately said of its copy: nothing, if it is silent or loading. */
  record Copy(PlannedMatcher matcher, Group.Holder holder, @Nullable CopyReport report) {
    boolean isDurable() {
      return report != null && report.durable();
    }

    boolean isLive() {
      return report != null && report.live();
    }

    boolean isCatchingUp() {
      return report != null && !report.live();
    }

    long position() {
      return report == null ? 0 : report.position();
    }

    /** Rises as the copy gets more useful. */
    int standing() {
      return (matcher.reporting ? 1 : 0) + (isDurable() ? 2 : 0) + (isLive() ? 1 : 0);
    }
  }

  final Group inPlan;

  /** 0 at home and in an annex that is sorted, and {@link #UNSORTED} in one that is not. */
  final int lane;

  final LoadBook.Estimate estimate;

  /** The holders in the plan. */
  final List<Copy> copies = new ArrayList<>();

  /** Where it will stand once its moves have finished. */
  final List<PlannedMatcher> matchers = new ArrayList<>();

  /** What each copy weighs, in cores. */
  double load;

  /** The leaves beside it in the tree. */
  @Nullable PlannedGroup before;

  @Nullable PlannedGroup after;

  /** Whether it and {@link #after} are the two sides of one split. */
  boolean siblingFollows;

  /** Whether it is in the annex, and yet to find its place there. */
  boolean guest;

  /** Whether this round has a step for it. */
  boolean touched;

  PlannedGroup(Group inPlan, int lane, LoadBook.Estimate estimate) {
    this.inPlan = inPlan;
    this.lane = lane;
    this.estimate = estimate;
  }

  int id() {
    return inPlan.id();
  }

  int size() {
    return estimate.size();
  }

  long bytes() {
    return estimate.bytes();
  }

  /** How many of its subscriptions are watched. Any step makes gateways ask for them again. */
  int watched() {
    return (int) Math.round(estimate.watched() * size());
  }

  /** The price of moving it, in subscriptions. */
  int bulk() {
    return size() + watched() + FIXED_BULK;
  }

  /**
   * The same for choosing a move. Among many matchers a small one's summary and replay are much of
   * a set of routers' work, and it does little for a share.
   */
  double effort(double grain) {
    return size() + watched() + FIXED_BULK / grain;
  }

  /** Whether no copy is loading, moving or silent. Only then may the group be retired. */
  boolean isSettled() {
    return !touched
        && copies.size() == matchers.size()
        && copies.stream().allMatch(copy -> copy.isDurable() && matchers.contains(copy.matcher()));
  }

  /**
   * Whether the matcher's copy may start to leave: it is durable, or it is the matcher's own to
   * make by a split. A matcher that is far behind would otherwise make each move wait out its lag
   * twice. A group that began empty has nothing to be made from, and may be lost.
   */
  boolean restsOn(PlannedMatcher matcher) {
    boolean inherited = !inPlan.parents().isEmpty();
    return matchers.contains(matcher)
        && copies.stream()
            .anyMatch(
                copy ->
                    copy.matcher() == matcher && (copy.isDurable() || (inherited && isHeir(copy))));
  }

  /** Whether all its matchers, and the cluster, keep up with the feed. */
  boolean isCalm() {
    return matchers.stream().allMatch(PlannedMatcher::isCalm);
  }

  /** Whether the copy is made where it stands, rather than fetched. */
  boolean isHeir(Copy copy) {
    return copy.holder().since() == inPlan.bornAt();
  }

  /** Whether the matcher has a copy or is about to. */
  boolean involves(PlannedMatcher matcher) {
    for (Copy copy : copies) {
      if (copy.matcher() == matcher) {
        return true;
      }
    }
    return matchers.contains(matcher);
  }

  /**
   * The conflict between a copy on {@code matcher} and the others, but for one that it replaces.
   */
  int conflictAt(PlannedMatcher matcher, @Nullable PlannedMatcher replaced) {
    int conflict = 0;
    for (PlannedMatcher other : matchers) {
      conflict += other == replaced ? 0 : other.conflictWith(matcher);
    }
    return conflict;
  }

  /** The greatest conflict of any of its copies. */
  int conflict() {
    return matchers.stream().mapToInt(each -> each.conflictWith(matchers)).max().orElse(0);
  }

  List<NodeSpec> nodes() {
    return PlannedMatcher.nodes(matchers);
  }

  /** Whether a copy could go there and be no likelier to fail with the others. */
  boolean mayMove(PlannedMatcher from, PlannedMatcher to) {
    return !involves(to) && conflictAt(to, from) <= conflictAt(from, from);
  }

  /**
   * The subscriptions that the matcher has, or would have, in this group and those near it in the
   * tree: within {@code reach} subscriptions on either side.
   */
  long localSize(PlannedMatcher matcher, double reach) {
    return size()
        + along(each -> each.before, matcher, reach)
        + along(each -> each.after, matcher, reach);
  }

  private long along(
      Function<PlannedGroup, @Nullable PlannedGroup> next, PlannedMatcher matcher, double reach) {
    long passed = 0;
    long held = 0;
    PlannedGroup each = next.apply(this);
    for (int steps = 0; each != null && passed < reach && steps < FARTHEST; steps++) {
      passed += each.size();
      held += each.matchers.contains(matcher) ? each.size() : 0;
      each = next.apply(each);
    }
    return held;
  }

  int neighboursOn(PlannedMatcher matcher) {
    return (before != null && before.matchers.contains(matcher) ? 1 : 0)
        + (after != null && after.matchers.contains(matcher) ? 1 : 0);
  }
}
