package org.nearwatch.planner;

import java.util.HashMap;
import java.util.Map;

/**
 * Marks up the load of a matcher that cannot keep up, whatever its figures say.
 *
 * <p>A saturated loop measures only the part of a core that it gets, and on a slow or shared
 * machine that can look like the mean. Lag is the plain evidence. The mark-up rises in steps until
 * the matcher gains on the feed, and then fades.
 */
final class MatcherStrain {
  /** A step takes the load to this many units above its share. */
  private static final double STEP = 0.2;

  /** It bounds what a matcher loses if its lag has another cause than load. */
  private static final double MOST = 2.5;

  /** Long enough for the last step's moves to have finished. */
  private static final long REVIEW_MILLIS = 6_000;

  /** A matcher whose lag fell by this much between reviews is catching up. */
  private static final long GAINING_MILLIS = 600;

  /** A restart or a long pause leaves a lag too, so the first step waits to see it last. */
  private static final long FIRST_REVIEW_MILLIS = 2_000;

  /**
   * As long as the measures of its speed take to show a lasting cause. Over 900 s, matchers that
   * had lagged at the cold start of a load were left with half their share for all of it.
   */
  private static final double FADING_MILLIS = 60_000;

  private record Review(long dueMillis, long lagMillis) {}

  private final Map<String, Double> markUps = new HashMap<>();
  private Map<String, Review> reviews = new HashMap<>();
  private long lastMillis;

  /** The factor on the matcher's load. */
  double of(String matcher) {
    return markUps.getOrDefault(matcher, 1.0);
  }

  /** Revises the factors for the next round. */
  void review(Layout layout, NodeLag lag, long now) {
    double kept = StrictMath.exp((lastMillis - now) / FADING_MILLIS);
    lastMillis = now;
    markUps.replaceAll((name, markUp) -> lag.isFarBehind(name) ? markUp : 1 + (markUp - 1) * kept);
    markUps.keySet().retainAll(layout.plan.members().keySet());
    Map<String, Review> next = new HashMap<>();
    for (PlannedMatcher matcher : layout.matchers) {
      if (matcher.drowning) {
        next.put(matcher.name, review(layout, matcher, lag.millis(matcher.name), now));
      }
    }
    reviews = next;
  }

  private Review review(Layout layout, PlannedMatcher matcher, long lagMillis, long now) {
    Review last = reviews.get(matcher.name);
    if (last == null || now < last.dueMillis()) {
      return last == null ? new Review(now + FIRST_REVIEW_MILLIS, lagMillis) : last;
    }
    // One that is plainly overloaded, or is shedding already, needs no mark-up yet.
    double raised = (matcher.share + STEP * layout.unit) / matcher.load;
    boolean gaining = lagMillis <= last.lagMillis() - GAINING_MILLIS;
    if (!gaining
        && raised > 1
        && matcher.outgoing == 0
        && matcher.load >= layout.rules.leastUnit()) {
      markUps.put(matcher.name, Math.min(MOST, of(matcher.name) * raised));
    }
    return new Review(now + REVIEW_MILLIS, lagMillis);
  }
}
