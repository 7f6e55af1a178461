package org.nearwatch.routing;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.TermSample;
import org.nearwatch.routing.RouteProtocol.Request;

/** Sends summaries to the routers that ask for them, and then keeps those narrow. */
final class Publisher {
  /** A part holds a router's loop for under a millisecond. */
  private static final int SUMMARY_PART_TERMS = 4096;

  /**
   * A former source may have owed boxes to subscriptions this far before its last stamp. That is
   * some seconds of a bulk load, and a few dozen subscriptions of a group otherwise.
   */
  private static final long OWED_POSITIONS = 1_000_000;

  /**
   * A router remembers each subscribe's terms until a narrowing with a later stamp comes. With no
   * posts there is none, so an empty one is sent after so many subscribes.
   */
  private static final int ARRIVALS_TO_A_STAMP = 256;

  /** Routers get a new sample of the sleepers once one in so many of their words has changed. */
  private static final int WORDS_TO_A_CHANGED_ONE = 32;

  private record Order(
      RouterLink link, ClientRoute route, long source, long leastStamp, boolean whole) {
    boolean isDue() {
      return route.position >= leastStamp && (!whole || link.isWritable());
    }

    boolean canShare() {
      return route.position >= leastStamp && (!whole || link.canShare());
    }
  }

  private final NarrowingBudget budget;
  private final List<Order> orders = new ArrayList<>();
  private final Boxes boxes = new Boxes();
  private final WireWriter encoded = new WireWriter();
  private long boxesSent;

  Publisher(Loop loop) {
    budget = new NarrowingBudget(loop);
  }

  void shareRoutersAmong(int sets) {
    budget.price.shareRoutersAmong(sets);
  }

  void order(RouterLink link, ClientRoute route, long source, long leastStamp, boolean whole) {
    relieve(link, route);
    orders.add(new Order(link, route, source, leastStamp, whole));
  }

  void relieve(RouterLink link, ClientRoute route) {
    orders.removeIf(order -> order.link().equals(link) && order.route().equals(route));
    if (route.audience.remove(link) != null && route.audience.isEmpty()) {
      route.engine.stopSummaries();
    }
  }

  /** The routes that some router has chosen as a source. */
  Set<ClientRoute> sourcesAmong(List<ClientRoute> routes) {
    Set<ClientRoute> ordered = orders.stream().map(Order::route).collect(toSet());
    return routes.stream()
        .filter(route -> !route.audience.isEmpty() || ordered.contains(route))
        .collect(toSet());
  }

  /**
   * Makes one copy the source of all the routers that wait for it. A summary holds the loop for up
   * to 20 ms, so the caller lets the feed in between.
   *
   * @return whether any order was due
   */
  boolean serveNextOrder() {
    Order first =
        orders.isEmpty() ? null : orders.stream().filter(Order::isDue).findFirst().orElse(null);
    if (first == null) {
      return false;
    }
    ClientRoute route = first.route();
    List<Order> due =
        orders.stream()
            .filter(order -> order.route().equals(route))
            .filter(order -> first.whole() ? order.canShare() : order.isDue())
            .toList();
    orders.removeAll(due);
    List<Order> whole = due.stream().filter(Order::whole).toList();
    if (!whole.isEmpty()) {
      summarize(route, whole);
    }
    due.stream()
        .filter(order -> !order.whole())
        .mapToLong(order -> order.leastStamp() - OWED_POSITIONS)
        .min()
        .ifPresent(route.engine::resumeSummaries);
    due.forEach(order -> route.audience.put(order.link(), order.source()));
    if (route.engine.sleepingChanges() > 0) {
      sendSleepers(route);
    }
    if (whole.size() < due.size()) {
      // Even with no box to narrow, a router must hear how many terms there are.
      boxes.clear();
      queue(route);
    }
    return true;
  }

  private void summarize(ClientRoute route, List<Order> due) {
    Boxes all = new Boxes();
    route.engine.summarize(all);
    List<byte[]> phrases = new ArrayList<>();
    route.engine.forEachPhrase(phrases::add);
    for (Order order : due) {
      RouterLink link = order.link();
      link.stream(
          Math.ceilDiv(all.size(), SUMMARY_PART_TERMS),
          (out, part) -> {
            int from = part * SUMMARY_PART_TERMS;
            out.u8(Request.SUMMARY_BOXES.ordinal()).varint(order.source());
            all.write(out, from, Math.min(all.size(), from + SUMMARY_PART_TERMS));
          });
      link.stream(
          phrases.size(),
          (out, i) ->
              out.u8(Request.SUMMARY_PHRASE.ordinal())
                  .varint(order.source())
                  .bytes(phrases.get(i)));
      link.request(Request.SUMMARY_END)
          .varint(order.source())
          .varint(route.position)
          .varint(exactAt(route));
      link.flush();
    }
  }

  /** Queues what has become narrower in copies that have just taken a step. */
  void narrow(List<ClientRoute> moved) {
    List<ClientRoute> sources = new ArrayList<>();
    for (ClientRoute route : moved) {
      if (!route.audience.isEmpty() && owesSample(route)) {
        sendSleepers(route);
      }
      if (!route.audience.isEmpty() && (route.engine.hasNarrowings() || owesStamp(route))) {
        sources.add(route);
      }
    }
    int others = sources.size();
    for (ClientRoute route : sources) {
      budget.drain(route.engine, --others, boxes.clear());
      if (boxes.size() > 0 || owesStamp(route)) {
        queue(route);
      }
    }
  }

  private static boolean owesSample(ClientRoute route) {
    long changes = route.engine.sleepingChanges() - route.sleepingChangesAtSample;
    return changes > route.engine.sleepingWords() / WORDS_TO_A_CHANGED_ONE;
  }

  /** It goes before the narrowings that free their boxes, so their room never looks free. */
  private static void sendSleepers(ClientRoute route) {
    route.sleepingChangesAtSample = route.engine.sleepingChanges();
    TermSample sample = route.engine.sampleOfSleepers();
    route.audience.forEach(
        (link, source) -> {
          if (link.knowsRoom()) {
            sample.write(link.request(Request.SLEEPERS).varint(source));
          }
        });
  }

  /** An inexact copy's circles may be too small, and then so are its boxes until it is exact. */
  private static long exactAt(ClientRoute route) {
    return route.exactAt > route.position && route.engine.mayUndershoot() ? route.exactAt : 0;
  }

  private static boolean owesStamp(ClientRoute route) {
    return route.engine.arrivals() - route.arrivalsAtStamp >= ARRIVALS_TO_A_STAMP;
  }

  private void queue(ClientRoute route) {
    route.arrivalsAtStamp = route.engine.arrivals();
    boxesSent += boxes.size();
    encoded.clear().varint(route.position).varint(exactAt(route)).varint(route.engine.termCount());
    boxes.write(encoded, 0, boxes.size());
    route.audience.forEach(
        (link, source) ->
            link.request(Request.NARROW).varint(source).raw(encoded.array(), 0, encoded.size()));
  }

  /** How many boxes it has narrowed, each counted once however many routers got it. */
  long boxesSent() {
    return boxesSent;
  }
}
