package org.nearwatch.feed;

import java.util.List;
import org.nearwatch.core.plan.Losses;

/**
 * Which feed this is, as a leader has told it. It is whole up to {@code end}, and a run that it
 * lacks may have begun after that.
 *
 * @param gaps what operators have given up in restores and forced recoveries
 */
public record History(Runs runs, List<Losses.Gap> gaps, long end) {
  /** Before any leader has answered. */
  public static final History UNKNOWN = new History(Runs.NONE, List.of(), -1);

  /** Whether this feed has come to a position, and had it from this run. */
  public boolean has(long run, long position) {
    return position <= end && runs.at(position) == run && !isInGap(position);
  }

  public boolean isInGap(long position) {
    return gaps.stream().anyMatch(gap -> gap.covers(position));
  }

  /** Whether the feed has leapt since a position, so that all who were there have started over. */
  public boolean hasLeaptPast(long position) {
    return !gaps.isEmpty() && leaptTo() > position;
  }

  /** Where the latest leap landed, or 0. */
  public long leaptTo() {
    return gaps.isEmpty() ? 0 : gaps.getLast().before();
  }
}
