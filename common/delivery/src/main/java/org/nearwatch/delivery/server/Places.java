package org.nearwatch.delivery.server;

import org.nearwatch.delivery.Bodies;
import org.nearwatch.delivery.DeliveryProtocol;

/**
 * Decides which requests a matcher takes, and how many of them may wait for its disk, over all its
 * links.
 *
 * <p>New watches are taken up to the limit, and as much again is kept for the loss of a matcher.
 * That is open to watches that move here and to new ones whose groups lack a copy. Those that a
 * loss has moved here leave the first half to new ones. Reads have places of their own.
 */
final class Places {
  private static final int WATCHES_A_READ = 4;

  /** Keeps a disk busy. */
  private static final int FETCHES_A_LINK = 32;

  /** A matcher that serves more watches has more gateways to keep busy. */
  private static final int WATCHES_A_FETCH = 4096;

  /** Requests may take a sixteenth of the heap, so this makes an eighth. */
  private static final long FETCHED_BYTES_A_WATCH = 256;

  private static final long LEAST_FETCHED_BYTES = 16 << 20;

  private final int limit;
  private final int mostFetches;
  private final long mostRecords;
  private int reads;
  private int watches;
  private int inherited;
  private int fetches;
  private int fetchingLinks;
  private int records;

  Places(int limit) {
    this.limit = limit;
    mostFetches = Math.max(FETCHES_A_LINK, limit / WATCHES_A_FETCH);
    mostRecords =
        Math.max(LEAST_FETCHED_BYTES, FETCHED_BYTES_A_WATCH * limit) / Bodies.MOST_RECORD_BYTES;
  }

  /** Gives a request a place, if there is one. */
  boolean take(Request request) {
    if (!hasRoomFor(request)) {
      return false;
    }
    request.isInherited =
        request.has(DeliveryProtocol.RESUMES) && request.has(DeliveryProtocol.STANDS_IN);
    count(request, 1);
    return true;
  }

  void give(Request request) {
    count(request, -1);
  }

  /**
   * A link that has {@code own} fetches gets an equal share of them all. No record's length is
   * known before it has come, so each counts as the longest. Half of those bytes are kept for the
   * links that have no fetch.
   */
  boolean mayFetch(int own) {
    if (own == 0) {
      return records < mostRecords;
    }
    return records < mostRecords / 2
        && fetches < mostFetches
        && own < Math.min(FETCHES_A_LINK, mostFetches / fetchingLinks);
  }

  /** A link has begun a fetch that holds so many records, and now has {@code own}. */
  void fetchBegan(int own, int held) {
    fetches++;
    records += held;
    fetchingLinks += own == 1 ? 1 : 0;
  }

  /** Such a fetch has ended, and its link now has {@code own}. */
  void fetchEnded(int own, int held) {
    fetches--;
    records -= held;
    fetchingLinks -= own == 0 ? 1 : 0;
  }

  private boolean hasRoomFor(Request request) {
    if (request.isRead) {
      return reads < limit / WATCHES_A_READ;
    }
    boolean mayUseReserve =
        request.has(DeliveryProtocol.RESUMES) || request.has(DeliveryProtocol.STANDS_IN);
    return watches < 2L * limit && (mayUseReserve || watches - inherited < limit);
  }

  private void count(Request request, int change) {
    reads += request.isRead ? change : 0;
    watches += request.isRead ? 0 : change;
    inherited += request.isInherited ? change : 0;
  }
}
