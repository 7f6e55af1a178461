package org.nearwatch.client;

import org.jspecify.annotations.Nullable;

/**
 * Hears a watch, on the watch's own thread. Positions never fall, even across reconnects, unless
 * the cluster has lost the history that they were in.
 */
public interface WatchListener {
  /** A whole result: first for each subscription, then on each change. */
  void onResult(Result result);

  /** Every latest result is still exact as of this position. */
  default void onProgress(long position) {}

  /** The same, with the run to keep beside the position for {@link Known#inRun}. */
  default void onProgress(long position, @Nullable String run) {
    onProgress(position);
  }

  /**
   * The connection lives, but has had no progress for too long: results may be missing after this
   * position. A feed that only rests does not cause this. The next {@link #onProgress} ends it.
   */
  default void onHeldUp(long position) {}

  /**
   * Nothing more will come for this id. The reason is {@code unsubscribed}, {@code expired}, {@code
   * lost} if an operator has given it up, or {@code unknown}. A lost one may have been unsubscribed
   * before.
   */
  default void onEnd(String id, String reason) {}

  /** The connection was lost, and is being made again. */
  default void onInterruption(NearwatchException cause) {}
}
