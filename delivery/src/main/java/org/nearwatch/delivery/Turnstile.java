package org.nearwatch.delivery;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Lets watches start only as fast as the gateway sends their first results. When another gateway is
 * lost its streams all come at once, and their first results would stand in front of the changes of
 * the open streams: on the matchers' links, on the loop, and in the heap.
 *
 * <p>Half of the starts go to the oldest stream, and half to the narrowest. So no stream starves,
 * and one for a new subscription does not wait for the whole crowd.
 */
final class Turnstile {
  /** Watches that may be on their way to a first result. */
  static final int ALLOWANCE = 1024;

  /**
   * What each pass adds to the allowance. A watch may wait long for its reader, and must not keep
   * the others out meanwhile. A busy loop makes fewer passes.
   */
  private static final int FORGIVEN_A_PASS = 32;

  private static final int STARTS_A_TURN = 256;

  /** How far the open streams' batches are spread for each stream that waits, and at most. */
  private static final int EASING_MILLIS = 2;

  private static final int MOST_EASING_MILLIS = 250;

  private record Ticket(WatchStream stream, int width, long number) {}

  private final Map<WatchStream, Ticket> tickets = new HashMap<>();
  private final NavigableSet<Ticket> byAge =
      new TreeSet<>(Comparator.comparingLong(Ticket::number));
  private final NavigableSet<Ticket> byWidth =
      new TreeSet<>(
          Comparator.comparingInt(Ticket::width).thenComparingLong(ticket -> -ticket.number()));
  private long numbers;
  private int allowance = ALLOWANCE;

  /** Starts given to the oldest streams, less those given to the narrowest. */
  private int leadOfOldest;

  /** Gives a new stream its age, which it keeps however often it has to queue. */
  long nextNumber() {
    return numbers++;
  }

  int waiting() {
    return byAge.size();
  }

  /**
   * The least time between an open stream's batches. Most of a gateway's work is small writes to
   * sockets, so fewer and larger ones make room for the streams that wait.
   */
  int easingMillis() {
    return Math.min(MOST_EASING_MILLIS, EASING_MILLIS * waiting());
  }

  /** Queues a stream if it could start a watch, and is not queued already. */
  void offer(WatchStream stream) {
    if (stream.wantsToStart() && !tickets.containsKey(stream)) {
      var ticket = new Ticket(stream, stream.unstarted(), stream.number);
      tickets.put(stream, ticket);
      byAge.add(ticket);
      byWidth.add(ticket);
    }
  }

  void remove(WatchStream stream) {
    Ticket ticket = tickets.remove(stream);
    if (ticket != null) {
      byAge.remove(ticket);
      byWidth.remove(ticket);
    }
  }

  boolean canAdmit() {
    return allowance > 0 && !byAge.isEmpty();
  }

  /** Starts some watches of the next stream, and says how many. */
  int admit() {
    boolean oldest = leadOfOldest < 0;
    WatchStream stream = (oldest ? byAge : byWidth).first().stream();
    remove(stream);
    int started = stream.startSome(STARTS_A_TURN);
    leadOfOldest += oldest ? started : -started;
    offer(stream);
    return started;
  }

  /** A watch was let in whose answer should come at once. Others do not count. */
  void entered() {
    allowance--;
  }

  /** A watch that was let in has had its event, or needs none. */
  void passed() {
    grant(1);
  }

  /** To be called every {@link Pump#PASS_MILLIS}. */
  void pass() {
    grant(FORGIVEN_A_PASS);
  }

  private void grant(int starts) {
    allowance = Math.min(ALLOWANCE, allowance + starts);
  }
}
