package org.nearwatch.router;

import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.RoleHeap;

/**
 * How a router divides its heap. The table may take half. It can outgrow that with no subscribe, as
 * when groups are split, and then the kept ticks give way. The rest is for the tick in hand,
 * summaries that are being gathered, messages and garbage.
 *
 * @param isShared whether it is a part of a single server's heap, whose spare room all roles use
 */
record RouterHeap(long bytes, boolean isShared) {
  static final RouterHeap OWN = new RouterHeap(RoleHeap.bytes(Role.ROUTER), RoleHeap.isShared());

  /** The table and the kept ticks together. */
  private static final double HELD = 0.6;

  /** The program itself, and the largest ticks in hand. It binds only below 80 MiB. */
  private static final long WORKING_BYTES = 32 << 20;

  /** So many picks, at two bytes each, leave a message room for the largest tick. */
  private static final int PICKS_IN_A_MESSAGE = 8 << 20;

  private static final int ARRAY_HEAD_BYTES = 64;

  /** A sixteenth of the heap, at 16 bytes for each pair of an item and a group. */
  int mostPicks() {
    return (int) Math.min(PICKS_IN_A_MESSAGE, bytes / 16 / 16);
  }

  /** A sixteenth of the heap, at 32 bytes for each change that waits and is sorted. */
  int mostGatheredChanges() {
    return (int) Long.highestOneBit(Math.min(Integer.MAX_VALUE, bytes / 16 / 32));
  }

  /** For the keywords that passes have read ahead of the copies. */
  long readAheadBytes() {
    return bytes / 16;
  }

  /** Unsent messages lie outside the heap, where the JVM allows as much again. */
  long unsentBytes() {
    return Math.min(64 << 20, bytes / 4);
  }

  /** An array of this length fills one or two of the collector's regions, and so is never moved. */
  int chunkBytes() {
    return Math.clamp(Long.highestOneBit(bytes / 1024), 1 << 20, 32 << 20) - ARRAY_HEAD_BYTES;
  }

  long keptTickBytes(long tableBytes) {
    return Math.clamp(atMost(HELD) - tableBytes, 0, bytes / 4);
  }

  /** What the table may still grow by; negative if it has outgrown its share. */
  long leftBeside(long tableBytes) {
    return atMost(0.5) - tableBytes;
  }

  /** Past this the table is cut back. */
  long mostTableBytes() {
    return isShared ? 4 * bytes : atMost(0.5) * 3 / 2;
  }

  /** Wakes stop well short of that, so that new groups still fit. */
  long mostWokenBytes() {
    return mostTableBytes() * 5 / 6;
  }

  private long atMost(double share) {
    long spare = isShared ? bytes : Math.max(bytes / 8, bytes - WORKING_BYTES);
    return Math.min((long) (share * (double) bytes), spare);
  }
}
