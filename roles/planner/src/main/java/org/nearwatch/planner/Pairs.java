package org.nearwatch.planner;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps any two matchers from sharing much, in a cluster with a store. What they share has no copy
 * when both are lost, and the time to rebuild it grows with its size. A split leaves its pieces
 * where they stand, so without this a town would grow up on one pair. See
 * journal/spreading-second-holders.md.
 */
final class Pairs {
  /** Two may share this many times what each would with every other, if all shared alike. */
  private static final int TIMES_EVEN = 2;

  /** Or this part of a matcher. Runs of neighbours that stand together keep the fan-out low. */
  private static final double LEAST_PART = 1 / 8.0;

  /** So many subscriptions are rebuilt in a second or two. */
  private static final int HARMLESS = 50_000;

  /** A group is offered to so many matchers: those that share the least with its other holder. */
  private static final int RECEIVERS = 8;

  /** {@code back} goes the other way, to keep the loads even. */
  private record Trade(
      PlannedGroup group, PlannedMatcher to, @Nullable PlannedGroup back, int joined) {}

  private Pairs() {}

  /** Starts at most one trade at each matcher, and none that {@link Balance} would undo. */
  static void run(Layout layout) {
    if (!matter(layout)) {
      return;
    }
    for (PlannedMatcher from : layout.busiestFirst()) {
      long[] shared = shared(layout, from);
      for (PlannedMatcher partner : layout.matchers) {
        if (partner != from
            && shared[partner.index] > HARMLESS
            && isFree(from)
            && layout.hasRoomForSteps()
            && shared[partner.index] > most(layout, partner, from)) {
          part(layout, from, partner);
        }
      }
    }
  }

  private static boolean isFree(PlannedMatcher matcher) {
    return matcher.incoming == 0 && matcher.outgoing == 0 && matcher.welcomes();
  }

  /** The trade that joins the most neighbours moves whole runs of them, one after the other. */
  private static void part(Layout layout, PlannedMatcher from, PlannedMatcher partner) {
    long[] shared = shared(layout, partner);
    List<PlannedMatcher> receivers =
        layout.lightestFirst.stream()
            .filter(to -> to != from && to != partner && isFree(to))
            .filter(to -> partner.conflictWith(to) <= partner.conflictWith(from))
            .sorted(Comparator.comparingLong(to -> shared[to.index]))
            .limit(RECEIVERS)
            .toList();
    Trade best = null;
    for (PlannedMatcher to : receivers) {
      double room = most(layout, partner, to) - shared[to.index];
      for (PlannedGroup group : from.groups) {
        int joined = group.neighboursOn(to) - group.neighboursOn(from);
        if ((best == null || joined > best.joined())
            && group.matchers.contains(partner)
            && group.size() <= room
            && mayGo(layout, group, from, to)) {
          boolean isAlone = keepsBalance(layout, from, to, group.load, group.bytes());
          PlannedGroup back = isAlone ? null : counterweight(layout, group, from, to);
          best = isAlone || back != null ? new Trade(group, to, back, joined) : best;
        }
      }
    }
    if (best != null) {
      String reason = "too much would be lost with %s and %s".formatted(from.name, partner.name);
      layout.move(best.group(), from, best.to(), reason);
      if (best.back() != null) {
        layout.move(best.back(), best.to(), from, "in exchange for group " + best.group().id());
      }
    }
  }

  private static @Nullable PlannedGroup counterweight(
      Layout layout, PlannedGroup group, PlannedMatcher from, PlannedMatcher to) {
    return to.groups.stream()
        .filter(
            back ->
                keepsBalance(layout, from, to, group.load - back.load, group.bytes() - back.bytes())
                    && mayGo(layout, back, to, from)
                    && !crowd(layout, back, to, from))
        .max(Comparator.comparingInt(back -> back.neighboursOn(from) - back.neighboursOn(to)))
        .orElse(null);
  }

  private static boolean mayGo(
      Layout layout, PlannedGroup group, PlannedMatcher from, PlannedMatcher to) {
    return group.lane == 0
        && group.size() > 0
        && group.isSettled()
        && group.mayMove(from, to)
        && !layout.moves.hasLeft(group, to);
  }

  private static boolean keepsBalance(
      Layout layout, PlannedMatcher from, PlannedMatcher to, double load, long bytes) {
    return bears(layout, from, -load, -bytes) && bears(layout, to, load, bytes);
  }

  private static boolean bears(Layout layout, PlannedMatcher matcher, double load, long bytes) {
    double allowed = Math.max(Troubles.SETTLED, Math.abs(Score.work(layout, matcher, 0)));
    return Math.abs(Score.work(layout, matcher, load)) <= allowed
        && (bytes <= 0 || Score.isRoomy(layout, matcher, bytes));
  }

  /**
   * Whether a copy on {@code to} would make it share too much with the group's other holder, and
   * more than that does with the one replaced.
   */
  static boolean crowd(
      Layout layout, PlannedGroup group, @Nullable PlannedMatcher replaced, PlannedMatcher to) {
    if (!matter(layout)) {
      return false;
    }
    List<PlannedMatcher> staying = group.matchers.stream().filter(m -> m != replaced).toList();
    if (staying.size() != 1) {
      return false;
    }
    long[] shared = shared(layout, staying.getFirst());
    double before = replaced == null ? group.size() : (double) shared[replaced.index];
    return shared[to.index] + group.size() > Math.max(before, most(layout, staying.getFirst(), to));
  }

  private static boolean matter(Layout layout) {
    return layout.plan.hasStore() && layout.copies == 2;
  }

  /** How many subscriptions a matcher shares with each, by index. */
  private static long[] shared(Layout layout, PlannedMatcher matcher) {
    long[] shared = new long[layout.matchers.size()];
    for (PlannedGroup group : matcher.groups) {
      group.matchers.forEach(other -> shared[other.index] += group.size());
    }
    return shared;
  }

  /** Only those that are as far from the matcher as {@code other} is could take that one's part. */
  private static double most(Layout layout, PlannedMatcher matcher, PlannedMatcher other) {
    int conflict = matcher.conflictWith(other);
    long choices =
        layout.matchers.stream()
            .filter(each -> each != matcher && each.isWorking())
            .filter(each -> matcher.conflictWith(each) <= conflict)
            .count();
    double part = Math.max(LEAST_PART, (double) TIMES_EVEN / Math.max(1, choices));
    return Math.max(HARMLESS, part * layout.meanSize);
  }
}
