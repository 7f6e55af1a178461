package org.nearwatch.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a caller kept from an earlier watch, so that a new one tells it only what has changed.
 *
 * @param position of the last {@link WatchListener#onProgress} whose earlier results were all kept
 * @param results the latest that was heard for each subscription. With all of them the watch asks
 *     for deltas; otherwise each change comes as a whole result, which takes more bytes.
 * @param run what came with that progress. With it, results that the cluster has since lost are
 *     never taken for known.
 */
public record Known(long position, List<Result> results, @Nullable String run) {
  static final Known NOTHING = at(0);

  public Known {
    if (position < 0) {
      throw new IllegalArgumentException("a known position is at least 0, got " + position);
    }
    results = List.copyOf(results);
  }

  public Known(long position, List<Result> results) {
    this(position, results, null);
  }

  /** The same, with the run that came with the position. */
  public Known inRun(@Nullable String value) {
    return new Known(position, results, value);
  }

  /** For a caller that keeps the results elsewhere, or needs only to hear of changes. */
  public static Known at(long position) {
    return new Known(position, List.of());
  }
}
