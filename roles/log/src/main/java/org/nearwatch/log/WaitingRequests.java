package org.nearwatch.log;

import java.util.Comparator;
import java.util.PriorityQueue;
import org.nearwatch.feed.Priority;

/**
 * The requests that the leader has not proposed yet, in the order in which it will. The writers of
 * one {@link Priority} get equal bytes, so a short request passes other writers' backlogs. One
 * writer's requests of one priority keep their order.
 */
final class WaitingRequests<T> {
  /** Owed work gets so many bytes for one of new work. A mass expiry must not stop all callers. */
  private static final int OWED_PARTS = 3;

  /** Where one writer's last request stands in each line. */
  static final class Place {
    private final long[] turns = new long[Priority.values().length];
  }

  private record Waiting<T>(T request, int cost, long turn, long arrival) {}

  /** A turn is the bytes that each busy writer will have had when a request has been served. */
  private final class Line {
    final PriorityQueue<Waiting<T>> queue =
        new PriorityQueue<>(
            Comparator.<Waiting<T>>comparingLong(Waiting::turn)
                .thenComparingLong(Waiting::arrival));
    long turn;
  }

  private final Line owed = new Line();
  private final Line fresh = new Line();
  private long arrivals;
  private long bytes;

  /** How far owed work is beyond its parts, since both lines have had requests. */
  private long owedLead;

  void add(T request, int cost, Priority priority, Place place) {
    Line line = priority == Priority.OWED ? owed : fresh;
    long turn = Math.max(line.turn, place.turns[priority.ordinal()]) + cost;
    place.turns[priority.ordinal()] = turn;
    line.queue.add(new Waiting<>(request, cost, turn, arrivals++));
    bytes += cost;
  }

  boolean isEmpty() {
    return bytes == 0;
  }

  long bytes() {
    return bytes;
  }

  int nextCost() {
    return next().queue.element().cost();
  }

  T remove() {
    Line line = next();
    boolean isContested = !owed.queue.isEmpty() && !fresh.queue.isEmpty();
    Waiting<T> first = line.queue.remove();
    long step = line.equals(owed) ? first.cost() : (long) -OWED_PARTS * first.cost();
    owedLead = isContested ? owedLead + step : 0;
    line.turn = first.turn();
    bytes -= first.cost();
    return first.request();
  }

  void clear() {
    while (!isEmpty()) {
      remove();
    }
  }

  /** New work goes only once owed work has had its parts for the first request of that. */
  private Line next() {
    return owed.queue.isEmpty()
            || (!fresh.queue.isEmpty()
                && owedLead >= (long) OWED_PARTS * fresh.queue.element().cost())
        ? fresh
        : owed;
  }
}
