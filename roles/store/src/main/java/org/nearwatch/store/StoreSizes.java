package org.nearwatch.store;

import java.util.List;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.RoleHeap;
import org.nearwatch.store.index.SegmentFile;

/**
 * How a store node divides its heap, and how long it keeps what has been removed.
 *
 * @param tailBytes what a copy may have on the heap alone, if the node holds every shard
 * @param tailsBytes the same for all its copies together, which may come to more for each
 * @param largestSegmentBytes unless a copy is large. A merge may need two fifths of this as heap
 * @param keepRemovedMillis for a matcher that is behind, and asks for a body that it has just moved
 *     up
 * @param keepFewRemovedMillis the same while they are few, so that the past reaches back to a
 *     reader who resumes after a sleep. See journal/reading-sleepers.md
 * @param heapBytes all of it, of which alerts take their parts
 */
public record StoreSizes(
    long tailBytes,
    long tailsBytes,
    long largestSegmentBytes,
    long keepRemovedMillis,
    long keepFewRemovedMillis,
    long heapBytes) {
  private static final long KEEP_REMOVED_MILLIS = 60_000;

  private static final long KEEP_FEW_REMOVED_MILLIS = 6 * 3_600_000;

  private static final long USUAL_TAIL_BYTES = 24 << 20;

  /** A larger tail spares its posts a merge, but a search reads all of a term's docs in it. */
  private static final long LARGEST_TAIL_BYTES = 128 << 20;

  private static final long USUAL_SEGMENT_BYTES = 1 << 30;

  /** A segment's records must take less than 2 GiB. */
  private static final long LARGEST_SEGMENT_BYTES = 2000 << 20;

  private static final int SEGMENTS_OF_A_LARGE_COPY = 4;

  /** A copy stops reading the feed while so many tails wait for the disk. */
  static final int WAITING_TAILS = 3;

  /** With tails that do not grow, and one time for removed records, however few. */
  public StoreSizes(long tailBytes, long largestSegmentBytes, long keepRemovedMillis) {
    this(
        tailBytes,
        0,
        largestSegmentBytes,
        keepRemovedMillis,
        keepRemovedMillis,
        RoleHeap.bytes(Role.STORE));
  }

  /** One of so many copies is checkpointed once this much is on the heap alone. */
  long tailBytes(int copies) {
    return Math.max(tailBytes, Math.min(LARGEST_TAIL_BYTES, tailsBytes / Math.max(1, copies)));
  }

  /**
   * For a copy that has these files. Each segment costs every search, and the disk must keep room
   * to rewrite the largest, so only a large copy has larger ones. See journal/mass-wakes.md.
   */
  long largestSegmentBytes(List<SegmentFile> files) {
    var lengths = files.stream().mapToLong(SegmentFile::length).summaryStatistics();
    long wanted = Math.max(lengths.getSum() / SEGMENTS_OF_A_LARGE_COPY, lengths.getMax());
    return wanted > USUAL_SEGMENT_BYTES
        ? Math.min(Math.min(wanted, LARGEST_SEGMENT_BYTES), mergeableBytes(heapBytes))
        : largestSegmentBytes;
  }

  private static long mergeableBytes(long heapBytes) {
    return heapBytes / 8 * 5 / 2;
  }

  /** For the dates of one copy's latest removes. */
  long pastBytes() {
    return tailBytes;
  }

  /** For a node that may come to hold every shard. */
  public static StoreSizes of(long heapBytes, int shards) {
    long tailsBytes = heapBytes / 5 / WAITING_TAILS;
    return new StoreSizes(
        Math.min(USUAL_TAIL_BYTES, tailsBytes / shards),
        tailsBytes,
        Math.min(USUAL_SEGMENT_BYTES, mergeableBytes(heapBytes)),
        KEEP_REMOVED_MILLIS,
        KEEP_FEW_REMOVED_MILLIS,
        heapBytes);
  }
}
