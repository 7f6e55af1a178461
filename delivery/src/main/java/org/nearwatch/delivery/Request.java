package org.nearwatch.delivery;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** A gateway's watch or read, as the matcher keeps it. */
final class Request {
  static final Comparator<Request> BY_FLOOR =
      Comparator.<Request>comparingLong(request -> request.floor)
          .thenComparingInt(request -> request.gateway.number)
          .thenComparingLong(request -> request.id);

  enum State {
    /** The copy has not reached the floor. */
    WAITING,
    /** In its link's queue for a first answer. */
    READY,
    /** Answered, and all changes since have been sent. */
    LIVE,
    /** A change has been announced, but not sent. */
    HELD,
    DONE
  }

  final GatewayLink gateway;
  final long id;

  /** One of {@link Protocol}'s WATCH, WATCH_ALL and READ. */
  final int kind;

  final ServedCopy copy;
  final long subscription;
  final long floor;
  State state = State.WAITING;

  /** The gateway has the result as of this position, so it needs only later posts. */
  long known;

  /** The gateway has many watches at this subscription's place. */
  boolean packed;

  /** The copy's tick at which a result was last sent. */
  long sentTick;

  /** Links the answered watches of one subscription. */
  @Nullable Request previous;

  @Nullable Request next;

  Request(GatewayLink gateway, long id, int kind, ServedCopy copy, long subscription, long floor) {
    this.gateway = gateway;
    this.id = id;
    this.kind = kind;
    this.copy = copy;
    this.subscription = subscription;
    this.floor = floor;
  }
}
