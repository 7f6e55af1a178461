package org.nearwatch.router;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.TermSample;
import org.nearwatch.routing.Boxes;
import org.nearwatch.routing.RouteProtocol;
import org.nearwatch.routing.RouteProtocol.Reply;
import org.nearwatch.routing.RouteProtocol.Request;

/** The router's end of the link to one matcher: it reads the requests, and keeps what is open. */
final class Session implements LinkHandler {
  private static final Request[] REQUESTS = Request.values();

  /** One tick that the matcher waits for, for some of its groups. */
  record Ask(Session session, long id, long tick, boolean standsIn, int[] groups) {}

  /** When it was last sent anything that names the newest tick. */
  long toldAtMillis = Long.MIN_VALUE;

  /** When it was last told that this router has nothing to tell. */
  long excusedAtMillis = Long.MIN_VALUE;

  /** The highest tick that any of its copies is known to have applied. */
  long tick;

  /** Whether the matcher's heap is too small for its sleepers to wake. */
  boolean isOverfull;

  /** Whether it has asked for live ticks, since it last opened a copy that was far behind. */
  boolean hasKeptUp;

  private final Link link;
  private final Coverage coverage;
  private final Dispatcher dispatcher;
  private final Int2ObjectLinkedOpenHashMap<Holder> holders = new Int2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectLinkedOpenHashMap<Ask> asks = new Long2ObjectLinkedOpenHashMap<>();
  private final TableRoom room;
  private final Runnable closed;
  private final Boxes boxes = new Boxes();

  /** One reply for all the asks of a message that cannot be served. */
  private final WireWriter declined = new WireWriter();

  private boolean isStandby;
  private boolean isTurnedAway;
  private long wakeBytes = RouteProtocol.ANY_WAKES;

  Session(Link link, Coverage coverage, Dispatcher dispatcher, TableRoom room, Runnable closed) {
    this.room = room;
    this.link = link;
    this.coverage = coverage;
    this.dispatcher = dispatcher;
    this.closed = closed;
  }

  static WireWriter reply(Reply kind) {
    return new WireWriter().u8(kind.ordinal());
  }

  @Override
  public void onMessage(Link from, WireReader in) {
    declined.clear().u8(Reply.DECLINED.ordinal());
    boolean hasGrown = false;
    while (in.hasMore()) {
      switch (in.oneOf(REQUESTS)) {
        case OPEN -> open(in.varint(), in.varlong(), in.i32());
        case CLOSE -> close(holders.remove(in.varint()));
        case ASK -> takeAsks(in);
        case CANCEL -> pass(asks.remove(in.varlong()));
        case SUMMARY_BOXES -> {
          SummaryTable.Draft draft = coverage.sources.draft(this, in.varlong());
          boxes.read(in, link.version());
          if (draft != null) {
            draft.add(boxes);
            hasGrown = true;
          }
        }
        case SUMMARY_PHRASE -> {
          SummaryTable.Draft draft = coverage.sources.draft(this, in.varlong());
          byte[] phrase = in.bytes();
          if (draft != null) {
            draft.addPhrase(phrase);
            hasGrown = true;
          }
        }
        case SUMMARY_END -> {
          coverage.sources.complete(this, in.varlong(), position(in), position(in));
          hasGrown = true;
        }
        case SOUND -> send(reply(Reply.ECHO).varint(dispatcher.ticksPast(position(in))));
        case SLEEPERS -> coverage.sources.noteSleepers(this, in.varlong(), TermSample.read(in));
        case STANDING -> {
          isStandby = in.bool();
          isTurnedAway &= isStandby;
          boolean wasOverfull = isOverfull;
          isOverfull = in.bool();
          if (isOverfull && !wasOverfull) {
            room.shareOut();
          }
        }
        case NARROW ->
            coverage.sources.narrow(
                this,
                in.varlong(),
                position(in),
                position(in),
                in.varint(),
                boxes.read(in, link.version()));
      }
    }
    if (declined.size() > 1) {
      send(declined);
    }
    if (hasGrown) {
      room.makeRoom();
    }
  }

  /** Whether the matcher is of another set of routers, and is served here all the same. */
  boolean isServedAsStandby() {
    return isStandby && !isTurnedAway;
  }

  /** It hears no more of the feed from this router, and so turns to another set. */
  void turnAway() {
    isTurnedAway = true;
  }

  boolean isTurnedAway() {
    return isTurnedAway;
  }

  void allowWakes(long bytes) {
    if (link.version() >= RouteProtocol.ROOMS
        && Math.min(bytes, wakeBytes) != RouteProtocol.ANY_WAKES
        && isWritable()) {
      wakeBytes = bytes;
      send(reply(Reply.WAKES).varint(bytes));
    }
  }

  private static long position(WireReader in) {
    long position = in.varlong();
    if (position < 0 || position >= 1L << 53) {
      throw new MalformedException(position + " is no position");
    }
    return position;
  }

  private void open(int group, long position, int rank) {
    if (holders.containsKey(group) || position < 0 || holders.size() >= BoxTable.MAX_SLOTS) {
      throw new MalformedException("group " + group + " cannot be opened at " + position);
    }
    holders.put(group, new Holder(this, group, position, rank));
    coverage.open(holders.get(group));
  }

  private void close(@Nullable Holder holder) {
    if (holder != null) {
      coverage.close(holder);
    }
  }

  private void takeAsks(WireReader in) {
    long position = position(in);
    long applied = position(in);
    tick = Math.max(tick, applied);
    hasKeptUp |= dispatcher.isLive(applied);
    int[] groups = new int[in.count(1)];
    for (int i = 0; i < groups.length; i++) {
      groups[i] = in.varint();
    }
    for (int left = in.count(2); left > 0; left--) {
      Ask ask = new Ask(this, in.varlong(), position(in), in.bool(), groups);
      // A matcher that took an old refusal for this one's may ask again.
      cancel(asks.remove(ask.id()));
      if (asks.size() > RouteProtocol.WINDOW_TICKS * (1L + holders.size())) {
        declined.varint(ask.id());
        continue;
      }
      if (!isTurnedAway && !dispatcher.hasPassed(ask) && coverage.canServe(ask, position)) {
        asks.put(ask.id(), ask);
        dispatcher.add(ask);
      } else {
        declined.varint(ask.id());
      }
    }
    for (int group : groups) {
      Holder holder = holders.get(group);
      if (holder != null) {
        holder.tick = Math.max(holder.tick, applied);
        holder.isServed |= coverage.sources.keepsUp(applied);
      }
    }
  }

  /** A matcher takes back an ask for copies that are still open only if this router is late. */
  private void pass(@Nullable Ask ask) {
    cancel(ask);
    if (ask != null && Arrays.stream(ask.groups()).anyMatch(this::holds)) {
      declined.varint(ask.id());
      dispatcher.pass(ask.tick());
    }
  }

  private void cancel(@Nullable Ask ask) {
    if (ask != null) {
      dispatcher.remove(ask);
    }
  }

  /** An ask may name groups that have been closed since. They need nothing. */
  boolean holds(int group) {
    return holders.containsKey(group);
  }

  boolean serves(int group) {
    Holder holder = holders.get(group);
    return holder != null && holder.isServed;
  }

  IntSet groups() {
    return holders.keySet();
  }

  boolean isWritable() {
    return link.isWritable();
  }

  void send(WireWriter message) {
    link.send(message);
  }

  /** Ends an ask that the dispatcher has let go of. */
  void answer(Ask ask, WireWriter message) {
    asks.remove(ask.id());
    link.send(message);
  }

  @Override
  public void onWritable(Link drained) {
    dispatcher.cleared(this);
  }

  void hangUp() {
    link.close();
    onClosed(link);
  }

  @Override
  public void onClosed(Link gone) {
    List.copyOf(asks.values()).forEach(this::cancel);
    holders.values().forEach(this::close);
    asks.clear();
    holders.clear();
    dispatcher.cleared(this);
    closed.run();
  }
}
