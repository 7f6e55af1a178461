package org.nearwatch.matcher.room;

import org.nearwatch.delivery.server.DeliveryServer;
import org.nearwatch.matcher.copy.Copy;

/**
 * How a matcher divides its heap. The measurements are in journal/room.md.
 *
 * @param roomBytes what its copies and their watches may take
 * @param unwrittenBytes the most bodies that it holds for a slow disk, whatever the setting
 * @param requests the most reads and watches that it takes
 * @param groupWorkBytes what is kept beside the room for checkpoints, splits and fetches
 */
public record HeapShares(long roomBytes, long unwrittenBytes, int requests, long groupWorkBytes) {
  /** A request, and its entries in two hash tables. */
  static final int REQUEST_BYTES = 128;

  /** The collector keeps a tenth free, and large arrays leave parts of its regions unused. */
  private static final double LIVE = 0.85;

  /** For a checkpoint, a split and a fetch of groups of the usual size. */
  private static final long GROUP_WORK_BYTES = 68L << 20;

  /** That, and the code's own buffers. */
  private static final long WORKING_BYTES = GROUP_WORK_BYTES + (60L << 20);

  /**
   * What that work takes for each byte of a copy: a snapshot, its list of bodies, and two heirs.
   */
  public static final int WORK_A_GROUP_BYTE = 3;

  /** Half of what one snapshot can hold. */
  private static final long MOST_GROUP_BYTES = 1L << 30;

  /** A heap too small for that has small groups, and so small checkpoints and fetches. */
  private static final int LEAST_ROOM_PART = 4;

  /** Each of the two queues can take twice its part, and must fit in what is kept free. */
  private static final int QUEUE_PART = 16;

  /** Copies may outgrow their room by this much, which comes out of what is kept free. */
  private static final double OVERDRAWN = 1.1;

  public HeapShares(long roomBytes, long unwrittenBytes, int requests) {
    this(roomBytes, unwrittenBytes, requests, GROUP_WORK_BYTES);
  }

  /** Past this, copies are unloaded. */
  long mostBytes() {
    return (long) (OVERDRAWN * (double) roomBytes);
  }

  /**
   * How much more the copies may take before the largest leaves no room to work on it. Only the
   * planner keeps groups small, and it may be paused or down. New subscriptions are taken to fall
   * into that copy in proportion to its size.
   */
  long groupLeftBytes(long needBytes, long largestBytes) {
    long work = WORK_A_GROUP_BYTE * largestBytes;
    double left = (double) (roomBytes - needBytes + groupWorkBytes - work);
    double growth = 1 + (double) work / (double) Math.max(1, needBytes);
    return Math.min((long) (left / growth), MOST_GROUP_BYTES - largestBytes);
  }

  /**
   * Whether a snapshot of a copy fits, with its list of bodies and a sorted one. It always does for
   * a group that grew within {@link #groupLeftBytes}, but the heap may have been larger then.
   */
  boolean fitsSnapshot(long needBytes, Copy.Weight copy) {
    long work = copy.bytes() - copy.waking() + 2 * Long.BYTES * copy.places();
    return needBytes + work <= mostBytes() + groupWorkBytes && copy.bytes() < Integer.MAX_VALUE;
  }

  /** A 128th of the heap, since some twenty files of bodies can be in memory at once. */
  public long fileBytes() {
    return unwrittenBytes / 8;
  }

  /** For the searches that one lane of refills has in hand, and its questions to the store. */
  public long refillBytes() {
    return unwrittenBytes / 2;
  }

  /** For the latest long posts: at most about 2 s of 10,000 listings a second. */
  public int recentPostBytes() {
    return (int) Math.min(2 * fileBytes(), 32 << 20);
  }

  /** For the histories of changes: with 3 GiB, over 10 s at 200,000 insertions a second. */
  public long historyBytes() {
    return unwrittenBytes / 4;
  }

  public static HeapShares of(long heapBytes) {
    long queueBytes = heapBytes / QUEUE_PART;
    return new HeapShares(
        Math.max(heapBytes / LEAST_ROOM_PART, (long) (LIVE * (double) heapBytes) - WORKING_BYTES),
        queueBytes,
        (int) Math.min(DeliveryServer.MAX_REQUESTS, queueBytes / REQUEST_BYTES));
  }
}
