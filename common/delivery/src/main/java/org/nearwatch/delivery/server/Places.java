package org.nearwatch.delivery.server;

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

  /** Keeps a disk busy, and holds at most 10 MiB of the largest results. */
  private static final int FETCHES_A_LINK = 32;

  /** The largest result takes less memory than so many watches. */
  private static final int WATCHES_A_FETCH = 4096;

  private final int limit;
  private final int mostFetches;
  private int reads;
  private int watches;
  private int inherited;
  private int fetches;
  private int fetchingLinks;

  Places(int limit) {
    this.limit = limit;
    mostFetches = Math.max(FETCHES_A_LINK, limit / WATCHES_A_FETCH);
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

  /** A link that has {@code own} fetches gets an equal share of them all, and at least one. */
  boolean mayFetch(int own) {
    return own == 0
        || (fetches < mostFetches && own < Math.min(FETCHES_A_LINK, mostFetches / fetchingLinks));
  }

  /** A link has begun a fetch, and now has {@code own}. */
  void fetchBegan(int own) {
    fetches++;
    fetchingLinks += own == 1 ? 1 : 0;
  }

  /** A link's fetch has ended, and it now has {@code own}. */
  void fetchEnded(int own) {
    fetches--;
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
