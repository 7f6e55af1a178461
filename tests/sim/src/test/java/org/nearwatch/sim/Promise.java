package org.nearwatch.sim;

import java.util.function.Supplier;

/** What the cluster owes its users, whatever fails. */
enum Promise {
  /** A write stands where its answer said, on every log node, and its effect can be read. */
  ACKNOWLEDGED_WRITES_SURVIVE,

  /** A retry is stored once, a refusal or a conflict never, and nothing is made up. */
  WRITES_ARE_STORED_ONCE,

  /** A write lands after all that was acknowledged or shown before it was sent. */
  WRITES_KEEP_THEIR_ORDER,

  /** A result, or an end, is what a brute force gives as of its position. */
  RESULTS_ARE_EXACT,

  /** A post is removed at most once, for a true reason, and a read by id is linearizable. */
  POSTS_COME_AND_GO,

  /** At a progress event, the latest result of every watched subscription is still exact. */
  PROGRESS_IS_TRUE,

  /** A stream repeats a progress only if the feed ended there no more than 2 s before. */
  ONLY_A_RESTING_FEED_REPEATS_PROGRESS,

  /** No answer is older than its client asked for, or than the event before it. */
  POSITIONS_NEVER_GO_BACK,

  /** By a progress, a reader has every alert that is owed up to there, or is told of the gap. */
  NO_ALERT_IS_MISSED,
  /** An alert's search calls for it, with that cause, and its posts are the feed's. */
  NO_ALERT_IS_FALSE,
  /** None is repeated on a connection, or is for a post at or before a progress. */
  NO_ALERT_COMES_TWICE,
  /** Subscribes and repairs never take a matcher past its heap or its disk. */
  NO_MATCHER_OVERFLOWS,
  /** Once faults stop, the cluster becomes healthy by itself. */
  THE_CLUSTER_HEALS,

  /** A healthy cluster takes writes, answers reads, and is at most 2 s behind. */
  HEALTHY_MEANS_FRESH,

  /** Health and a finished drain both mean that no group depends on one host, of several. */
  SAFE_MEANS_APART,

  /** What a storm left behind is let go: copies of retired groups, and the feed that they held. */
  NOTHING_IS_KEPT_FOR_EVER;

  /** A promise that was not kept. */
  static final class Broken extends AssertionError {
    final Promise promise;

    Broken(Promise promise, String detail) {
      super(promise + ": " + detail);
      this.promise = promise;
    }
  }

  void require(boolean kept, Supplier<String> otherwise) {
    if (!kept) {
      throw new Broken(this, otherwise.get());
    }
  }
}
