package org.nearwatch.store;

/**
 * How a store node divides its heap, and how long it keeps what has been removed.
 *
 * @param tailBytes a copy is checkpointed once so much is on the heap alone
 * @param largestSegmentBytes a merge may need as much heap as its segment has bytes
 * @param keepRemovedMillis for a matcher that is behind, and asks for a body that it has just moved
 *     up
 */
public record StoreSizes(long tailBytes, long largestSegmentBytes, long keepRemovedMillis) {
  private static final long KEEP_REMOVED_MILLIS = 60_000;

  /** A larger tail makes fewer segments, but a search reads all of a term's docs in it. */
  private static final long LARGEST_TAIL_BYTES = 96 << 20;

  /** A copy stops reading the feed while so many tails wait for the disk. */
  static final int WAITING_TAILS = 3;

  /** For the dates of one copy's latest removes. */
  long pastBytes() {
    return tailBytes;
  }

  /** For a node that may come to hold every shard. */
  public static StoreSizes of(long heapBytes, int shards) {
    return new StoreSizes(
        Math.min(LARGEST_TAIL_BYTES, heapBytes / 5 / WAITING_TAILS / shards),
        Math.min(1 << 30, heapBytes / 8),
        KEEP_REMOVED_MILLIS);
  }
}
