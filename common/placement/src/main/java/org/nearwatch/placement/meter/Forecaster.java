package org.nearwatch.placement.meter;

import java.util.ArrayList;
import java.util.List;
import org.nearwatch.placement.cost.CostCause;
import org.nearwatch.placement.cost.CostModel;
import org.nearwatch.placement.cost.Work;

/**
 * Forecasts one group's work over the planning horizon from what it has just done.
 *
 * <p>The sum over a group's subscriptions of the chance that a post falls inside the radius and has
 * a keyword is, by definition, its insertions for each post. The engine counts those over every
 * post, so no sample is needed for the total. What remains is to choose how far back to look, and
 * to allow for ageing.
 *
 * <ul>
 *   <li>A few newcomers are much of any one second's work, so the window is long: half a minute. It
 *       is cut short when the last seconds all stand clear of what came before.
 *   <li>A full result changes about {@code k / age} times a second. The share of the work that this
 *       law puts down to recent arrivals is scaled by what the same law expects of them, and of
 *       those still to come, over the horizon. With steady arrivals that changes nothing; after a
 *       crowd it removes most of the load.
 *   <li>The rest of the insertions are those of old subscriptions, which under a new hotspot change
 *       as if they were young again. The same law, at the age that their rate implies, fades those.
 *   <li>Where posts leave, circles stop shrinking. So removals, and as many insertions, do not
 *       fade. Nor does the work at gates, since few of those posts shrink a circle.
 * </ul>
 */
final class Forecaster {
  /** How far ahead a plan is meant to be good for. */
  static final double HORIZON_SECONDS = 20;

  /** In seconds. It is long because a few newcomers are much of any one second's work. */
  private static final int WINDOW = 30;

  /** In seconds. Newcomers are followed through their first minute, when they cost most. */
  private static final int COHORTS = 60;

  /** In seconds. A new level is taken from so few, so that a moved hotspot is soon believed. */
  private static final int RECENT = 3;

  /** A shift of level must be this large a ratio, and this many standard errors. */
  private static final double SHIFT_RATIO = 1.2;

  /** Thousands of groups are tested each second, so chance must very seldom pass. */
  private static final double SHIFT_ERRORS = 4;

  /** One second is enough if it is off by this ratio, and by more than a newcomer can cause. */
  private static final double JUMP_RATIO = 2.5;

  /** A smaller jump may be one newcomer's first second. */
  private static final double JUMP_CORES = 0.004;

  /** About how long a newcomer takes to fill its result. It keeps the law finite at age 0. */
  private static final double FILL_SECONDS = 0.05;

  /** The law is rough, so it is heeded only when it foresees a fall below this share. */
  private static final double CLEAR_FALL = 0.7;

  /** The middle of the range of k. */
  private static final double USUAL_K = 10;

  /** The work that follows from the size of the circles. */
  static final List<CostCause> HITS =
      List.of(
          CostCause.CANDIDATE,
          CostCause.INSERTION,
          CostCause.DELIVERY,
          CostCause.FILTER,
          CostCause.SPARE);

  private static final List<CostCause> POSTS =
      List.of(CostCause.PROBE, CostCause.TERM, CostCause.RECEIPT);

  /**
   * About a second of the feed.
   *
   * @param done all but the arrivals and departures of surges, which do not go on
   * @param homeSlots the sum of k and the spares over the arrivals in lane 0
   * @param surgeSlots the same for the other lanes
   */
  record Interval(double seconds, Work done, double homeSlots, double surgeSlots) {}

  /** Work a second, and the standard error of its cost as a share of that. */
  record Forecast(Work rates, double noise) {}

  private final List<Interval> intervals = new ArrayList<>();
  private int window;

  void add(Interval interval) {
    intervals.add(interval);
    if (intervals.size() > COHORTS) {
      intervals.removeFirst();
    }
    window = Math.min(window + 1, WINDOW);
    if (hasShifted(1, JUMP_RATIO)) {
      window = 1;
    } else if (hasShifted(RECENT, SHIFT_RATIO)) {
      window = RECENT;
    }
  }

  private boolean hasShifted(int count, double ratio) {
    if (window < count + RECENT) {
      return false;
    }
    List<Interval> recent = last(count);
    List<Interval> earlier = last(window).subList(0, window - count);
    double level = cost(mean(earlier));
    double least = count == 1 ? JUMP_CORES : 0;
    double error = deviation(earlier) / Math.sqrt(count);
    boolean above = recent.stream().allMatch(each -> rate(each) > level * ratio);
    boolean below = recent.stream().allMatch(each -> rate(each) < level / ratio);
    return (above || below)
        && Math.abs(cost(mean(recent)) - level) > Math.max(least, SHIFT_ERRORS * error);
  }

  /** The forecast for a group that now has so many subscriptions. */
  Forecast forecast(int size) {
    List<Interval> seen = last(window);
    Work rates = mean(seen);
    double cost = cost(rates);
    double noise = cost > 0 ? deviation(seen) / Math.sqrt(window) / cost : 0;
    if (rates.get(CostCause.INSERTION) > 0) {
      age(rates, seconds(seen), USUAL_K * (size + 1.0));
    }
    return new Forecast(rates, noise);
  }

  private void age(Work rates, double span, double slots) {
    double past = 0;
    double future = 0;
    double age = 0;
    for (Interval cohort : intervals.reversed()) {
      double arrived = cohort.homeSlots() + cohort.surgeSlots();
      double middle = age + cohort.seconds() / 2;
      if (arrived > 0) {
        past += arrived * changes(Math.max(0, middle - span), middle) / span;
        future += arrived * changes(middle, middle + HORIZON_SECONDS) / HORIZON_SECONDS;
      }
      age += cohort.seconds();
    }
    double slotRate = last(window).stream().mapToDouble(Interval::homeSlots).sum() / span;
    future += slotRate * (changes(0, HORIZON_SECONDS) - 1);
    double insertions = rates.get(CostCause.INSERTION);
    double young = Math.min(1, past / insertions);
    // Fewer insertions than the law says mean rare words, which also lowers the future, or an
    // engine
    // that skipped early results, which does not. So the truth is taken to lie between.
    double present = Math.sqrt(past * Math.min(past, insertions));
    double youngFall = future < CLEAR_FALL * present ? young * (1 - future / present) : 0;
    double oldFall = 0;
    if (young < 1) {
      double seemingAge = slots / ((1 - young) * insertions);
      double from = seemingAge + span / 2;
      double kept = seemingAge * changes(from, from + HORIZON_SECONDS) / HORIZON_SECONDS;
      oldFall = (1 - young) * (1 - Math.min(1, kept));
    }
    double steady = Math.min(1, 2 * rates.get(CostCause.REMOVAL) / insertions);
    for (CostCause cause : HITS) {
      rates.set(cause, rates.get(cause) * Math.max(steady, 1 - youngFall - oldFall));
    }
    for (CostCause cause : POSTS) {
      rates.set(cause, rates.get(cause) * Math.max(steady, 1 - youngFall));
    }
  }

  /** How often one place in a result changes hands between two ages. */
  private static double changes(double fromAge, double toAge) {
    return StrictMath.log((toAge + FILL_SECONDS) / (fromAge + FILL_SECONDS));
  }

  private List<Interval> last(int count) {
    return intervals.subList(intervals.size() - count, intervals.size());
  }

  private static Work mean(List<Interval> some) {
    Work sum = new Work();
    double seconds = seconds(some);
    some.forEach(each -> sum.add(each.done(), 1 / seconds));
    return sum;
  }

  private static double seconds(List<Interval> some) {
    double sum = 0;
    for (Interval each : some) {
      sum += each.seconds();
    }
    return sum;
  }

  /** From the steps between neighbours, so that a trend does not pass for noise. */
  private static double deviation(List<Interval> some) {
    double squares = 0;
    for (int i = 1; i < some.size(); i++) {
      double step = rate(some.get(i)) - rate(some.get(i - 1));
      squares += step * step;
    }
    return Math.sqrt(squares / 2 / Math.max(1, some.size() - 1));
  }

  private static double rate(Interval interval) {
    return cost(interval.done()) / interval.seconds();
  }

  private static double cost(Work work) {
    return CostModel.USUAL.cost(work);
  }
}
