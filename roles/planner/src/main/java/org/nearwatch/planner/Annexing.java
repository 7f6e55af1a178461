package org.nearwatch.planner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nearwatch.core.plan.Annex;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.plan.Step;

/**
 * Sorts by location what {@link Closing} has put into the {@link Annex}, at the {@link SortingPace}
 * that watchers can bear.
 *
 * <p>A lane that holds several towns is sent the posts of all that lies between them, and so is
 * every other lane. So the annex's first tree is taken as the <em>pattern</em>, and every group
 * outside that is a <em>guest</em> at some branch of it. Guests at one branch merge while they are
 * small, and are then cut as the pattern is cut there. At a leaf they merge with the pattern's own
 * group, which is split like any other when it grows. It is all read from the plan, so a planner
 * that takes over just goes on.
 */
final class Annexing {
  /** A guest is cut by this many levels of the pattern at once: at most 8 pieces, as if swamped. */
  private static final int LEVELS = 3;

  private final LoadBook book;
  private final Closing closing;

  Annexing(LoadBook book) {
    this.book = book;
    closing = new Closing(book);
  }

  /** Whether the annex has no guests left, so that its groups are like those at home. */
  static boolean isSorted(Annex annex) {
    return pattern(annex.tree()).equals(annex.tree());
  }

  static Branch pattern(Branch tree) {
    return tree instanceof Branch.Fork(Split split, Branch low, _)
            && (split instanceof Split.Lane || split instanceof Split.Since)
        ? pattern(low)
        : tree;
  }

  void run(Layout layout, long now) {
    Annex annex = layout.plan.annex();
    boolean due = closing.isDue(layout, now);
    if (annex != null && !isSorted(annex)) {
      sort(layout, annex, new SortingPace(layout));
    } else {
      closing.run(layout, due);
    }
  }

  private void sort(Layout layout, Annex annex, SortingPace pace) {
    Map<Integer, PlannedGroup> byId = new HashMap<>();
    layout.groups.forEach(group -> byId.put(group.id(), group));
    Branch pattern = pattern(annex.tree());
    Map<Branch, Set<Integer>> guestsAt = new LinkedHashMap<>();
    findGuests(annex.tree(), pattern, guestsAt);
    Set<Integer> seen = new HashSet<>(pattern.groups());
    guestsAt.forEach(
        (at, ids) -> {
          List<PlannedGroup> waiting = new ArrayList<>();
          if (at instanceof Branch.Leaf(int id)) {
            waiting.add(byId.get(id));
          }
          ids.stream().filter(seen::add).map(byId::get).forEach(waiting::add);
          if (layout.hasRoomForSteps()) {
            settle(layout, at, waiting, pace);
          }
        });
  }

  private static void findGuests(Branch branch, Branch at, Map<Branch, Set<Integer>> guestsAt) {
    switch (branch) {
      case Branch.Leaf(int id) -> {
        if (!branch.equals(at)) {
          guestsAt.computeIfAbsent(at, _ -> new LinkedHashSet<>()).add(id);
        }
      }
      case Branch.Fork(Split split, Branch low, Branch high) -> {
        if (at instanceof Branch.Fork fork && fork.split().equals(split)) {
          findGuests(low, fork.low(), guestsAt);
          findGuests(high, fork.high(), guestsAt);
        } else {
          findGuests(low, at, guestsAt);
          findGuests(high, at, guestsAt);
        }
      }
    }
  }

  /** One round for the guests at one branch, after its own group if it is a leaf. */
  private void settle(Layout layout, Branch at, List<PlannedGroup> waiting, SortingPace pace) {
    List<PlannedGroup> alone = new ArrayList<>();
    boolean paired = false;
    while (!waiting.isEmpty()) {
      PlannedGroup one = waiting.removeFirst();
      // Those that are together, or on their way, stay a pair whatever else has changed.
      PlannedGroup other =
          waiting.stream()
              .filter(each -> fit(layout, one, each))
              .min(Comparator.comparing(each -> !Merging.areTogether(one, each)))
              .orElse(null);
      if (other == null) {
        alone.add(one);
      } else {
        waiting.remove(other);
        join(layout, one, other, pace);
        paired = true;
      }
    }
    if (!paired && at instanceof Branch.Fork) {
      alone.forEach(guest -> cut(layout, guest, at, pace));
    }
  }

  /** The pattern's own group takes any guest until it is large enough to be split. */
  private static boolean fit(Layout layout, PlannedGroup one, PlannedGroup other) {
    return one.size() + (one.guest ? other.size() : 0) <= layout.rules.largestGroup()
        && one.watched() + (one.guest ? other.watched() : 0) <= layout.rules.mostWatched();
  }

  private void join(Layout layout, PlannedGroup one, PlannedGroup other, SortingPace pace) {
    if (!SortingPace.isReady(one) || !SortingPace.isReady(other)) {
      return;
    }
    if (Merging.areTogether(one, other)) {
      if (pace.pause(List.of(one, other))) {
        Merging.merge(layout, book, one, other, "both were dealt into lanes from the same area");
      }
      return;
    }
    // Towards the emptier matchers, or every merge would end on the first guest's.
    boolean first = heldAfter(one, other) <= heldAfter(other, one);
    if (!gather(layout, first ? other : one, first ? one : other, pace)) {
      gather(layout, first ? one : other, first ? other : one, pace);
    }
  }

  private static boolean gather(
      Layout layout, PlannedGroup guest, PlannedGroup host, SortingPace pace) {
    String reason = "to merge with what other lanes were dealt from the same area";
    return pace.move(guest, () -> Merging.gather(layout, guest, host, reason));
  }

  private static long heldAfter(PlannedGroup host, PlannedGroup guest) {
    return host.matchers.stream()
        .mapToLong(matcher -> matcher.bytes + guest.bytes())
        .max()
        .orElse(0);
  }

  private void cut(Layout layout, PlannedGroup guest, Branch at, SortingPace pace) {
    if (SortingPace.isReady(guest) && pace.pause(List.of(guest))) {
      Branch into = copy(at, LEVELS, layout);
      List<Integer> children = into.groups();
      double share = 1.0 / children.size();
      children.forEach(child -> book.bequeath(child, guest.estimate.part(share, share)));
      guest.touched = true;
      layout.steps.add(new Step.SplitGroup(guest.id(), into, "to sort a past surge by location"));
    }
  }

  private static Branch copy(Branch branch, int levels, Layout layout) {
    return levels > 0 && branch instanceof Branch.Fork(Split split, Branch low, Branch high)
        ? new Branch.Fork(split, copy(low, levels - 1, layout), copy(high, levels - 1, layout))
        : new Branch.Leaf(layout.newGroupId());
  }
}
