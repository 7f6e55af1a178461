package org.nearwatch.store;

/**
 * The state of a {@link ShardCopy}. It has contents from {@link #OPEN} on.
 *
 * <pre>
 *   CLOSED -> LOADING -> OPEN -> VOUCHED -> CURRENT -> LIVE, and back as it falls behind
 *   FAILED -> RELOADING -> OPEN
 *   any --fetched, mended, or begun on a whole feed--> OPEN
 *   any --a load fails, or a record cannot be applied--> FAILED
 *   any --the feed does not lead on from it--> CLOSED
 *   any --the log has another feed--> PARTED --a leap--> OPEN
 * </pre>
 */
enum CopyPhase {
  CLOSED,
  LOADING,
  /** The disk has failed to give it. */
  FAILED,
  /** The same, and it is tried again. A fetch does not wait for that. */
  RELOADING,
  /** No tick has continued it yet. */
  OPEN,
  /** It has seen writes in place of which the log has others, and follows the feed no more. */
  PARTED,
  /** It is of the log's feed, but far behind. */
  VOUCHED,
  /** It has caught up, but may not answer. */
  CURRENT,
  LIVE;

  boolean isLoading() {
    return this == LOADING || this == RELOADING;
  }

  boolean hasFailed() {
    return this == FAILED || this == RELOADING;
  }

  /** Whether it has no contents, and none are to be expected from its own disk. */
  boolean isStuck() {
    return this == CLOSED || hasFailed();
  }

  boolean isVouched() {
    return this == VOUCHED || hasCaughtUp();
  }

  boolean hasCaughtUp() {
    return this == CURRENT || this == LIVE;
  }
}
