package org.nearwatch.routing;

import static org.nearwatch.routing.RouteProtocol.CATCH_UP_PACE;
import static org.nearwatch.routing.RouteProtocol.WINDOW_BYTES;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.routing.RouteProtocol.Reply;
import org.nearwatch.routing.RouteProtocol.Request;

/**
 * The router's end of the link to one matcher: its routes, where they stand, and its window.
 *
 * <p>Nothing is queued for a matcher beyond the window. When that is full its routes stay where
 * they are, and later catch up like any others.
 *
 * <p>Routes that are behind are kept on a side shelf, so that catching up does not pay for the
 * router's live routes.
 */
final class Session implements LinkHandler {
  /** The front convoy, and the others together, each have at least this much of the window. */
  private static final int LEAST_SHARE_BYTES = 1 << 20;

  /** A change of shelf costs as much as several seconds on the wrong one, so it is not hurried. */
  private static final int LOOKS_BEFORE_SHELVING = 3;

  private static final Request[] REQUESTS = Request.values();

  /** By position. None is empty. */
  final NavigableMap<Long, Convoy> convoys = new TreeMap<>();

  long toldAtMillis = Long.MIN_VALUE / 2;

  private final RouteServer server;
  private final Dispatcher dispatcher;
  private final Link link;
  private final Shelf sideShelf;
  private final Int2ObjectLinkedOpenHashMap<Route> routes = new Int2ObjectLinkedOpenHashMap<>();
  private long unappliedBytes;
  private int earnedTicks;

  Session(RouteServer server, Dispatcher dispatcher, Link link) {
    this.server = server;
    this.dispatcher = dispatcher;
    this.link = link;
    sideShelf = dispatcher.nextSideShelf();
  }

  @Override
  public void onMessage(Link from, WireReader in) {
    switch (in.oneOf(REQUESTS)) {
      case OPEN -> open(in.varint(), in.varint(), in.varlong());
      case SUMMARY -> takeSummary(in);
      case START -> start();
      case NARROW -> takeNarrowings(in);
      case CLOSE -> {
        Route route = routes.get(in.varint());
        if (route != null) {
          close(route);
        }
      }
      case APPLIED -> {
        unappliedBytes -= in.varint();
        if (unappliedBytes < 0) {
          throw new MalformedException("a matcher applied more than it was sent");
        }
      }
    }
    server.wake();
  }

  private void open(int handle, int group, long position) {
    if (routes.containsKey(handle) || position < 0 || dispatcher.table.isFull()) {
      throw new MalformedException("route " + handle + " at " + position + " cannot be opened");
    }
    routes.put(handle, dispatcher.open(handle, group, position, sideShelf));
  }

  private void takeSummary(WireReader in) {
    Route route = routes.get(in.varint());
    if (route == null || route.convoy != null) {
      throw new MalformedException("a summary came for a route that is not opening");
    }
    int count =
        Boxes.read(
            in, dispatcher.table.shelf(route.id), (term, box) -> summarize(route, term, box));
    link.send(new WireWriter().u8(Reply.SUMMARY_TAKEN.ordinal()).varint(count));
  }

  private void summarize(Route route, int term, long box) {
    if (!route.openingTerms.add(term)) {
      throw new MalformedException("the summary of group " + route.group + " repeats a term");
    }
    dispatcher.table.summarize(route.id, term, box);
  }

  private void start() {
    for (Route route : routes.values()) {
      if (route.convoy == null) {
        route.openingTerms.clear();
        route.openingTerms.trim();
        convoyAt(route.openedAt).join(List.of(route));
      }
    }
  }

  private Convoy convoyAt(long position) {
    return convoys.computeIfAbsent(position, _ -> new Convoy(this, position));
  }

  private void takeNarrowings(WireReader in) {
    while (in.hasMore()) {
      Route route = routes.get(in.varint());
      long stamp = in.varlong();
      if (route == null) {
        Boxes.read(in, sideShelf, (_, _) -> {});
        continue;
      }
      Boxes.read(
          in,
          dispatcher.table.shelf(route.id),
          (term, box) -> dispatcher.table.narrow(route.id, stamp, term, box));
      if (route.convoy == null || !dispatcher.table.settle(route.id, stamp)) {
        throw new MalformedException("group " + route.group + " was never sent through " + stamp);
      }
    }
  }

  /** Takes one look at the routes, and shelves those that have long been live, or long behind. */
  void shelve(long newest) {
    for (Route route : routes.values()) {
      boolean live = route.convoy != null && route.convoy.position >= newest;
      route.looksLive =
          live
              ? Math.clamp(route.looksLive + 1, 1, LOOKS_BEFORE_SHELVING)
              : Math.clamp(route.looksLive - 1, -LOOKS_BEFORE_SHELVING, -1);
      if (Math.abs(route.looksLive) == LOOKS_BEFORE_SHELVING) {
        dispatcher.table.shelve(route.id, live ? dispatcher.table.liveShelf : sideShelf);
      }
    }
  }

  /**
   * Whether the window has room for a convoy's next delivery.
   *
   * <p>Convoys behind the front one get a share by their number of routes, so that a few hardly
   * delay it. A matcher that is never idle would starve them of that. So each tick for the front
   * also earns them some, for which the end of the window is kept, and they always gain on it.
   */
  boolean hasRoomFor(Convoy convoy) {
    Convoy front = convoys.lastEntry().getValue();
    if (convoy.equals(front)) {
      return unappliedBytes < WINDOW_BYTES - (convoys.size() == 1 ? 0 : LEAST_SHARE_BYTES);
    }
    long shared = WINDOW_BYTES - 2L * LEAST_SHARE_BYTES;
    int behind = routes.size() - front.routes.size();
    long share = LEAST_SHARE_BYTES + shared * behind / routes.size();
    return unappliedBytes < (earnedTicks > 0 ? WINDOW_BYTES : share);
  }

  /** Sends a delivery that takes a convoy to {@code end}, where it may join another. */
  void send(Convoy convoy, WireWriter delivery, long end) {
    link.send(delivery);
    unappliedBytes += Delivery.windowBytes(delivery.size());
    int earned = convoy.position == convoys.lastKey() ? CATCH_UP_PACE : -1;
    earnedTicks = Math.clamp(earnedTicks + earned, 0, CATCH_UP_PACE * Backlog.MAX_STEP_TICKS);
    convoys.remove(convoy.position);
    convoy.position = end;
    Convoy ahead = convoys.putIfAbsent(end, convoy);
    if (ahead != null) {
      ahead.join(convoy.routes);
    }
  }

  /** Shows that the router is alive, unless the link is busy and so shows it anyway. */
  void beat(long tick, long position) {
    if (link.isWritable()) {
      link.send(new WireWriter().u8(Reply.BEAT.ordinal()).varint(tick).varint(position));
    }
  }

  /** Ends routes that the feed cannot carry on. */
  void refuse(Convoy convoy) {
    for (Route route : List.copyOf(convoy.routes)) {
      link.send(new WireWriter().u8(Reply.TRIMMED.ordinal()).varint(route.handle));
      close(route);
    }
  }

  void retire(int handle) {
    close(routes.get(handle));
  }

  private void close(Route route) {
    routes.remove(route.handle);
    dispatcher.close(route);
    Convoy convoy = route.convoy;
    if (convoy != null && convoy.routes.remove(route) && convoy.routes.isEmpty()) {
      convoys.remove(convoy.position);
    }
  }

  int routeCount() {
    return routes.size();
  }

  @Override
  public void onClosed(Link closed) {
    new ArrayList<>(routes.values()).forEach(this::close);
    server.remove(this);
  }
}
