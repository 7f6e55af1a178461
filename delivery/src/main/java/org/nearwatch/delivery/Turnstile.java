package org.nearwatch.delivery;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Lets watches start only as fast as the gateway deals with their first results. When another
 * gateway is lost its streams all come at once, and their first results would stand in front of the
 * changes of the open streams: on the matchers' links, on the loop, and in the heap.
 *
 * <p>A watch holds a {@link Place} while its first result is work for the gateway, and no longer:
 * see {@link Starter}. The places are in three lanes, for the oldest stream, the narrowest and the
 * newest. So no stream starves, one for a new subscription does not wait for the whole crowd, and
 * no crowd, however large or slow, holds up a stream that comes after it.
 */
final class Turnstile {
  /** About how many places there are as a rule. A turn may overdraw its lane. */
  static final int ALLOWANCE = 1024;

  private static final int STARTS_A_TURN = 256;

  /*
   * Distant matchers or slow readers can fill the places while the gateway has nothing to do. So on
   * each pass the lanes widen if streams wait and few answers wait for a turn, and otherwise narrow.
   */
  private static final int WIDENING = 12;
  private static final int MOST_WIDENED = 2400;
  private static final int FEW_ANSWERS = ALLOWANCE / 4;

  /*
   * In a takeover the threads that write to sockets fall behind, and readers seem to stall for a
   * moment. Waiting for them paces the starts. But readers that do not come back must not be waited
   * for one after another, so each place that waited in vain costs patience, which returns slowly.
   * In the long run such waits take less than a tenth of the places' time.
   */
  private static final int MOST_PATIENCE = ALLOWANCE / 2;
  private static final int PATIENCE_A_PASS = 8;

  /** How far the open streams' batches are spread for each stream that waits, and at most. */
  private static final int EASING_MILLIS = 2;

  private static final int MOST_EASING_MILLIS = 250;

  private static final Comparator<Ticket> OLDEST =
      Comparator.comparingLong(ticket -> ticket.starter().number);
  private static final Comparator<Ticket> NEWEST = OLDEST.reversed();
  private static final Comparator<Ticket> NARROWEST =
      Comparator.comparingInt(Ticket::width).thenComparing(NEWEST);

  private record Ticket(Starter starter, int width) {}

  /** A share of the places, and the order in which all the waiting streams get them. */
  static final class Lane {
    private final NavigableSet<Ticket> queue;
    private int free = ALLOWANCE / 3;

    private Lane(Comparator<Ticket> order) {
      queue = new TreeSet<>(order);
    }
  }

  private final Map<Starter, Ticket> tickets = new HashMap<>();
  private final List<Lane> lanes = List.of(new Lane(NARROWEST), new Lane(OLDEST), new Lane(NEWEST));
  private long numbers;
  private long passes;

  /** The places that each lane has beyond its usual ones. */
  private int widened;

  /** The places whose answers wait for the gateway itself. */
  private int answers;

  private int patience = MOST_PATIENCE;

  /** Gives a new stream its age, which it keeps however often it has to queue. */
  long nextNumber() {
    return numbers++;
  }

  int waiting() {
    return tickets.size();
  }

  /**
   * The least time between an open stream's batches. Most of a gateway's work is small writes to
   * sockets, so fewer and larger ones make room for the streams that wait.
   */
  int easingMillis() {
    return Math.min(MOST_EASING_MILLIS, EASING_MILLIS * waiting());
  }

  /** Queues a stream if it could start a watch, and is not queued already. */
  void offer(Starter starter) {
    if (starter.canStart() && !tickets.containsKey(starter)) {
      var ticket = new Ticket(starter, starter.unstarted());
      tickets.put(starter, ticket);
      lanes.forEach(lane -> lane.queue.add(ticket));
    }
  }

  void remove(Starter starter) {
    Ticket ticket = tickets.remove(starter);
    if (ticket != null) {
      lanes.forEach(lane -> lane.queue.remove(ticket));
    }
  }

  boolean canAdmit() {
    return !tickets.isEmpty() && freestLane().free > 0;
  }

  /** Starts some watches of the next stream, and says how many. */
  int admit() {
    Lane lane = freestLane();
    Starter starter = lane.queue.first().starter();
    remove(starter);
    int started = starter.startSome(STARTS_A_TURN, lane);
    offer(starter);
    return started;
  }

  Place take(Lane lane, Watch watch) {
    lane.free--;
    return new Place(lane, watch, passes);
  }

  void answered(Place place) {
    place.state = Place.State.ANSWERED;
    answers++;
  }

  void stalled(Place place) {
    place.state = Place.State.STALLED;
    place.since = passes;
    answers--;
  }

  void giveBack(Place place) {
    answers -= place.state == Place.State.ANSWERED ? 1 : 0;
    place.state = Place.State.GIVEN_BACK;
    place.lane.free++;
  }

  /** Whether a place may wait a moment for a reader that has no room. */
  boolean isPatient() {
    return patience > 0;
  }

  void waitedInVain() {
    patience--;
  }

  /** The clock by which places are timed. A busy loop makes fewer passes, and so waits longer. */
  long passes() {
    return passes;
  }

  /** To be called every {@link Pump#PASS_MILLIS}. */
  void pass() {
    passes++;
    patience = Math.min(MOST_PATIENCE, patience + PATIENCE_A_PASS);
    boolean starved = !tickets.isEmpty() && !canAdmit() && answers < FEW_ANSWERS;
    int change = Math.clamp(starved ? WIDENING : -WIDENING, -widened, MOST_WIDENED - widened);
    widened += change;
    lanes.forEach(lane -> lane.free += change);
  }

  private Lane freestLane() {
    Lane freest = lanes.getFirst();
    for (Lane lane : lanes) {
      freest = lane.free > freest.free ? lane : freest;
    }
    return freest;
  }
}
