package org.nearwatch.client;

import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Which changes to follow, such as {@code ChangeQuery.after(stored).inPart(2, 8)}.
 *
 * @param after empty for the present
 * @param every changes within this time may be merged
 * @param run what came with {@code after}
 */
public record ChangeQuery(
    OptionalLong after, int part, int parts, Duration every, @Nullable String run) {
  public ChangeQuery(OptionalLong after, int part, int parts, Duration every) {
    this(after, part, parts, every, null);
  }

  /** All subscriptions' matches from now on, about once a second. */
  public static ChangeQuery fromNow() {
    return new ChangeQuery(OptionalLong.empty(), 0, 1, Duration.ofSeconds(1));
  }

  /** The same, from a stored progress. With 0 it starts with all that is in the results. */
  public static ChangeQuery after(long position) {
    return new ChangeQuery(OptionalLong.of(position), 0, 1, fromNow().every());
  }

  /** Only one of so many parts, counted from 0. A subscription never changes its part. */
  public ChangeQuery inPart(int index, int count) {
    return new ChangeQuery(after, index, count, every, run);
  }

  /** Lets changes within this time, at most an hour, come as one. That sends fewer of them. */
  public ChangeQuery mergedWithin(Duration time) {
    return new ChangeQuery(after, part, parts, time, run);
  }

  /**
   * With the run that was stored beside the position. If the cluster has lost that history, every
   * match that is in a result comes again.
   */
  public ChangeQuery inRun(@Nullable String value) {
    return new ChangeQuery(after, part, parts, every, value);
  }
}
