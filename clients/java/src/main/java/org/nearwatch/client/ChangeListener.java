package org.nearwatch.client;

import org.jspecify.annotations.Nullable;

/** Hears the changes of all subscriptions, on one thread. While it is busy, the stream waits. */
public interface ChangeListener {
  /** After an interruption, the changes since the last resumable position may come again. */
  void onChange(Change change);

  /** Every match that is in a result as of this position has come. */
  default void onProgress(long position) {}

  /**
   * Store this position, to resume from. It moves with each progress, and also for a reader that is
   * too slow to get any.
   */
  default void onResumable(long position) {}

  /** The same, with the run to store beside the position for {@link ChangeQuery#inRun}. */
  default void onResumable(long position, @Nullable String run) {
    onResumable(position);
  }

  /** The connection was lost, and is being made again. */
  default void onInterruption(NearwatchException cause) {}
}
