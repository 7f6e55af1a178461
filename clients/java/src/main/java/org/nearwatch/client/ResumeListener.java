package org.nearwatch.client;

import org.jspecify.annotations.Nullable;

/** Hears how far a stream of changes or alerts has come. While it is busy, the stream waits. */
public interface ResumeListener {
  /** All that the stream owes as of this position has come. */
  default void onProgress(long position) {}

  /**
   * Store this position, to resume from. It moves with each progress, and in a stream of changes
   * also for a reader that is too slow to get any.
   */
  default void onResumable(long position) {}

  /** The same, with the run to store beside the position for the query's {@code inRun}. */
  default void onResumable(long position, @Nullable String run) {
    onResumable(position);
  }

  /** The connection was lost, and is being made again. */
  default void onInterruption(NearwatchException cause) {}
}
