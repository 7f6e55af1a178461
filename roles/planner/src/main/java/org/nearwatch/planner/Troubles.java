package org.nearwatch.planner;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Says which matchers' scores are worth moving groups for.
 *
 * <p>A matcher that is outside the dead band, beyond all doubt, adds up its score over time, so a
 * gross fault is acted on at once and a mild one only if it lasts. It then stays in trouble, while
 * its moves are under way, until it is close to its share.
 */
final class Troubles {
  /** In units: how near its share a matcher is brought. */
  static final double SETTLED = 0.06;

  /**
   * Score times seconds. A quarter of a unit waits 3 s, and the edge of the band 9, as a pause can.
   */
  private static final double PATIENCE = 0.2;

  /** With no traffic the loads are only guesses from the sizes, which are not worth chasing. */
  private static final double IDLE_BAND = 0.5;

  /**
   * When all loads fall, forecasts follow at different moments, and nobody is at risk. So each load
   * is in doubt by as much as the mean is below its peak, which fades over a forecast's horizon.
   */
  private static final double EBB_MILLIS = 20_000;

  /** It has too little work if {@code starved}, and otherwise too much work or memory. */
  private record Trouble(boolean starved, long sinceMillis, double sum) {}

  private Map<String, Trouble> troubles = new HashMap<>();
  private double peak;
  private long lastMillis;

  void judge(Layout layout, List<PlannedMatcher> matchers, long now) {
    double total = layout.meanLoad * layout.working;
    peak = Math.max(total, peak * StrictMath.exp(Math.min(0, lastMillis - now) / EBB_MILLIS));
    double ebb = (peak - total) / layout.working;
    double band = layout.idle && !layout.growing ? IDLE_BAND : layout.band;
    // A fast machine may lack the memory for its share. All others are then above theirs, at the
    // edge of the band, and would pass groups round for ever. So the band begins at the median.
    double median = matchers.isEmpty() ? 0 : matchers.get(matchers.size() / 2).excess();
    double usual = Math.clamp(median, 0, layout.band * layout.unit);
    Map<String, Trouble> next = new HashMap<>();
    for (PlannedMatcher matcher : matchers) {
      double doubt = matcher.drowning ? 0 : ebb + 2 * Math.sqrt(matcher.variance);
      double work = (matcher.excess() - doubt - (matcher.drowning ? 0 : usual)) / layout.unit;
      // Relative to its share and not to the unit, so that a light load is spread too.
      double want = matcher.share > 0 ? 1 - 2 * (matcher.load + ebb) / matcher.share : 0;
      // Or it is two bands short, which the others must make up for. Hundreds hardly feel that.
      want = Math.max(want, (-matcher.excess() - doubt) / layout.unit - band / layout.grain);
      double memory = Score.memory(layout, matcher, 0);
      boolean waits = layout.surging || (layout.stalled && !matcher.drowning);
      double over = Math.max(work > band && !waits ? work : 0, memory);
      double worst = waits ? over : Math.max(over, want);
      Trouble last = troubles.get(matcher.name);
      if (last != null && last.sum() >= PATIENCE && isMending(layout, matcher, last.starved())) {
        next.put(matcher.name, last);
      } else if (worst > layout.band) {
        double sum = last == null ? 0 : last.sum();
        // A planner that was frozen has watched nothing meanwhile.
        double seconds = Math.min(1, (now - lastMillis) / 1e3);
        long since = last == null ? now : last.sinceMillis();
        next.put(matcher.name, new Trouble(want > over, since, sum + worst * worst * seconds));
      }
    }
    troubles = next;
    lastMillis = now;
  }

  private static boolean isMending(Layout layout, PlannedMatcher matcher, boolean starved) {
    return starved
        ? matcher.incoming > 0 && lacks(matcher)
        : matcher.outgoing > 0 && exceeds(layout, matcher);
  }

  private static boolean lacks(PlannedMatcher matcher) {
    return matcher.load < (1 - SETTLED) * matcher.share;
  }

  private static boolean exceeds(Layout layout, PlannedMatcher matcher) {
    return Math.max(Score.work(layout, matcher, 0), Score.memory(layout, matcher, 0)) > SETTLED;
  }

  /** Whether it is in trouble for too much, and the moves so far have not mended that. */
  boolean isOverloaded(Layout layout, PlannedMatcher matcher) {
    return overloadedSince(matcher) != null && exceeds(layout, matcher);
  }

  /** The same for too little. */
  boolean isStarved(PlannedMatcher matcher) {
    Trouble trouble = troubles.get(matcher.name);
    return trouble != null && trouble.starved() && trouble.sum() >= PATIENCE && lacks(matcher);
  }

  /** When it left the band, if it is in trouble for too much. */
  @Nullable Long overloadedSince(PlannedMatcher matcher) {
    Trouble trouble = troubles.get(matcher.name);
    return trouble != null && !trouble.starved() && trouble.sum() >= PATIENCE
        ? trouble.sinceMillis()
        : null;
  }
}
