package org.nearwatch.delivery.server;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.nearwatch.delivery.DeliveryProtocol;

/** Requests that wait for an answer, in the order in which they get it. */
final class Owed {
  /** Reads go first: they are few, and run out of time. */
  private final SequencedSet<Request> reads = new LinkedHashSet<>();

  /**
   * Someone who was being served is waiting for these. They have only every second turn, since a
   * backlog of them need never end.
   */
  private final SequencedSet<Request> resuming = new LinkedHashSet<>();

  /**
   * The oldest, the newest and the narrowest stream's go in turn. So a crowd holds up neither a
   * stream that comes after it nor a small one in its midst, and starves no one.
   */
  private final SequencedSet<Request> starting = new LinkedHashSet<>();

  private final SequencedSet<Request> narrowestFirst =
      new TreeSet<>(
          Comparator.<Request>comparingInt(watch -> watch.width)
              .thenComparingLong(watch -> watch.id));

  /** These have every second turn, so that readers pass a crowd that does not read. */
  private final SequencedSet<Request> onTrial = new LinkedHashSet<>();

  private boolean isResumersTurn;
  private boolean isTrialsTurn;
  private int turn;

  int size() {
    return reads.size() + resuming.size() + onTrial.size() + starting.size();
  }

  void add(Request request) {
    if (request.isRead) {
      reads.add(request);
    } else if (request.has(DeliveryProtocol.RESUMES)) {
      resuming.add(request);
    } else if (request.has(DeliveryProtocol.ON_TRIAL)) {
      onTrial.add(request);
    } else {
      starting.add(request);
      narrowestFirst.add(request);
    }
  }

  void remove(Request request) {
    if (starting.remove(request)) {
      narrowestFirst.remove(request);
    } else if (!onTrial.remove(request)) {
      (request.isRead ? reads : resuming).remove(request);
    }
  }

  @Nullable Request poll() {
    if (!reads.isEmpty()) {
      return reads.removeFirst();
    }
    isResumersTurn = !isResumersTurn;
    if (!resuming.isEmpty() && (isResumersTurn || (onTrial.isEmpty() && starting.isEmpty()))) {
      return resuming.removeFirst();
    }
    isTrialsTurn = !isTrialsTurn;
    if (!onTrial.isEmpty() && (isTrialsTurn || starting.isEmpty())) {
      return onTrial.removeFirst();
    }
    if (starting.isEmpty()) {
      return null;
    }
    turn = (turn + 1) % 3;
    Request next =
        switch (turn) {
          case 0 -> starting.getFirst();
          case 1 -> starting.getLast();
          default -> narrowestFirst.getFirst();
        };
    remove(next);
    return next;
  }
}
