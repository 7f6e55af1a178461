package org.nearwatch.routing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Probe;
import org.nearwatch.core.io.Redial;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.routing.RouteProtocol.Reply;
import org.nearwatch.routing.RouteProtocol.Request;

/**
 * The matcher's end of the link to one router. Requests gather in it until it is flushed, so that a
 * router gets one message for each tick that it routes, however many routers there are.
 */
final class RouterLink implements LinkHandler {
  /** A router has missed two beats by then. */
  private static final long SILENCE_MILLIS = 400;

  /** A summary goes in messages of about this size, so that a router serves other links between. */
  private static final int MESSAGE_BYTES = 64 << 10;

  /** Ten large summaries, by which routers that fill together may drift apart. */
  private static final int OVERRUN_BYTES = 4 << 20;

  private static final Reply[] REPLIES = Reply.values();

  /** Hears the replies. */
  interface Listener {
    /** The router knows nothing of this matcher yet. */
    void onOpen(RouterLink link);

    /** The router has forgotten all that it was told. */
    void onClosed(RouterLink link);

    void onDelivery(TickMessage tickMessage);

    void onDeclined(RouterLink link, long ask);

    void onGone(long ask);

    void onLocated(int group, long position, long tick, int checksum);

    void onTrimmed(int group, long position);

    /** The copy is to narrow for the router, after a whole summary if {@code whole}. */
    void onChosen(RouterLink link, boolean whole, int group, long source, long leastStamp);

    void onRelieved(RouterLink link, int group);

    void onEcho(long ticks);
  }

  final Address address;

  /** The newest tick that the router has named on this link; -1 if none. */
  long newestTick = -1;

  /** Counted by the pool's timer, so that the matcher's own stall blames nobody. */
  long silentMillis;

  /** The same for a message of any kind. */
  private long muteMillis;

  /** For how long requests have been waiting to be flushed, counted in the same way. */
  long unflushedMillis;

  /** The longest that its live asks have lately waited, and its others; see {@link Pool}. */
  final double[] usualWaitMillis = new double[2];

  /** See {@link WakeCredit}. */
  long wakeBytes = RouteProtocol.ANY_WAKES;

  private boolean isStandby;
  private boolean isOverfull;
  private final Listener listener;
  private final Redial link;
  private final Probe probe;
  private final List<Ask> unsent = new ArrayList<>();
  private WireWriter out = new WireWriter();

  /** A summary for which the link has had no room yet, and the messages behind it. */
  private final ArrayDeque<Iterator<WireWriter>> backlog = new ArrayDeque<>();

  /** What has been sent since the link was last found writable. */
  private long overrunBytes;

  RouterLink(Env env, Address address, Listener listener) {
    this.address = address;
    this.listener = listener;
    link = new Redial(env, () -> address, RouteProtocol.SERVICE, this);
    probe =
        new Probe(
            env.network(),
            address,
            RouteProtocol.SERVICE,
            in -> in.oneOf(Reply.values()) == Reply.HELLO ? in.i64() : null);
  }

  boolean isOpen() {
    return link.isOpen();
  }

  boolean isWritable() {
    return backlog.isEmpty() && link.isWritable();
  }

  /** Whether it can take a summary that is being made for another router anyway. */
  boolean canShare() {
    return backlog.isEmpty() && hasRoom();
  }

  private boolean hasRoom() {
    return link.isWritable() || (isOpen() && overrunBytes < OVERRUN_BYTES);
  }

  /** Whether the router has lately shown that it hears the feed, allowing for so long a delay. */
  boolean isHeard(double graceMillis) {
    return isOpen() && newestTick >= 0 && (double) silentMillis < SILENCE_MILLIS + graceMillis;
  }

  boolean showsLife() {
    return isOpen() && muteMillis < SILENCE_MILLIS;
  }

  /** Whether it has missed a beat, and is not yet long gone. */
  boolean isFallingSilent() {
    return isOpen() && silentMillis > SILENCE_MILLIS * 3 / 4 && silentMillis < 4 * SILENCE_MILLIS;
  }

  /** Asks how far the router is past a tick, unless its release is too old to say. */
  void sound(long tick) {
    if (isOpen() && link.version() >= RouteProtocol.SOUNDS) {
      request(Request.SOUND).varint(tick);
    }
  }

  boolean knowsRoom() {
    return isOpen() && link.version() >= RouteProtocol.ROOMS;
  }

  void setStandby(boolean standby) {
    if (standby != isStandby) {
      isStandby = standby;
      tellStanding();
    }
  }

  void setOverfull(boolean overfull) {
    if (overfull != isOverfull) {
      isOverfull = overfull;
      tellStanding();
    }
  }

  private void tellStanding() {
    if (knowsRoom()) {
      request(Request.STANDING).bool(isStandby).bool(isOverfull);
    }
  }

  /** Lets time pass, and dials again if the link has outlived its router's process. */
  void age(long millis, double graceMillis) {
    // It may have been heard a moment ago.
    silentMillis += silentMillis == 0 ? Pool.REVIEW_MILLIS : millis;
    muteMillis += millis;
    if (isOpen() && probe.findsDead(millis, graceMillis)) {
      link.redial();
      forget();
    }
  }

  /** Begins a request, which the caller must complete before the next call. */
  WireWriter request(Request kind) {
    if (out.size() >= MESSAGE_BYTES) {
      send();
    }
    return out.u8(kind.ordinal());
  }

  void ask(Ask ask) {
    unsent.add(ask);
  }

  /** Returns whether the router had never heard of it. */
  boolean cancel(Ask ask) {
    boolean unheard = unsent.remove(ask);
    if (!unheard) {
      request(Request.CANCEL).varint(ask.id);
    }
    return unheard;
  }

  /** Whether an ask for this tick or an earlier one has yet to be sent. */
  boolean holdsAskThrough(long tick) {
    for (int i = 0; i < unsent.size(); i++) {
      if (unsent.get(i).tick <= tick) {
        return true;
      }
    }
    return false;
  }

  boolean hasMoreThanAsks() {
    return out.size() > 0;
  }

  boolean hasUnflushed() {
    return out.size() > 0 || !unsent.isEmpty();
  }

  void flush() {
    for (int first = 0, end; first < unsent.size(); first = end) {
      Ask ask = unsent.get(first);
      end = first + 1;
      while (end < unsent.size() && unsent.get(end).routes.equals(ask.routes)) {
        end++;
      }
      ClientRoute rear = ask.rear();
      request(Request.ASK).varint(rear.position).varint(rear.tick);
      out.list(ask.routes, (route, to) -> to.varint(route.group));
      out.list(
          unsent.subList(first, end),
          (each, to) -> to.varint(each.id).varint(each.tick).bool(each.standsIn));
    }
    unsent.clear();
    unflushedMillis = 0;
    send();
  }

  /**
   * Sends the requests of a summary, in their turn. Each is written only once the link has room,
   * since a large group has more than a link may hold.
   *
   * @param request writes the one of an index
   */
  void stream(int count, ObjIntConsumer<WireWriter> request) {
    if (count == 0) {
      return;
    }
    send();
    backlog.add(
        new Iterator<>() {
          private int next;

          @Override
          public boolean hasNext() {
            return next < count;
          }

          @Override
          public WireWriter next() {
            WireWriter message = new WireWriter();
            while (hasNext() && message.size() < MESSAGE_BYTES) {
              request.accept(message, next++);
            }
            return message;
          }
        });
    drain();
  }

  private void drain() {
    while (!backlog.isEmpty()) {
      if (!backlog.getFirst().hasNext()) {
        backlog.removeFirst();
      } else if (hasRoom()) {
        transmit(backlog.getFirst().next());
      } else {
        return;
      }
    }
  }

  private void send() {
    if (out.size() == 0) {
      return;
    }
    if (backlog.isEmpty()) {
      transmit(out);
      out = out.size() > 2 * MESSAGE_BYTES ? new WireWriter() : out.clear();
    } else {
      backlog.add(List.of(out).iterator());
      out = new WireWriter();
    }
  }

  private void transmit(WireWriter message) {
    overrunBytes = link.isWritable() ? 0 : overrunBytes + message.size();
    link.send(message);
  }

  @Override
  public void onWritable(Link drained) {
    drain();
  }

  @Override
  public void onOpen(Link opened) {
    out.clear();
    muteMillis = 0;
    if (isStandby || isOverfull) {
      tellStanding();
    }
    listener.onOpen(this);
  }

  @Override
  public void onMessage(Link from, WireReader in) {
    probe.reset();
    muteMillis = 0;
    switch (in.oneOf(REPLIES)) {
      case DELIVERY -> {
        TickMessage tickMessage = new TickMessage(in);
        hear(tickMessage.newestTick);
        listener.onDelivery(tickMessage);
      }
      case BEAT -> hear(in.varlong());
      case HELLO -> probe.greeted(in.i64());
      case DEAF -> {}
      case DECLINED -> {
        while (in.hasMore()) {
          listener.onDeclined(this, in.varlong());
        }
      }
      case GONE -> listener.onGone(in.varlong());
      case LOCATED -> listener.onLocated(in.varint(), in.varlong(), in.varlong(), in.i32());
      case TRIMMED -> listener.onTrimmed(in.varint(), in.varlong());
      case SUMMARIZE -> listener.onChosen(this, true, in.varint(), in.varlong(), in.varlong());
      case TAKE_OVER -> listener.onChosen(this, false, in.varint(), in.varlong(), in.varlong());
      case RELIEVED -> listener.onRelieved(this, in.varint());
      case ECHO -> listener.onEcho(in.varlong());
      case WAKES -> wakeBytes = in.varlong();
    }
  }

  private void hear(long tick) {
    silentMillis = 0;
    newestTick = tick;
  }

  @Override
  public void onClosed(Link gone) {
    forget();
  }

  void close() {
    link.close();
    forget();
  }

  private void forget() {
    newestTick = -1;
    wakeBytes = RouteProtocol.ANY_WAKES;
    probe.reset();
    unsent.clear();
    backlog.clear();
    listener.onClosed(this);
  }
}
