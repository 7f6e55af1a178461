package org.nearwatch.delivery.server;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.nearwatch.delivery.DeliveryProtocol;
import org.nearwatch.delivery.WarmedMap;

/**
 * A gateway's watch or read, as the matcher keeps it.
 *
 * <pre>
 * EARLY    → OWED       the copy reaches the floor
 * OWED     → CLEAN      it is answered; a read, or a subscription that is gone, is then DONE
 * OWED     → FETCHING   a body is not in memory, or is of one of the {@link OverdueMatches}
 * OWED     → FETCHING   it reads a dormant result, which is asked of the store
 * FETCHING → CLEAN      the bodies have come, and it is answered
 * CLEAN    → DIRTY      its result changes
 * DIRTY    → CLEAN      its present result is sent, at a cut
 * DIRTY    → OWED       that would need the disk, or far more than the link's credit: a HOLD is sent
 * DIRTY    → SHORT      its result waits for a fill: a HOLD is sent
 * OWED     → SHORT      the same, with a HOLD only for a read; so from FETCHING
 * OWED     → SHORT      a watch waits for one of its {@link Recalls}
 * SHORT    → OWED       the result is whole again, the subscription is gone, or a recall has ended
 * any      → DONE       the gateway forgets it, or the copy or the link goes
 * </pre>
 */
final class Request implements WarmedMap.Value {
  static final Comparator<Request> BY_FLOOR =
      Comparator.<Request>comparingLong(request -> request.floor)
          .thenComparingInt(request -> request.gateway.number)
          .thenComparingLong(request -> request.id);

  private static final long[] NO_POSTS = {};

  enum State {
    EARLY,
    OWED,
    FETCHING,
    CLEAN,
    DIRTY,
    SHORT,
    DONE
  }

  final GatewayLink gateway;
  final long id;
  final boolean isRead;
  final ServedCopy copy;
  final long subscription;
  final int check;
  final long floor;
  State state = State.EARLY;

  /** The gateway has the result as of this position. */
  long known;

  /** Those of {@link DeliveryProtocol#WATCH}. */
  int flags;

  /** The gateway has had a result's order in answer to it. */
  boolean hasOrder;

  /** This copy has given it a present result. */
  boolean wasCurrent;

  /** It has found its result short. */
  boolean wasShort;

  /** The store has been asked to date the waits that ended by this position. */
  long datedThrough;

  /** It came here because another copy had failed. */
  boolean isInherited;

  /** Of a read of a dormant result: what the store was asked. With no result, it could not tell. */
  Recalls.@Nullable Recall recalled;

  /** The store has been asked for its first result, which was asleep. */
  boolean wasPreviewed;

  /** How many watches its stream has. */
  int width;

  /** Links the CLEAN, DIRTY and SHORT requests of one subscription. */
  @Nullable Request previous;

  @Nullable Request next;

  /** With {@link DeliveryProtocol#RESENDS}, the last order that was sent in answer to it. */
  private long[] sentOrder = NO_POSTS;

  Request(
      GatewayLink gateway,
      long id,
      boolean isRead,
      ServedCopy copy,
      long subscription,
      int check,
      long floor) {
    this.gateway = gateway;
    this.id = id;
    this.isRead = isRead;
    this.copy = copy;
    this.subscription = subscription;
    this.check = check;
    this.floor = floor;
  }

  @Override
  public long touch() {
    return known + (next == null ? 0 : 1);
  }

  boolean has(int flag) {
    return (flags & flag) != 0;
  }

  /** A bit for each rank of a result whose body the gateway needs. */
  int neededBodies(long[] order, long[] entered, int count, long lostAt) {
    boolean resends = has(DeliveryProtocol.RESENDS) && lostAt > known;
    int mask = 0;
    int kept = 0;
    for (int rank = 0; rank < count; rank++) {
      // It never passes a match that is gone, so all those behind that one are sent again.
      boolean stays = resends && kept < sentOrder.length && sentOrder[kept] == order[rank];
      kept += stays ? 1 : 0;
      if (has(DeliveryProtocol.ALL_BODIES) || entered[rank] > known || (resends && !stays)) {
        mask |= 1 << rank;
      }
    }
    return mask;
  }

  /** Notes the order of a result that was sent, and whose posts can leave. */
  void sentOrder(long[] order, int count) {
    if (has(DeliveryProtocol.RESENDS)) {
      sentOrder = sentOrder.length == count ? sentOrder : new long[count];
      System.arraycopy(order, 0, sentOrder, 0, count);
    }
  }

  /** Notes that a result was sent, which last changed at this position. */
  void sent(long changedAt) {
    known = changedAt;
    hasOrder = true;
    flags &= ~DeliveryProtocol.UNSEEN;
    if (!has(DeliveryProtocol.KEEPS_NO_BODIES)) {
      flags &= ~DeliveryProtocol.ALL_BODIES;
    }
  }
}
