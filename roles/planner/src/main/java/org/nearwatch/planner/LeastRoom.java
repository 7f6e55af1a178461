package org.nearwatch.planner;

/**
 * The least room that a matcher has reported in the last two to four minutes. Room follows the
 * disk's free space, which wavers by a tenth with each round of checkpoints and compaction. See
 * journal/full-matchers.md.
 */
record LeastRoom(long sinceMillis, long inThisSpan, long inTheLast) {
  /** Longer than a round takes by default. */
  private static final long SPAN_MILLIS = 120_000;

  LeastRoom(long roomBytes, long nowMillis) {
    this(nowMillis, roomBytes, roomBytes);
  }

  LeastRoom then(LeastRoom next) {
    return next.sinceMillis - sinceMillis < SPAN_MILLIS
        ? new LeastRoom(sinceMillis, Math.min(inThisSpan, next.inThisSpan), inTheLast)
        : new LeastRoom(next.sinceMillis, next.inThisSpan, inThisSpan);
  }

  long bytes() {
    return Math.min(inThisSpan, inTheLast);
  }
}
