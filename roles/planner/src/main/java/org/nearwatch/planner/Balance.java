package org.nearwatch.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lowers the {@link Score} with few moves.
 *
 * <p>Each move has a matcher in {@link Troubles} at one end, or parts a crowded run. It is the one
 * that gains the most for its bytes, weighted by the neighbours that it joins or parts. So a
 * matcher with far too much hands out short runs of neighbours, which keeps fan-out low; and one
 * under a hotspot gives away the hot groups, not cold ones in their stead, so that nothing needs to
 * move back when the hotspot leaves.
 *
 * <p>A move at a bad moment pays a toll, which only a gross overload can afford. Nothing is
 * forbidden for lag, so no two rules can wait for each other.
 */
final class Balance {
  /** A move pays for each toll if its ends would still be this many units apart. */
  private static final double TOLL = 0.5;

  /** With fewer cores than this, a matcher can afford to wait so long before it splits. */
  private static final double AT_EASE = 0.35;

  /** The refilling after a hotspot's jump passes by itself, and a split would pause both copies. */
  private static final long BURST_MILLIS = 8_000;

  /** Among many matchers a split pauses few of the watchers, so it waits less. */
  private static final long LEAST_BURST_MILLIS = 2_000;

  /** A copy that came less than this long ago has not shown its load yet. */
  private static final long REST_MILLIS = 30_000;

  /**
   * Every new copy catches up through the routers, which all matchers share. With no such limit,
   * 300 matchers began 1,600 steps in 10 s. This many still part a load's towns in its first
   * minutes.
   */
  private static final int MOST_FETCHES_FOR_A_PARTING = 32;

  private record Move(PlannedGroup group, PlannedMatcher to, double merit) {}

  private final Troubles troubles = new Troubles();

  /**
   * Whether the matcher's groups may be split for their load. A move pauses nobody and a split
   * does, so a matcher with time to spare first sits out the refilling that follows a hotspot's
   * jump.
   */
  boolean needsSplits(Layout layout, PlannedMatcher matcher, long now) {
    Long since = troubles.overloadedSince(matcher);
    double wait = Math.max(LEAST_BURST_MILLIS, layout.grain * BURST_MILLIS);
    return since != null && (now - since >= wait || !isAtEase(matcher));
  }

  private static boolean isAtEase(PlannedMatcher matcher) {
    return !matcher.behind && matcher.load <= AT_EASE;
  }

  /** Moves groups. An overloaded matcher would rather have its {@code tooHeavy} ones split. */
  void run(Layout layout, Predicate<PlannedGroup> tooHeavy, long now) {
    List<PlannedMatcher> busiestFirst = layout.busiestFirst();
    troubles.judge(layout, busiestFirst, now);
    boolean starving = busiestFirst.stream().anyMatch(troubles::isStarved);
    for (PlannedMatcher from : busiestFirst) {
      if (starving || layout.growing || troubles.isOverloaded(layout, from)) {
        shed(layout, from, tooHeavy, starving);
      }
    }
  }

  private void shed(
      Layout layout, PlannedMatcher from, Predicate<PlannedGroup> tooHeavy, boolean starving) {
    while (from.canSend() && layout.hasRoomForSteps()) {
      Move move = bestMove(layout, from, tooHeavy, starving);
      if (move == null) {
        break;
      }
      layout.move(move.group(), from, move.to(), reason(layout, from, move.to()));
    }
    from.stuck = from.outgoing == 0 && Score.work(layout, from, 0) > layout.band;
  }

  private @Nullable Move bestMove(
      Layout layout, PlannedMatcher from, Predicate<PlannedGroup> tooHeavy, boolean starving) {
    boolean overloaded = troubles.isOverloaded(layout, from);
    boolean giving = starving && from.excess() > 0;
    boolean splitting = overloaded && from.groups.stream().anyMatch(tooHeavy);
    // The sooner that its split comes, the less it should give away cold groups meanwhile.
    double splitTolls = isAtEase(from) && !from.drowning && !layout.growing ? 1 / layout.grain : 1;
    Move best = null;
    for (PlannedGroup group : from.groups) {
      boolean turn = from.outgoing == 0 && layout.fetches < MOST_FETCHES_FOR_A_PARTING;
      double crowding = turn ? Score.crowding(layout, group, from) : 0;
      if (!(overloaded || giving || crowding > 0) || group.size() == 0 || !group.restsOn(from)) {
        continue;
      }
      boolean resting = !layout.growing && layout.moves.millisSinceSent(group, from) < REST_MILLIS;
      int liked = layout.liking(group, from);
      for (PlannedMatcher to : receivers(layout, group, from, crowding > 0)) {
        // A move costs both ends time. While anyone is drowning, all there is to spare is theirs.
        boolean lagging =
            (from.drowning && to.congested)
                ? to.drowning
                : !to.isCalm() || (layout.rescuing && !from.behind);
        double tolls = (lagging ? 1 : 0) + (resting ? 1 : 0) + (splitting ? splitTolls : 0);
        int liking = layout.liking(group, to);
        // Nobody waits for a parting, so it takes its turn. Hundreds at once would stall a load.
        double parted = liking >= 0 && to.incoming == 0 ? crowding : 0;
        if (!overloaded && (tolls > 0 || (parted == 0 && !(giving && troubles.isStarved(to))))) {
          continue;
        }
        double gain = Score.gain(layout, group, from, to) + parted - tolls * toll(layout, group);
        // Neighbours are no reason to overfill a matcher, which would have to pass something on.
        boolean fits = Score.work(layout, to, group.load) <= Troubles.SETTLED;
        int joined = (fits ? liking : Math.min(0, liking)) - liked;
        double merit =
            gain / group.effort(layout.grain) * StrictMath.pow(layout.rules.affinity(), joined);
        if (gain > 0 && (best == null || merit > best.merit())) {
          best = new Move(group, to, merit);
        }
      }
    }
    return best;
  }

  private static double toll(Layout layout, PlannedGroup group) {
    return 2 * TOLL * group.load / layout.unit;
  }

  /** Whether a part of the group could go to a matcher that has clearly less. */
  static boolean couldShedPart(Layout layout, PlannedGroup group, PlannedMatcher from) {
    double below = from.excess() - layout.band * layout.unit;
    return receivers(layout, group, from, false).stream()
        .anyMatch(to -> to.isCalm() && to.excess() < below);
  }

  /** The lightest, up to the first that has no drawback, and the holders of the neighbours. */
  private static List<PlannedMatcher> receivers(
      Layout layout, PlannedGroup group, PlannedMatcher from, boolean parting) {
    // Other groups can even out the work, but only lanes can take the next surge.
    boolean urgent = from.drowning || Score.memory(layout, from, 0) > 0;
    Predicate<PlannedMatcher> willDo =
        to ->
            to.tolerates()
                && group.mayMove(from, to)
                && !layout.moves.hasLeft(group, to)
                && (urgent
                    || !(LaneSpread.piles(layout, group, from, to)
                        || Pairs.crowd(layout, group, from, to)));
    List<PlannedMatcher> receivers = new ArrayList<>();
    for (PlannedMatcher to : layout.receiving) {
      if (willDo.test(to)) {
        receivers.add(to);
        if ((to.isCalm() || (to.congested && !to.drowning))
            && Score.isRoomy(layout, to, group)
            && !(parting && (to.incoming > 0 || layout.liking(group, to) < 0))) {
          break;
        }
      }
    }
    if (group.before != null) {
      group.before.matchers.stream().filter(willDo).forEach(receivers::add);
    }
    if (group.after != null) {
      group.after.matchers.stream().filter(willDo).forEach(receivers::add);
    }
    return receivers;
  }

  private String reason(Layout layout, PlannedMatcher from, PlannedMatcher to) {
    if (!troubles.isOverloaded(layout, from)) {
      return troubles.isStarved(to)
          ? "%s has %d%% of its share of the load"
              .formatted(to.name, (int) (100 * to.load / to.share))
          : "a hotspot would find too many neighbours on " + from.name;
    }
    if (Score.memory(layout, from, 0) > Math.max(0, Score.work(layout, from, 0))) {
      return "%s has used %d%% of its memory for groups, and holds %d%% of the mean"
          .formatted(
              from.name,
              (int) (100 * from.fullness(0)),
              (int) (100 * from.bytes / layout.meanBytes));
    }
    return String.format(
        Locale.ROOT,
        "%s expects %.3f cores, where its share is %.3f and the mean %.3f",
        from.name,
        from.load,
        from.share,
        layout.meanLoad);
  }
}
