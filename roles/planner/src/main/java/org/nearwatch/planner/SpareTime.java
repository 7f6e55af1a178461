package org.nearwatch.planner;

import java.util.HashMap;
import java.util.Map;
import org.nearwatch.core.cluster.Roster;

/**
 * Paces repairs and moves. Each matcher has an account of processor time, into which goes what its
 * loop and its machine are measured to have spare. A new copy is paid for from there, and a matcher
 * that is in debt gets none. See journal/recovery-by-spare-time.md.
 */
final class SpareTime {
  /** Time that was spare longer ago than this says nothing of the present, and is not saved. */
  private static final long MEMORY_MILLIS = 2000;

  /** In cores. With no time to spare, a lost machine of full size is still replaced in minutes. */
  private static final double LEAST = 0.05;

  /** To send, store and index one unit of {@link PlannedGroup#bulk}, at both ends together. */
  private static final double SECONDS_A_UNIT = 20e-6;

  private final Machines lately = new Machines(MEMORY_MILLIS);
  private final Map<String, Double> balances = new HashMap<>();
  private long paidAtMillis;

  static double price(PlannedGroup group) {
    return SECONDS_A_UNIT * group.bulk();
  }

  void observe(Roster roster, long now) {
    lately.observe(roster, now);
  }

  /**
   * Opens the accounts for a round. A bulk load takes all the time there is, and ends sooner for
   * being spread, so it has none. Lag shows a want of time that the figures may not, and a surge
   * takes it faster than they can follow.
   */
  void grant(Layout layout, long now) {
    for (PlannedMatcher matcher : layout.matchers) {
      double rate =
          Math.max(LEAST, matcher.isCalm() && !layout.surging ? lately.spare(matcher) : 0);
      double balance = balances.getOrDefault(matcher.name, 0.0) + rate * (now - paidAtMillis) / 1e3;
      matcher.spareSeconds =
          layout.growing ? Double.POSITIVE_INFINITY : Math.min(balance, rate * MEMORY_MILLIS / 1e3);
    }
    paidAtMillis = now;
  }

  /** Keeps what the round has left. */
  void settle(Layout layout) {
    balances.clear();
    layout.matchers.forEach(matcher -> balances.put(matcher.name, matcher.spareSeconds));
  }
}
