package org.nearwatch.gateway.http;

import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import org.nearwatch.gateway.share.Payer;

/**
 * How much of the room for requests each caller's writes hold. Those of a caller who is over its
 * share wait, and must leave room for the others'. Safe on any thread.
 */
final class CallerHoldings {
  /** So one caller gets three quarters of the room, and two get six sevenths. */
  private static final int TIMES_WHAT_IS_FREE = 3;

  private final ConcurrentMap<Payer, Long> held = new ConcurrentHashMap<>();
  private final Budget room;

  CallerHoldings(Budget room) {
    this.room = room;
  }

  /** Whether a request that holds {@code own} may take more. A caller's only one always may. */
  boolean allows(Payer caller, long own, long more) {
    long all = held.getOrDefault(caller, 0L);
    return all == own || all + more <= TIMES_WHAT_IS_FREE * (room.capacity() - room.used() - more);
  }

  void add(Payer caller, long bytes) {
    if (bytes != 0) {
      held.merge(caller, bytes, (one, other) -> one + other == 0 ? null : one + other);
    }
  }
}
