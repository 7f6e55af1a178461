package org.nearwatch.engine;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A subscription's result at the end of some tick, with what dates it.
 *
 * @param matches nearest first
 * @param lostAt see {@link SubscriptionView#lostAt}
 * @param isShort the matches are only the first of the true ones, and must not be shown
 */
public record DatedResult(List<RankedMatch> matches, long lostAt, boolean isShort) {
  /** From which {@link #asOf} starts for a subscription that has ended. */
  public static final DatedResult ENDED = new DatedResult(List.of(), 0, false);

  private static final Comparator<RankedMatch> NEAREST_FIRST =
      Comparator.comparingDouble(RankedMatch::rank).thenComparingLong(RankedMatch::post);

  /** The position of its last change, or 0 if it has had none. */
  public long changedAt() {
    return matches.stream().mapToLong(RankedMatch::entered).reduce(lostAt, Math::max);
  }

  /**
   * The result of a subscription with spares as it was at an earlier position, where one {@link
   * Trail} ended and the next began, and which is not before the subscribe.
   *
   * @param pasts its own from all trails since, in any order; older ones do no harm
   */
  public DatedResult asOf(long position, Iterable<Trail.Past> pasts) {
    List<RankedMatch> then = new ArrayList<>(matches);
    Trail.Standing first = new Trail.Standing(0, Long.MAX_VALUE, lostAt, isShort);
    for (Trail.Past past : pasts) {
      if (past.until() > position) {
        switch (past) {
          case Trail.Stay stay -> then.add(stay.match());
          case Trail.Departure _ -> {}
          case Trail.Standing standing ->
              first = standing.until() < first.until() ? standing : first;
        }
      }
    }
    then.removeIf(match -> match.entered() > position);
    then.sort(NEAREST_FIRST);
    return new DatedResult(then, first.lostAt(), first.isShort());
  }
}
