package org.nearwatch.alerts.server;

import org.nearwatch.alerts.index.AlertFinder;

/**
 * How a shard divides its part of the heap among its passes.
 *
 * @param passes how many there may be
 * @param bytes what each has for the frames that it keeps and that its steps have found
 */
record PassSizes(int passes, int bytes) {
  /** More would make nothing faster. */
  private static final int FULL_BYTES = 8 << 20;

  private static final int LEAST_BYTES = 64 << 10;

  /** Beyond this, readers that are behind would only share the same cores. */
  private static final int MOST_PASSES = 8;

  /** So many threads may work for one pass, which lets a reader catch up so much faster. */
  private static final int MOST_STEPS = 3;

  /** For each step, which overshoots by a frame that may have the longest post. */
  private static final int STEP_BYTES = 512 << 10;

  static PassSizes of(long heapBytes, int searches) {
    long candidateBytes = (long) AlertFinder.BYTES_A_SEARCH * searches;
    int passes = Math.clamp(heapBytes / (FULL_BYTES + candidateBytes), 2, MOST_PASSES);
    return new PassSizes(
        passes, Math.clamp(heapBytes / passes - candidateBytes, LEAST_BYTES, FULL_BYTES));
  }

  int steps() {
    return Math.clamp(bytes / STEP_BYTES, 1, MOST_STEPS);
  }

  /** Of the last frames, for readers that are a little behind. */
  int keptBytes() {
    return bytes / 2;
  }

  /** A pass works so far ahead of a reader, or each would rest while the other works. */
  int aheadBytes() {
    return bytes / 16 * 3;
  }

  /** A step rests once it has found so much that waits for the steps before. */
  int foundBytes() {
    return bytes / 16;
  }

  int frameBytes() {
    return Math.min(foundBytes(), AlertFinder.FRAME_BYTES);
  }

  /** A post with more waits until its step is the first, so that a pass holds only one such. */
  int fewCandidates() {
    return bytes / 32 / AlertFinder.BYTES_A_SEARCH;
  }
}
