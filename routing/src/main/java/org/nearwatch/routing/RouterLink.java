package org.nearwatch.routing;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.routing.RouteProtocol.Reply;
import org.nearwatch.routing.RouteProtocol.Request;

/**
 * The matcher's end of one link to a router: it sends summaries and narrowings, and gathers
 * deliveries.
 *
 * <p>Summaries go in small parts with few unanswered, so that neither loop stalls on them. Routes
 * that were waiting together start together, and so catch up in one pass.
 */
final class RouterLink implements LinkHandler {
  private static final int SUMMARY_PART_TERMS = 4096;
  private static final int SUMMARY_WINDOW_TERMS = 4 * SUMMARY_PART_TERMS;
  private static final int NARROWING_MESSAGE_BYTES = 64 << 10;
  private static final int REPORT_BYTES = 64 << 10;
  private static final long STALL_MILLIS = 500;
  private static final int KEEPING_UP_TICKS = 20;
  private static final Reply[] REPLIES = Reply.values();

  final Address address;
  final long dialledAtMillis;
  final Backlog backlog = new Backlog();

  /** When the router last showed that it has the feed; at first, when it was dialled. */
  long heardAtMillis;

  /** The age on arrival of the last live delivery, by two machines' clocks: a hint and no more. */
  long lagMillis;

  long firstHeardAtMillis;
  long newestTick = -1;
  long newestPosition = -1;

  private final Loop loop;
  private final Link link;
  private final Runnable wake;
  private final Consumer<ClientRoute> onTrimmed;
  private final Int2ObjectLinkedOpenHashMap<ClientRoute> routes =
      new Int2ObjectLinkedOpenHashMap<>();
  private final ArrayDeque<ClientRoute> waiting = new ArrayDeque<>();
  private final ArrayDeque<ClientRoute> starting = new ArrayDeque<>();
  private @Nullable Boxes summary;
  private boolean startIsOwed;
  private int untakenTerms;
  private int nextHandle;
  private int unreportedBytes;
  private long markedAtMillis;
  private boolean closed;

  RouterLink(Env env, Address address, Runnable wake, Consumer<ClientRoute> onTrimmed) {
    this.address = address;
    this.wake = wake;
    this.onTrimmed = onTrimmed;
    loop = env.loop();
    dialledAtMillis = loop.nowMillis();
    heardAtMillis = dialledAtMillis;
    markedAtMillis = dialledAtMillis;
    link = env.network().connect(address, RouteProtocol.SERVICE, this);
  }

  boolean isClosed() {
    return closed;
  }

  boolean hasSpoken() {
    return newestTick >= 0;
  }

  boolean isOpening() {
    return startIsOwed || !waiting.isEmpty();
  }

  boolean keepsUpWith(RouterLink other) {
    return newestTick + KEEPING_UP_TICKS >= other.newestTick;
  }

  /** The open route with this handle, if any. */
  @Nullable ClientRoute route(int handle) {
    return routes.get(handle);
  }

  /** Takes over a route, from the position that it has applied. */
  void attach(ClientRoute route) {
    if (route.link != null) {
      route.link.detach(route);
    }
    route.link = this;
    waiting.add(route);
    wake.run();
  }

  void detach(ClientRoute route) {
    if (route.handle != ClientRoute.NO_HANDLE) {
      routes.remove(route.handle);
      link.send(request(Request.CLOSE).varint(route.handle));
    }
    if (route.equals(starting.peekFirst())) {
      summary = null;
    }
    waiting.remove(route);
    starting.remove(route);
    route.handle = ClientRoute.NO_HANDLE;
    route.link = null;
    wake.run();
  }

  /** Sends as much of the waiting summaries as the router will take just now. */
  void sendSummaries() {
    while (!closed && isOpening() && untakenTerms < SUMMARY_WINDOW_TERMS) {
      if (!startIsOwed) {
        starting.addAll(waiting);
        waiting.clear();
        startIsOwed = true;
      }
      if (!starting.isEmpty()) {
        sendSummaryPart(starting.getFirst());
      }
      if (starting.isEmpty()) {
        link.send(request(Request.START));
        startIsOwed = false;
      }
    }
  }

  private void sendSummaryPart(ClientRoute route) {
    Boxes boxes = summary == null ? open(route) : summary;
    int count = Math.min(boxes.remaining(), SUMMARY_PART_TERMS);
    WireWriter out = request(Request.SUMMARY).varint(route.handle);
    boxes.write(out, count);
    link.send(out);
    untakenTerms += count;
    summary = boxes;
    if (boxes.remaining() == 0) {
      summary = null;
      starting.removeFirst();
    }
  }

  private Boxes open(ClientRoute route) {
    route.handle = nextHandle++;
    route.receivedThrough = route.position;
    routes.put(route.handle, route);
    link.send(
        request(Request.OPEN).varint(route.handle).varint(route.group).varint(route.position));
    Boxes boxes = new Boxes();
    route.engine.summarize(boxes);
    return boxes;
  }

  /** Sends what the engines have to narrow. While the link is congested they keep it. */
  void sendNarrowings(List<ClientRoute> due, NarrowingBudget budget) {
    WireWriter out = request(Request.NARROW);
    int others = due.size();
    for (ClientRoute route : due) {
      if (!link.isWritable()) {
        break;
      }
      Boxes boxes = new Boxes();
      budget.drain(route, --others, boxes);
      if (boxes.remaining() > 0) {
        boxes.write(out.varint(route.handle).varint(route.position), boxes.remaining());
      }
      if (out.size() >= NARROWING_MESSAGE_BYTES) {
        link.send(out);
        out.truncate(1);
      }
    }
    if (out.size() > 1) {
      link.send(out);
    }
  }

  /** Gives a delivery's part of the window back. */
  void applied(Delivery delivery) {
    unreportedBytes += delivery.windowBytes;
    if (unreportedBytes >= REPORT_BYTES) {
      link.send(request(Request.APPLIED).varint(unreportedBytes));
      unreportedBytes = 0;
    }
  }

  private static WireWriter request(Request kind) {
    return new WireWriter().u8(kind.ordinal());
  }

  @Override
  public void onMessage(Link from, WireReader in) {
    switch (in.oneOf(REPLIES)) {
      case DELIVERY -> receive(new Delivery(in));
      case BEAT -> beat(in.varlong(), in.varlong());
      case SUMMARY_TAKEN -> {
        untakenTerms -= in.varint();
        wake.run();
      }
      case TRIMMED -> {
        ClientRoute route = routes.get(in.varint());
        if (route != null) {
          onTrimmed.accept(route);
        }
      }
    }
  }

  private void receive(Delivery delivery) {
    for (Delivery.Retirement retirement : delivery.retirements) {
      ClientRoute route = routes.get(retirement.handle());
      if (route != null && !retirement.step().retires(route.group)) {
        throw new MalformedException("group " + route.group + " is retired by another's step");
      }
    }
    for (int handle : delivery.handles) {
      ClientRoute route = routes.get(handle);
      if (route != null) {
        if (route.receivedThrough != delivery.from) {
          throw new MalformedException(
              "group %d has the feed through %d, and was sent it from %d"
                  .formatted(route.group, route.receivedThrough, delivery.from));
        }
        route.receivedThrough = delivery.end;
      }
    }
    if (delivery.tick == delivery.newestTick) {
      lagMillis = loop.wallMillis() - delivery.wallMillis;
    }
    hear(delivery.newestTick, delivery.end);
    backlog.add(delivery);
    wake.run();
  }

  private void beat(long tick, long position) {
    hear(tick, position);
    routes.values().forEach(route -> route.caughtUp |= route.position >= position);
    if (heardAtMillis - markedAtMillis >= STALL_MILLIS) {
      noteStalls(position);
    }
  }

  /** A route that gets nothing takes no step, so only the beats can show that it is behind. */
  private void noteStalls(long newest) {
    markedAtMillis = heardAtMillis;
    for (ClientRoute route : routes.values()) {
      route.caughtUp &= route.position != route.behindAt;
      route.behindAt = route.position < newest ? route.position : -1;
    }
  }

  private void hear(long tick, long position) {
    heardAtMillis = loop.nowMillis();
    if (!hasSpoken()) {
      firstHeardAtMillis = heardAtMillis;
    }
    newestTick = tick;
    newestPosition = Math.max(newestPosition, position);
  }

  void close() {
    closed = true;
    link.close();
  }

  @Override
  public void onClosed(Link gone) {
    closed = true;
  }
}
