package org.nearwatch.log;

import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.RoleHeap;

/**
 * How a log node divides its heap among the places where a write waits. Each has its full size from
 * 768 MiB on. Together they take about a third of a smaller heap, but up to twice that in G1's
 * regions. The rows of retry keys go by {@code retry_window_positions} instead.
 */
public final class LogHeap {
  private static final long BYTES = RoleHeap.bytes(Role.LOG);
  private static final long MIB = 1 << 20;

  /** Bounds the heap only. It is {@link WriterCredit} that keeps the wait short. */
  static final long WAITING_BYTES = share(16, 4, 48);

  /** 160 ms at 360,000 posts a second, which is several round trips with their syncs. */
  static final long PROPOSED_BYTES = share(64, 2, 8);

  /** Above what the proposals can come to with the last and longest of them, and their overhead. */
  static final long ESCROW_BYTES = PROPOSED_BYTES + share(64, 6, 8);

  static final long UNWRITTEN_BYTES = share(32, 2, 16);

  /** With fewer buckets than keys a search is longer, and gives the same answer. */
  static final int MOST_BUCKETS = (int) Long.highestOneBit(Math.min(BYTES / 32, 1 << 29));

  /** The committed entries, of about a megabyte each, that wait for the loop. */
  public static final int RELAYED_ENTRIES = (int) (share(32, 2, 16) / MIB);

  /** What a follower has taken and not synced. At least two of the longest requests. */
  public static final int UNSYNCED_BYTES = (int) share(16, 10, 32);

  public static final long LARGEST_RAFT_SEGMENT_BYTES = 8 * MIB;

  /** The open segment and the last stay in the heap, where each young collection copies them. */
  public static final long RAFT_SEGMENT_BYTES = Math.min(BYTES / 64, LARGEST_RAFT_SEGMENT_BYTES);

  private LogHeap() {}

  private static long share(int parts, int leastMib, int mostMib) {
    return Math.clamp(BYTES / parts, leastMib * MIB, mostMib * MIB);
  }
}
