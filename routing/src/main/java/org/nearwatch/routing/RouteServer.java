package org.nearwatch.routing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.Tick;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which routes move over which tick next.
 *
 * <p>A new tick goes at once to every convoy that is waiting for it. All other work is done in
 * slices of a few milliseconds, between which the links are served. Catching up and sweeping the
 * table take turns. A sweep costs the same for one route as for many, so one begins only with each
 * new second on the feed's clock.
 *
 * <p>A pass over the feed starts at the oldest convoy and sweeps up the others as it reaches them,
 * so that a hundred routes at a hundred positions cost one pass. It only ends if it outruns the
 * feed, which passes that share the router's time may all fail to do. So they have a strict order,
 * the shortest first: the newest quarter of the ring, the whole ring, and then the log.
 */
final class RouteServer {
  private static final Logger LOG = LoggerFactory.getLogger(RouteServer.class);
  private static final int SLICE_RECORDS = 1000;
  private static final int RECORDS_WORTH_A_DELIVERY = 10;
  private static final long BEAT_MILLIS = 40;
  private static final int TURNS_FOR_THE_NEWEST = 4;
  private static final Comparator<Convoy> BY_POSITION = Comparator.comparingLong(c -> c.position);

  private final Env env;
  private final TickRing ring;
  private final Supplier<List<Address>> logs;
  private final Dispatcher dispatcher;
  private final List<Session> sessions = new ArrayList<>();

  /** By the position that each stands at. */
  private final Map<Long, Backfill> backfills = new TreeMap<>();

  private boolean awake;
  private boolean sweeping;
  private long sweptInSecond;
  private int backfillTurn;

  RouteServer(Env env, TickRing ring, Supplier<List<Address>> logs, Narrowing narrowing) {
    this.env = env;
    this.ring = ring;
    this.logs = logs;
    dispatcher = new Dispatcher(narrowing);
    env.network()
        .serve(
            RouteProtocol.SERVICE,
            link -> {
              sessions.add(new Session(this, dispatcher, link));
              return sessions.getLast();
            });
  }

  /** Serves the tick or heartbeat that the ring has just taken after {@code previous}. */
  void publish(Tick tick, long previous) {
    long now = env.loop().nowMillis();
    if (!tick.isHeartbeat()) {
      List<Convoy> waiting = new ArrayList<>();
      for (Session session : sessions) {
        Convoy convoy = session.convoys.get(previous);
        if (convoy != null && convoy.hasRoom()) {
          waiting.add(convoy);
          session.toldAtMillis = now;
        }
      }
      dispatcher.deliver(tick, waiting, tick.number(), /* live= */ true);
    }
    for (Session session : sessions) {
      if (now - session.toldAtMillis >= BEAT_MILLIS) {
        session.toldAtMillis = now;
        session.beat(ring.newestNumber(), ring.position());
      }
    }
    if (tick.wallMillis() / 1000 != sweptInSecond) {
      sweptInSecond = tick.wallMillis() / 1000;
      sessions.forEach(session -> session.shelve(ring.position()));
      sweeping = true;
    }
    wake();
  }

  void remove(Session session) {
    sessions.remove(session);
    wake();
  }

  /** Notes that there may be work to slice. */
  void wake() {
    if (!awake) {
      awake = true;
      env.loop().schedule(0, this::slice);
    }
  }

  private void slice() {
    awake = false;
    long oldest = ring.oldestPosition();
    long recent = ring.position() - (ring.position() - oldest) / 4;
    boolean advanced =
        catchUpFromRing(behindSince(recent).min(BY_POSITION))
            || catchUpFromRing(behindSince(oldest).min(BY_POSITION))
            || catchUpFromLog();
    sweeping = sweeping && dispatcher.table.sweep();
    if (advanced || sweeping) {
      wake();
    }
  }

  private Stream<Convoy> behindSince(long oldest) {
    long newest = ring.position();
    return sessions.stream()
        .filter(session -> session.convoys.lowerKey(newest) != null)
        .flatMap(session -> session.convoys.subMap(oldest, newest).values().stream())
        .filter(Convoy::hasRoom);
  }

  private boolean catchUpFromRing(Optional<Convoy> first) {
    if (first.isEmpty()) {
      return false;
    }
    long position = first.get().position;
    for (int work = 0; work < SLICE_RECORDS && position < ring.position(); ) {
      List<Convoy> convoys = readyAt(position);
      if (convoys.isEmpty()) {
        break;
      }
      if (!ring.holds(position)) {
        convoys.forEach(convoy -> convoy.session.refuse(convoy));
        break;
      }
      Tick tick = ring.after(position);
      work += catchUp(tick, position, convoys);
      position = tick.endPosition();
    }
    return true;
  }

  private List<Convoy> readyAt(long position) {
    List<Convoy> convoys = new ArrayList<>();
    for (Session session : sessions) {
      Convoy convoy = session.convoys.get(position);
      if (convoy != null && convoy.hasRoom()) {
        convoys.add(convoy);
      }
    }
    return convoys;
  }

  /**
   * The matchers in between wait to be swept up. If each had its turn they would never meet, and
   * with a pass for each, a router that serves many could not gain on the feed at all.
   */
  private boolean catchUpFromLog() {
    NavigableSet<Long> waiting = new TreeSet<>();
    NavigableSet<Long> ready = new TreeSet<>();
    for (Session session : sessions) {
      if (session.convoys.lowerKey(ring.oldestPosition()) != null) {
        waiting.add(session.convoys.firstKey());
        if (session.convoys.firstEntry().getValue().hasRoom()) {
          ready.add(session.convoys.firstKey());
        }
      }
    }
    for (Backfill backfill : List.copyOf(backfills.values())) {
      if (!waiting.contains(backfill.position())) {
        backfills.remove(backfill.position());
        backfill.close();
      }
    }
    if (ready.isEmpty()) {
      return false;
    }
    boolean worked =
        (backfillTurn == TURNS_FOR_THE_NEWEST - 1 && catchUpFromLog(ready.last()))
            || catchUpFromLog(ready.first());
    if (worked) {
      backfillTurn = (backfillTurn + 1) % TURNS_FOR_THE_NEWEST;
    }
    return worked;
  }

  private boolean catchUpFromLog(long from) {
    Backfill backfill = backfills.remove(from);
    if (backfill == null) {
      backfill = new Backfill(env, logs.get(), from, this::wake);
    }
    int work = 0;
    while (work < SLICE_RECORDS && backfill.position() < ring.oldestPosition()) {
      long position = backfill.position();
      List<Convoy> convoys = readyAt(position);
      if (backfill.isTrimmed()) {
        convoys.forEach(convoy -> convoy.session.refuse(convoy));
        backfill.close();
        return true;
      }
      Tick tick = convoys.isEmpty() ? null : backfill.poll();
      if (tick == null) {
        break;
      }
      work += catchUp(tick, position, convoys);
    }
    if (backfills.putIfAbsent(backfill.position(), backfill) != null) {
      backfill.close();
    }
    return work > 0;
  }

  /** Gives convoys at a position their next tick, and returns the work done, in records. */
  private int catchUp(Tick tick, long position, List<Convoy> convoys) {
    if (position > tick.startPosition()) {
      // A copy stands only at the end of a tick, so this one has followed some other feed.
      LOG.warn("Refusing routes at {}, which is inside tick {}", position, tick.number());
      convoys.forEach(convoy -> convoy.session.refuse(convoy));
      return SLICE_RECORDS;
    }
    dispatcher.deliver(tick, convoys, ring.newestNumber(), /* live= */ false);
    return tick.count() + RECORDS_WORTH_A_DELIVERY * convoys.size();
  }

  void report(NodeStatus.Builder status) {
    long behind =
        sessions.stream()
            .flatMap(session -> session.convoys.headMap(ring.position()).values().stream())
            .mapToInt(convoy -> convoy.routes.size())
            .sum();
    status
        .figure("matchers", sessions.size())
        .figure("routes", sessions.stream().mapToInt(Session::routeCount).sum())
        .figure("routes_behind", behind);
    dispatcher.report(status);
  }
}
