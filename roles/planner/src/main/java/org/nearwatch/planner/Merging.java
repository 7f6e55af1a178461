package org.nearwatch.planner;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nearwatch.core.plan.Step;

/**
 * Merges siblings that have long been cold and small.
 *
 * <p>Siblings that stand together merge for nothing. Others are brought together only while the
 * plan has more groups than it has use for: pieces left spread out by a hotspot are what makes its
 * return free, and a steady cluster should not move anything.
 */
final class Merging {
  /** Siblings are cold when together they would make less than this share of a fresh piece. */
  private static final double COLD = 0.7;

  /** How many copies a matcher may have beyond those that it began with or that size calls for. */
  private static final int SPARE_COPIES = 10;

  private final LoadBook book;
  private Map<Long, Long> coldSince = new HashMap<>();

  Merging(LoadBook book) {
    this.book = book;
  }

  void run(Layout layout, long now) {
    double neededCopies =
        SPARE_COPIES + Math.max(SPARE_COPIES, layout.meanSize / Splitting.pieceSize(layout));
    int mergeable =
        layout.groups.size()
            - layout.plan.lanes().size()
            - EmptyGroups.firstCount(layout.matchers.size());
    int surplus = mergeable - (int) (neededCopies * layout.matchers.size() / layout.copies);
    Map<Long, Long> stillCold = new HashMap<>();
    for (PlannedGroup low : layout.groups) {
      PlannedGroup high = low.after;
      if (high == null || !low.siblingFollows || !areCold(layout, low, high)) {
        continue;
      }
      long pair = (long) low.id() << Integer.SIZE | high.id();
      long since = coldSince.getOrDefault(pair, now);
      stillCold.put(pair, since);
      if (now - since < layout.rules.coldMillis() || mergeable <= 0 || !layout.hasRoomForSteps()) {
        continue;
      }
      if (!low.isSettled() || !high.isSettled() || !low.isCalm() || !high.isCalm()) {
        surplus--;
      } else if (areTogether(low, high)) {
        int size = low.size() + high.size();
        merge(
            layout,
            book,
            low,
            high,
            "both have stayed cold, and together have " + size + " subscriptions");
        mergeable--;
        surplus--;
      } else if (surplus > 0) {
        PlannedGroup host = low.size() < high.size() ? high : low;
        gather(
            layout, host == low ? high : low, host, "to merge with its cold sibling " + host.id());
        surplus--;
      }
    }
    coldSince = stillCold;
  }

  private static boolean areCold(Layout layout, PlannedGroup low, PlannedGroup high) {
    return low.estimate.metered()
        && high.estimate.metered()
        && low.load + high.load <= COLD * Splitting.PIECE * layout.unit
        && low.size() + high.size() <= COLD * Splitting.pieceSize(layout)
        && Splitting.piecesByBytes(layout, low.size() + high.size(), low.bytes() + high.bytes())
            <= COLD
        && low.watched() + high.watched() <= layout.rules.mostWatched();
  }

  static boolean areTogether(PlannedGroup one, PlannedGroup other) {
    return one.matchers.size() == other.matchers.size() && one.matchers.containsAll(other.matchers);
  }

  static void merge(
      Layout layout, LoadBook book, PlannedGroup low, PlannedGroup high, String reason) {
    int merged = layout.newGroupId();
    book.bequeath(merged, low.estimate.plus(high.estimate));
    low.touched = true;
    high.touched = true;
    layout.steps.add(new Step.MergeGroups(low.id(), high.id(), merged, reason));
  }

  /** Starts to move one group to the matchers of another, if they can have it. */
  static boolean gather(Layout layout, PlannedGroup guest, PlannedGroup host, String reason) {
    List<PlannedMatcher> from =
        guest.matchers.stream().filter(matcher -> !host.matchers.contains(matcher)).toList();
    List<PlannedMatcher> to =
        host.matchers.stream().filter(matcher -> !guest.matchers.contains(matcher)).toList();
    if (from.size() == to.size()
        && host.conflict() <= guest.conflict()
        && from.stream().allMatch(PlannedMatcher::canSend)
        && to.stream()
            .allMatch(matcher -> matcher.welcomes() && Score.isRoomy(layout, matcher, guest))) {
      for (int i = 0; i < from.size(); i++) {
        layout.move(guest, from.get(i), to.get(i), reason);
      }
      return true;
    }
    return false;
  }
}
