package org.nearwatch.planner;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Domain;
import org.nearwatch.core.plan.Spread;
import org.nearwatch.core.plan.Step;
import org.nearwatch.planner.PlannedGroup.Copy;

/**
 * Sees to redundancy: finishes moves, replaces the copies of dead and draining matchers, has {@link
 * Orphans} rebuilt, and parts copies that could fail together.
 *
 * <p>A copy is dropped only when a full set of others is durable, and each of those is live or no
 * further behind than it. That holds for a dead matcher's copies too, so its disk stays wanted, and
 * the log behind it stays untrimmed, until nothing can depend on them.
 *
 * <p>Copies in one failure domain are as urgent as a missing copy, so only {@link SpareTime} puts
 * off their parting. Two copies are put in one only in place of a copy that is gone: one that is
 * merely asked to leave stays until a matcher as far from the others has taken it.
 */
final class Repair {
  /** Past this share of its room a matcher is a last resort, and past the second it is none. */
  private static final double TIGHT = 0.9;

  /** All of a matcher's room. A repair must not make a second matcher fail. */
  private static final double BURSTING = 1;

  private final Layout layout;

  Repair(Layout layout) {
    this.layout = layout;
  }

  void run(Orphans orphans) {
    for (PlannedGroup group : layout.groups) {
      if (orphans.isDue(group.id()) && layout.hasRoomForSteps()) {
        rebuild(group, orphans);
      } else if (group.matchers.size() < layout.copies && layout.hasRoomForSteps()) {
        replace(group);
      }
    }
    List<PlannedMatcher> living = layout.matchers.stream().filter(each -> !each.dead).toList();
    Spread possible = new Spread(PlannedMatcher.nodes(living), layout.copies);
    for (PlannedGroup group : layout.groups) {
      if (group.conflict() > 0
          && !possible.isMetBy(group.nodes())
          && !group.touched
          && layout.hasRoomForSteps()) {
        part(group);
      }
    }
    for (PlannedGroup group : layout.groups) {
      if (group.copies.size() > layout.copies && !group.touched && layout.hasRoomForSteps()) {
        dropLeavers(group);
      }
    }
  }

  private void rebuild(PlannedGroup group, Orphans orphans) {
    group.matchers.removeIf(matcher -> !orphans.mayStay(matcher));
    for (PlannedMatcher to;
        group.matchers.size() < layout.copies && (to = bestMatcher(group, null)) != null; ) {
      layout.place(group, to);
    }
    if (!group.matchers.isEmpty()) {
      layout.rebuild(group, "no matcher that is up has any copy of it");
    }
  }

  private void dropLeavers(PlannedGroup group) {
    List<Copy> staying =
        group.copies.stream()
            .filter(c -> group.matchers.contains(c.matcher()) || keepsADomain(group, c))
            .toList();
    if (staying.size() < layout.copies) {
      return;
    }
    for (Copy leaver : group.copies) {
      if (!staying.contains(leaver) && staying.stream().allMatch(c -> supersedes(c, leaver))) {
        group.touched = true;
        layout.steps.add(new Step.DropCopy(group.id(), leaver.matcher().name, leaver.isDurable()));
      }
    }
  }

  /**
   * Whether a copy is to leave, but the matchers that are as far apart are down, silent or full.
   */
  private boolean keepsADomain(PlannedGroup group, Copy copy) {
    PlannedMatcher matcher = copy.matcher();
    return !matcher.dead
        && matcher.leaving
        && layout.spread.isHelpedBy(matcher.member.node(), group.nodes());
  }

  private void part(PlannedGroup group) {
    int conflict = group.conflict();
    for (PlannedMatcher from : List.copyOf(group.matchers).reversed()) {
      if (from.conflictWith(group.matchers) == conflict && group.restsOn(from)) {
        PlannedMatcher to = bestMatcher(group, from);
        if (to != null
            && group.conflictAt(to, from) < conflict
            && layout.spread.isHelpedBy(to.member.node(), group.nodes())
            && to.canReceive()
            && to.fullness(group.bytes()) <= TIGHT) {
          Domain shared = layout.spread.lacking(group.nodes()).orElseThrow();
          layout.move(
              group,
              from,
              to,
              "two of its copies were %s %s"
                  .formatted(shared.within("the"), shared.of(from.member.node())));
        }
        return;
      }
    }
  }

  /**
   * A silent leaver may be anywhere. A copy that is not live may be an old checkpoint that a power
   * cut brought back, and that the trimmed feed can never bring up to date.
   */
  private static boolean supersedes(Copy copy, Copy leaver) {
    return copy.isDurable()
        && (copy.isLive() || (leaver.report() != null && copy.position() >= leaver.position()));
  }

  private void replace(PlannedGroup group) {
    boolean hasSource =
        group.copies.stream().anyMatch(copy -> copy.report() != null)
            || (!layout.plan.hasStore()
                && layout.plan.origin(group.inPlan) >= layout.oldestPosition);
    PlannedMatcher to = hasSource ? bestMatcher(group, null) : null;
    if (to == null || !to.canReceive()) {
      return;
    }
    boolean costsADomain =
        group.matchers.size() + 1 == layout.copies
            && group.copies.stream()
                .filter(copy -> keepsADomain(group, copy))
                .anyMatch(
                    copy ->
                        copy.matcher().conflictWith(group.matchers)
                            < to.conflictWith(group.matchers));
    if (!costsADomain) {
      layout.add(group, to, whyShort(group));
    }
  }

  private String whyShort(PlannedGroup group) {
    for (Copy copy : group.copies) {
      if (!group.matchers.contains(copy.matcher())) {
        PlannedMatcher matcher = copy.matcher();
        return matcher.name
            + (matcher.dead
                ? " is down"
                : matcher.draining
                    ? " is draining"
                    : matcher.unreached
                        ? " is out of the gateways' reach"
                        : " did not load its copy");
      }
    }
    return "it has %d copies, and should have %d".formatted(group.matchers.size(), layout.copies);
  }

  /**
   * Room comes first, then independence, then the budget and lag, and then pairs, load and
   * neighbours.
   */
  private @Nullable PlannedMatcher bestMatcher(
      PlannedGroup group, @Nullable PlannedMatcher replaced) {
    PlannedMatcher best = null;
    double bestPenalty = Double.POSITIVE_INFINITY;
    for (PlannedMatcher matcher : layout.lightestFirst) {
      double fullness = matcher.fullness(group.bytes());
      if (group.involves(matcher) || matcher.diskFailing || fullness > BURSTING) {
        continue;
      }
      double penalty =
          (fullness > TIGHT ? 1e9 : 0)
              + 1e6 * group.conflictAt(matcher, replaced)
              + (matcher.canReceive() ? 0 : 1e4)
              + (matcher.isCalm() ? 0 : 1e3)
              + (Score.isRoomy(layout, matcher, group) ? 0 : 1e2)
              + (Pairs.crowd(layout, group, replaced, matcher) ? 10 : 0)
              + (group.lane > 0 ? matcher.laneCopies : 0)
              + Score.work(layout, matcher, 0)
              + 1e-3 * matcher.groups.size()
              - (group.neighboursOn(matcher) > 0 ? 0.05 * layout.liking(group, matcher) : 0);
      if (penalty < bestPenalty) {
        bestPenalty = penalty;
        best = matcher;
      }
    }
    return best;
  }
}
