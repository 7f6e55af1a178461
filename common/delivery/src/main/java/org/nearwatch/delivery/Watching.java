package org.nearwatch.delivery;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.SubscriptionKey;

/**
 * What a reader asks of a stream.
 *
 * @param keys kept, so not to be changed, but to clear one that has ended; null stands for an id
 *     that was never issued
 * @param minPosition no event comes before it
 * @param knownAt the reader holds each result as of this position or a later one; 0 if it has none
 * @param delta whether a result leaves out the bodies that the reader has
 * @param compact whether the reader of deltas can only insert and truncate, so that after a removal
 *     it needs every match from that rank on
 * @param progressMillis the wanted time between progress events
 */
public record Watching(
    List<? extends @Nullable SubscriptionKey> keys,
    long minPosition,
    long knownAt,
    boolean delta,
    boolean compact,
    int progressMillis) {
  /** The shortest time between progress events. */
  public static final int PROGRESS_MILLIS = 50;

  public Watching {
    progressMillis = Math.max(PROGRESS_MILLIS, progressMillis);
  }

  /** For whole results, or deltas that come with their order. */
  public Watching(
      List<? extends @Nullable SubscriptionKey> keys,
      long minPosition,
      long knownAt,
      boolean delta,
      int progressMillis) {
    this(keys, minPosition, knownAt, delta, /* compact= */ false, progressMillis);
  }

  public Watching from(long position) {
    return new Watching(keys, position, knownAt, delta, compact, progressMillis);
  }
}
