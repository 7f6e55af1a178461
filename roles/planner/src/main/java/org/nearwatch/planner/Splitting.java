package org.nearwatch.planner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.plan.Annex;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.plan.Step;
import org.nearwatch.placement.meter.SplitAsk;
import org.nearwatch.placement.meter.SplitOffer;

/**
 * Splits groups that are too heavy or too large: asks a holder for its price in one round, and
 * takes or refuses the offer in a later one.
 *
 * <p>"Too large" is relative to a matcher's share as well as absolute. A cluster that is being
 * loaded therefore gets its ten groups a matcher in the first seconds, while they cost nothing to
 * move, and later splits only halve groups where they stand.
 */
final class Splitting {
  /**
   * Shares of a matcher's load or size: a group past the first is cut into pieces of the second.
   */
  private static final double TOO_MUCH = 0.25;

  /** Pieces this small can be packed to within the imbalance that is tolerated. */
  static final double PIECE = 0.1;

  /** From this many matchers on, a piece has at most this share of all subscriptions. */
  static final int FEW_MATCHERS = 20;

  /** So that a town is cut finely enough to be scattered; see journal/placement-packing.md. */
  private static final double FINE = 1 / 700.0;

  /** Every piece is probed on its own, so none is cut below this size for that reason. */
  private static final int FINEST = 4_000;

  /** The pieces into which a matcher cuts a group when none of its groups fits anywhere. */
  private static final double CHIP = 0.045;

  /**
   * Until its pieces have moved, a split multiplies the probes on a matcher that is overloaded
   * already. So a very heavy group is cut into a few, which their next holders cut again.
   */
  private static final int MOST_FOR_LOAD = 4;

  /**
   * Every young piece is probed by every post, so more pieces put a swamped matcher further behind.
   */
  private static final int MOST_IF_SWAMPED = 8;

  /** A matcher with this many times the mean bytes is swamped. */
  private static final double SWAMPED = 3;

  /** Groups are not split for their relative size below this many subscriptions. */
  static final int SMALL = 1_000;

  /** A group whose subscriptions take more each, on average, is also judged by its bytes. */
  private static final int BULKY_BYTES = 2048;

  /** What a matcher keeps free is enough to checkpoint and split a group of about this. */
  private static final long MOST_BULKY_BYTES = 20 << 20;

  private static final long LEAST_PIECE_BYTES = 1 << 20;

  /** A split for load is refused if a piece would keep more than this share of it. */
  private static final double WORTHWHILE = 0.85;

  /** How many subscriptions one matcher may have in splits that are not yet durable. */
  private static final int SPLITTING_BULK = 100_000;

  /** A few load reports. An answer that has not come by then is lost. */
  private static final long ANSWER_MILLIS = 3_000;

  /** Pricing a split costs its holder time, and the answer seldom changes sooner. */
  private static final long REFUSAL_MILLIS = 30_000;

  private record Asked(SplitAsk ask, long atMillis) {}

  private final Map<Integer, Asked> asked = new HashMap<>();
  private final Map<Integer, SplitOffer> offers = new HashMap<>();
  private final Map<Integer, Long> refusedAt = new HashMap<>();
  private final LoadBook book;

  Splitting(LoadBook book) {
    this.book = book;
  }

  void take(SplitOffer offer) {
    if (asked.containsKey(offer.group())) {
      offers.put(offer.group(), offer);
    }
  }

  /** A split that the plan cannot take is not asked for again soon. */
  void onDropped(Step step, long now) {
    if (step instanceof Step.SplitGroup split) {
      refusedAt.put(split.group(), now);
    }
  }

  /** The size that a split aims for. */
  static double pieceSize(Layout layout) {
    return Math.min(
        layout.rules.largestGroup() / 2.0, Math.max(SMALL / 2.0, PIECE * sizeUnit(layout)));
  }

  /**
   * Into how many pieces so many subscriptions must be cut for their bytes; 0 if they are usual.
   */
  static double piecesByBytes(Layout layout, int size, long bytes) {
    return bytes <= (long) BULKY_BYTES * size
        ? 0
        : bytes
            / Math.clamp(
                PIECE * layout.meanBytes, LEAST_PIECE_BYTES, PIECE / TOO_MUCH * MOST_BULKY_BYTES);
  }

  private static boolean isTooBulky(Layout layout, PlannedGroup group) {
    return group.size() > 1
        && piecesByBytes(layout, group.size(), group.bytes()) > TOO_MUCH / PIECE;
  }

  /**
   * The size that pieces are shares of. In a middling cluster a tenth of a matcher is a whole town,
   * which would stay there as it grew, and take all of a hotspot. Small clusters keep large groups:
   * each matcher would probe many pieces of the same town anyway.
   */
  private static double sizeUnit(Layout layout) {
    return layout.working < FEW_MATCHERS
        ? layout.meanSize
        : Math.min(layout.meanSize, Math.max(FINEST, layout.population * FINE) / PIECE);
  }

  /** Whether the group should be split for its load, if its holder is overloaded, and can be. */
  boolean isTooHeavy(Layout layout, PlannedGroup group) {
    return group.load > TOO_MUCH * layout.unit
        && group.size() > 1
        && !group.guest
        && !refusedAt.containsKey(group.id())
        && group.copies.stream().allMatch(copy -> copy.matcher().reporting);
  }

  private static boolean isTooLarge(Layout layout, PlannedGroup group) {
    return group.size() > layout.rules.largestGroup()
        || isTooWatched(layout, group)
        || isTooBulky(layout, group)
        || (group.lane == 0
            && !layout.stalled
            && group.size() > Math.max(SMALL, TOO_MUCH * sizeUnit(layout)));
  }

  /** The annex's own groups are paused by every guest that they take in. */
  private static boolean isTooWatched(Layout layout, PlannedGroup group) {
    return group.lane == PlannedGroup.UNSORTED && group.watched() > layout.rules.mostWatched();
  }

  /** Records the splits that are ready, and returns the prices to ask for. */
  List<Planner.Ask> run(
      Layout layout,
      Predicate<PlannedGroup> eligible,
      Predicate<PlannedMatcher> overloaded,
      long now) {
    refusedAt.values().removeIf(at -> now - at > REFUSAL_MILLIS);
    asked.values().removeIf(each -> now - each.atMillis() > ANSWER_MILLIS);
    offers.keySet().retainAll(asked.keySet());
    int[] busy = splitsUnderWay(layout);
    layout.matchers.forEach(matcher -> matcher.stuck &= busy[matcher.index] == 0);
    List<Planner.Ask> asks = new ArrayList<>();
    List<PlannedGroup> heaviestFirst = new ArrayList<>(layout.groups);
    heaviestFirst.sort(Comparator.comparingDouble(group -> -group.load));
    for (PlannedGroup group : heaviestFirst) {
      Asked earlier = asked.get(group.id());
      SplitOffer offer = offers.get(group.id());
      SplitAsk ask =
          earlier == null && !group.guest && eligible.test(group)
              ? wanted(layout, group, overloaded)
              : null;
      if (earlier != null && offer != null && group.isSettled() && layout.hasRoomForSteps()) {
        asked.remove(group.id());
        decide(layout, group, earlier.ask(), offer, now);
      } else if (ask != null
          && group.matchers.stream().allMatch(s -> hasTimeFor(layout, group, s, busy[s.index]))) {
        group.matchers.forEach(matcher -> busy[matcher.index] += group.bulk());
        asked.put(group.id(), new Asked(ask, now));
        asks.add(new Planner.Ask(longestHolder(group), ask));
      }
    }
    return asks;
  }

  /**
   * A split pauses every copy of its group until the pieces are built, so a matcher does one at a
   * time. Only a bulk load, whose freshness nobody awaits, may be ahead of that.
   */
  private static boolean hasTimeFor(
      Layout layout, PlannedGroup group, PlannedMatcher matcher, int busy) {
    boolean loading =
        isSwollen(layout, matcher) || group.size() > 1.5 * layout.rules.largestGroup();
    return busy == 0 || (loading && busy < SPLITTING_BULK);
  }

  private int[] splitsUnderWay(Layout layout) {
    int[] busy = new int[layout.matchers.size()];
    for (PlannedGroup group : layout.groups) {
      for (PlannedGroup.Copy copy : group.copies) {
        boolean newborn = !copy.isDurable() && group.isHeir(copy);
        busy[copy.matcher().index] += newborn || asked.containsKey(group.id()) ? group.bulk() : 0;
      }
    }
    return busy;
  }

  private @Nullable SplitAsk wanted(
      Layout layout, PlannedGroup group, Predicate<PlannedMatcher> overloaded) {
    boolean needed = group.matchers.stream().anyMatch(overloaded);
    boolean heavy = needed && isTooHeavy(layout, group);
    boolean large = isTooLarge(layout, group) && !refusedAt.containsKey(group.id());
    boolean chip = needed && !heavy && !large && shouldChip(layout, group);
    if (!(heavy || large || chip) || !group.isSettled()) {
      return null;
    }
    List<PlannedMatcher> swamped =
        group.matchers.stream().filter(matcher -> isSwamped(layout, matcher)).toList();
    if (swamped.stream().anyMatch(matcher -> shouldLeaveWhole(layout, group, matcher))) {
      return null;
    }
    group.matchers.forEach(matcher -> matcher.stuck = false);
    double aim = (chip ? CHIP : PIECE) * layout.unit;
    int most = Math.min(group.size(), swamped.isEmpty() ? MOST_FOR_LOAD : MOST_IF_SWAMPED);
    double forLoad = heavy || chip ? Math.min(most, group.load / aim) : 0;
    double forSize = large ? group.size() / pieceSize(layout) : 0;
    if (isTooBulky(layout, group)) {
      double byBytes = piecesByBytes(layout, group.size(), group.bytes());
      forSize = Math.max(forSize, Math.min(group.size(), byBytes));
    }
    if (isTooWatched(layout, group)) {
      forSize = Math.max(forSize, 2.0 * group.watched() / layout.rules.mostWatched());
    }
    int pieces =
        Math.clamp(
            Math.round(Math.max(forLoad, forSize)),
            2,
            swamped.isEmpty() ? SplitAsk.MAX_PIECES : MOST_IF_SWAMPED);
    return new SplitAsk(group.id(), pieces, forSize >= forLoad, layout.rules.keywordSplits());
  }

  /** As the first matchers of an empty cluster are, when a load begins. */
  private static boolean isSwamped(Layout layout, PlannedMatcher matcher) {
    return matcher.behind || isSwollen(layout, matcher);
  }

  private static boolean isSwollen(Layout layout, PlannedMatcher matcher) {
    return matcher.bytes > SWAMPED * layout.meanBytes;
  }

  /**
   * A swamped matcher that is giving groups away lets their next holders split them, unless one is
   * most of its load, and would swamp those too, or is far past the largest size.
   */
  private static boolean shouldLeaveWhole(
      Layout layout, PlannedGroup group, PlannedMatcher matcher) {
    return matcher.outgoing > 0
        && 2 * group.load * matcher.slowness < matcher.load
        && group.size() < 2L * layout.rules.largestGroup();
  }

  private boolean shouldChip(Layout layout, PlannedGroup group) {
    return group.load > 2 * CHIP * layout.unit
        && group.isCalm()
        && !refusedAt.containsKey(group.id())
        && group.matchers.stream()
            .anyMatch(matcher -> matcher.stuck && Balance.couldShedPart(layout, group, matcher));
  }

  /** The holder with the best sample of posts. */
  private static String longestHolder(PlannedGroup group) {
    return group.copies.stream()
        .min(Comparator.comparingLong(copy -> copy.holder().since()))
        .orElseThrow()
        .matcher()
        .name;
  }

  private void decide(Layout layout, PlannedGroup group, SplitAsk ask, SplitOffer offer, long now) {
    double heaviest = offer.shares().stream().mapToDouble(SplitOffer.Share::load).max().orElse(1);
    if (offer.shares().size() < 2 || (!ask.bySize() && heaviest > WORTHWHILE)) {
      refusedAt.put(group.id(), now);
      return;
    }
    if (isTooDeep(layout.plan, group.id(), offer.tree())) {
      halve(layout, group);
      return;
    }
    Branch into = renumber(offer.tree(), layout::newGroupId);
    List<Integer> children = into.groups();
    for (int i = 0; i < children.size(); i++) {
      SplitOffer.Share share = offer.shares().get(i);
      book.bequeath(children.get(i), group.estimate.part(share.load(), share.size()));
    }
    group.touched = true;
    layout.steps.add(new Step.SplitGroup(group.id(), into, reason(layout, group, ask, offer)));
  }

  /** It leaves one level for a lane to be closed, and one for the annex. */
  private static boolean isTooDeep(Plan plan, int group, Branch into) {
    int room = Branch.MAX_DEPTH - 2 - into.depth(_ -> true, _ -> true);
    return Stream.concat(plan.lanes().stream(), Stream.ofNullable(plan.annex()).map(Annex::tree))
        .anyMatch(tree -> tree.depth(id -> id == group, _ -> true) > room);
  }

  private void halve(Layout layout, PlannedGroup group) {
    Branch into =
        new Branch.Fork(
            new Split.Overflow(group.id()),
            new Branch.Leaf(layout.newGroupId()),
            new Branch.Leaf(layout.newGroupId()));
    into.forEachGroup(child -> book.bequeath(child, group.estimate.part(0.5, 0.5)));
    group.touched = true;
    layout.steps.add(
        new Step.SplitGroup(
            group.id(), into, "it is too deep in the plan for any cut but by hash"));
  }

  private static Branch renumber(Branch branch, IntSupplier ids) {
    return switch (branch) {
      case Branch.Leaf _ -> new Branch.Leaf(ids.getAsInt());
      case Branch.Fork(Split split, Branch low, Branch high) ->
          new Branch.Fork(split, renumber(low, ids), renumber(high, ids));
    };
  }

  private static String reason(Layout layout, PlannedGroup group, SplitAsk ask, SplitOffer offer) {
    Set<String> kinds = new TreeSet<>();
    collectKinds(offer.tree(), kinds);
    String why =
        ask.bySize()
            ? "it has "
                + group.size()
                + " subscriptions"
                + (isTooBulky(layout, group) ? ", in " + (group.bytes() >> 20) + " MiB" : "")
            : String.format(
                Locale.ROOT,
                "it expects %.3f cores, and the mean matcher %.3f",
                group.load,
                layout.meanLoad);
    return "%s; cut by %s (a first cut by area leaves %s of the load, by keyword %s)"
        .formatted(
            why,
            String.join(" and ", kinds),
            percent(offer.areaPrice()),
            percent(offer.keywordPrice()));
  }

  private static String percent(double price) {
    return price == 0 ? "n/a" : Math.round(100 * price) + "%";
  }

  private static void collectKinds(Branch branch, Set<String> kinds) {
    if (branch instanceof Branch.Fork(Split split, Branch low, Branch high)) {
      kinds.add(
          switch (split) {
            case Split.Latitude _, Split.Longitude _ -> "area";
            case Split.Keyword _ -> "keyword";
            case Split.Hash _, Split.Overflow _, Split.Since _, Split.Lane _ -> "hash";
          });
      collectKinds(low, kinds);
      collectKinds(high, kinds);
    }
  }
}
