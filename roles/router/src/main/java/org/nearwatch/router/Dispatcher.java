package org.nearwatch.router;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.TimeSheet;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.TickFetcher;
import org.nearwatch.router.Session.Ask;
import org.nearwatch.routing.RouteProtocol;
import org.nearwatch.routing.RouteProtocol.Reply;

/**
 * Answers asks. It fetches each tick that is asked for, routes it once for all who wait, and keeps
 * the newest results, so a matcher that asks late costs only a message.
 *
 * <p>The <em>front</em> goes first: the ticks near the highest that it has routed, and beyond. That
 * is the newest tick when all is well, and wherever most matchers stand when they are overloaded.
 * Each of those is routed for every group that is near, and kept. Any other ask is a
 * <em>replay</em>, which is done in the time that is left. It is routed only for the <em>pack</em>
 * of copies that are about to need it, and kept for those that have yet to ask. The oldest goes
 * first, so whenever routers are the limit, all matchers close up into one pack.
 */
final class Dispatcher implements TickFetcher.Listener {
  /** Of the front, and of replays. That hides the way to the log, and holds a few megabytes. */
  private static final int TICKS_IN_HAND = 4;

  /**
   * Routing for one matcher costs a seventh to a third of routing for all, so it pays this often.
   */
  private static final int NARROW_ROUTINGS = 2;

  /** Asks are few if they name less than one in so many of the table's groups. */
  private static final int GROUPS_TO_AN_ASKED_ONE = 8;

  /** Replays may take one part in so many of the room for kept ticks. */
  private static final int REPLAYS_PART = 8;

  private final Loop loop;
  private final SummaryTable table;
  private final Outline outline;
  private final Coverage coverage;
  private final TimeSheet sheet;
  private final TickFetcher fetcher;
  private final long maxKeptBytes;
  private final TickMessageWriter writer = new TickMessageWriter();
  private final Backlog backlog = new Backlog(RouterHeap.OWN.unsentBytes());
  private final NavigableMap<Long, List<Ask>> waiting = new TreeMap<>();
  private final LongSet fetching = new LongOpenHashSet();
  private final NavigableMap<Long, Tick> fetched = new TreeMap<>();
  private final KeptTicks kept;

  /** Apart from the front's, which a pass would push out just before it comes to them. */
  private final KeptTicks keptReplays;

  /** The waiting ticks that the rings were found not to serve. Each look copies a whole tick. */
  private final LongSet unkept = new LongOpenHashSet();

  /** For ticks of the front, how often each has been routed for just a few asks. */
  private final NavigableMap<Long, Integer> narrowRoutings = new TreeMap<>();

  /** The newest ticks that it has left to a stand-in. */
  private final NavigableSet<Long> passed = new TreeSet<>();

  private long tableBytes;
  private long ticksWhole;
  private long highestRouted;
  private boolean awake;
  private long ticksRouted;
  private long ticksReplayed;
  private long postsRouted;
  private long deliveries;
  private long bytesSent;

  Dispatcher(
      Env env,
      List<Address> logs,
      SummaryTable table,
      Outline outline,
      Coverage coverage,
      TimeSheet sheet,
      long maxKeptBytes) {
    this.sheet = sheet;
    this.table = table;
    this.outline = outline;
    this.coverage = coverage;
    this.maxKeptBytes = maxKeptBytes;
    kept = new KeptTicks(roomToKeep(), RouterHeap.OWN.chunkBytes());
    keptReplays = new KeptTicks(roomToKeep() / REPLAYS_PART, RouterHeap.OWN.chunkBytes());
    loop = env.loop();
    fetcher = new TickFetcher(env, logs, this);
  }

  void add(Ask ask) {
    waiting.computeIfAbsent(ask.tick(), _ -> new ArrayList<>()).add(ask);
    unkept.remove(ask.tick());
    if (ask.tick() <= outline.newestTick()) {
      wake();
    }
  }

  void remove(Ask ask) {
    List<Ask> asks = waiting.get(ask.tick());
    if (asks != null && asks.remove(ask) && asks.isEmpty()) {
      waiting.remove(ask.tick());
    }
  }

  /**
   * Sends everyone after a matcher that has lost patience over a tick. Its stand-in will route it,
   * and were the others to wait on here it would be routed twice, just when time is short.
   */
  void pass(long tick) {
    if (tick <= outline.newestTick() && tick >= frontStart() && !kept.has(tick)) {
      refuseAll(tick, Reply.DECLINED);
      passed.add(tick);
      passed.headSet(tick - RouteProtocol.LIVE_TICKS).clear();
    }
  }

  /** Whether the ask should follow the others to a stand-in. It is taken if it comes back. */
  boolean hasPassed(Ask ask) {
    return !ask.standsIn() && passed.contains(ask.tick()) && !kept.has(ask.tick());
  }

  /** Notes that the outline has a new tick. */
  void onNewest() {
    if (!waiting.isEmpty() && waiting.firstKey() <= outline.newestTick()) {
      wake();
    }
  }

  long ticksPast(long tick) {
    return Math.max(0, outline.newestTick() - tick);
  }

  boolean isLive(long tick) {
    return outline.newestTick() >= 0 && tick >= outline.newestTick() - RouteProtocol.LIVE_TICKS;
  }

  /** Whether any copy waits for a tick that is not live. */
  boolean isReplaying() {
    return !waiting.isEmpty() && !isLive(waiting.firstKey());
  }

  /** Forgets all that it has of the feed. No ask may be waiting. */
  void close() {
    fetcher.close();
    fetched.clear();
  }

  /** Notes that a session's link has room again, or has closed. */
  void cleared(Session session) {
    backlog.cleared(session);
    wake();
  }

  private void wake() {
    if (!awake) {
      awake = true;
      loop.schedule(0, this::work);
    }
  }

  private long frontStart() {
    return highestRouted - RouteProtocol.LIVE_TICKS;
  }

  /** Routes one tick at most, so that the links are served in between. */
  private void work() {
    awake = false;
    fetched.keySet().removeIf(tick -> !waiting.containsKey(tick));
    unkept.retainAll(waiting.keySet());
    prepare(frontStart(), outline.newestTick() + 1);
    long awaited = oldestAwaited();
    prepare(awaited, frontStart());
    prepare(Long.MIN_VALUE, awaited);
    Map.Entry<Long, Tick> next = fetched.ceilingEntry(frontStart());
    next = next == null ? fetched.ceilingEntry(awaited) : next;
    next = next == null ? fetched.firstEntry() : next;
    if (next != null) {
      Tick tick = next.getValue();
      fetched.remove(tick.number());
      unkept.remove(tick.number());
      route(tick);
      if (!waiting.isEmpty() && waiting.firstKey() <= outline.newestTick()) {
        wake();
      }
    }
  }

  /**
   * Where the ticks before the front begin that somebody waits for: those of served copies, or else
   * of sources. Older ones come last. An ask has mostly one kind of copies, so one group tells.
   */
  private long oldestAwaited() {
    long oldestOfSource = frontStart();
    for (List<Ask> asks : waiting.headMap(frontStart()).values()) {
      for (Ask ask : asks) {
        if (ask.groups().length == 0) {
          continue;
        }
        if (ask.session().serves(ask.groups()[0]) && backlog.hasRoomFor(ask.session())) {
          return ask.tick();
        }
        if (ask.tick() < oldestOfSource
            && coverage.sources.isSource(ask.session(), ask.groups()[0])) {
          oldestOfSource = ask.tick();
        }
      }
    }
    return oldestOfSource;
  }

  /** Answers from the kept ticks of a range, and fetches the first few of the others. */
  private void prepare(long from, long to) {
    int inHand = 0;
    for (Long tick = waiting.ceilingKey(from);
        tick != null && tick < to;
        tick = waiting.higherKey(tick)) {
      long number = tick;
      boolean needed = isWanted(number) && needsRouting(number);
      if (needed && inHand++ < TICKS_IN_HAND && !fetched.containsKey(number)) {
        fetch(number);
      }
    }
  }

  private boolean needsRouting(long tick) {
    return unkept.contains(tick)
        || (outlasts(keptReplays, tick) && outlasts(kept, tick) && unkept.add(tick));
  }

  /** Answers the asks that a ring serves, and returns whether the tick is still needed. */
  private boolean outlasts(KeptTicks ring, long tick) {
    return !ring.has(tick) || answer(ring.get(tick), /* fresh= */ false);
  }

  private boolean isWanted(long tick) {
    return waiting.getOrDefault(tick, List.of()).stream()
        .anyMatch(ask -> backlog.hasRoomFor(ask.session()));
  }

  private void fetch(long tick) {
    Outline.Stop stop = outline.endOf(tick);
    if (stop == null) {
      refuseAll(tick, Reply.DECLINED);
    } else if (fetching.add(tick)) {
      fetcher.fetch(tick, stop.position(), stop.checksum(), outline.source());
    }
  }

  @Override
  public void onTick(Tick tick) {
    fetching.remove(tick.number());
    fetched.put(tick.number(), tick);
    wake();
  }

  @Override
  public void onTrimmed(long tick) {
    fetching.remove(tick);
    refuseAll(tick, Reply.GONE);
    wake();
  }

  private void refuseAll(long tick, Reply reply) {
    for (Ask ask : waiting.getOrDefault(tick, List.of())) {
      ask.session().answer(ask, Session.reply(reply).varint(ask.id()));
    }
    waiting.remove(tick);
  }

  private void route(Tick tick) {
    List<Ask> asks = waiting.getOrDefault(tick.number(), List.of());
    if (asks.isEmpty()) {
      return;
    }
    long number = tick.number();
    ticksRouted++;
    boolean isFront =
        number >= frontStart()
            && !kept.has(number)
            && asks.stream().anyMatch(ask -> ask.session().hasKeptUp);
    if (!isFront || isAskedByFew(number, asks)) {
      replay(tick, asks);
      return;
    }
    IntArrayList wanted = new IntArrayList();
    // A group that has asked for this tick is near it.
    coverage.sources.addGroupsNear(tick, wanted);
    sheet.beginBatch();
    RoutedTick routed = table.route(tick, wanted);
    highestRouted = Math.max(highestRouted, number);
    postsRouted += routed.posts;
    var _ = answer(routed, /* fresh= */ true);
    kept.add(routed);
    sheet.endBatch();
  }

  private void replay(Tick tick, List<Ask> asks) {
    ticksReplayed++;
    IntSet wanted = new IntLinkedOpenHashSet();
    Set<Session> askers = new HashSet<>();
    for (Ask ask : asks) {
      wanted.addAll(IntArrayList.wrap(ask.groups()));
      askers.add(ask.session());
    }
    List<Holder> pack = coverage.sources.packBefore(tick.number());
    pack.forEach(holder -> wanted.add(holder.group));
    sheet.beginBatch();
    RoutedTick routed = table.routeOnly(tick, wanted);
    var _ = answer(routed, /* fresh= */ true);
    sheet.endBatch();
    if (!pack.stream().allMatch(holder -> askers.contains(holder.session))) {
      keptReplays.add(routed);
    }
  }

  /** Among hundreds of matchers, one or two often turn to a stand-in while the others do not. */
  private boolean isAskedByFew(long tick, List<Ask> asks) {
    narrowRoutings.headMap(Math.max(tick - RouteProtocol.LIVE_TICKS, frontStart())).clear();
    long named = asks.stream().mapToLong(ask -> ask.groups().length).sum();
    return asks.stream().allMatch(Ask::standsIn)
        && named * GROUPS_TO_AN_ASKED_ONE < table.groupCount()
        && narrowRoutings.merge(tick, 1, Integer::sum) <= NARROW_ROUTINGS;
  }

  /**
   * Answers the asks that a routed tick serves, and returns whether another needs it routed again.
   *
   * @param fresh it was routed for these very asks, so one that it does not serve is declined
   */
  private boolean answer(RoutedTick routed, boolean fresh) {
    boolean needed = false;
    ticksWhole += fresh && routed.whole != null ? 1 : 0;
    for (Ask ask : List.copyOf(waiting.getOrDefault(routed.tick.number(), List.of()))) {
      Session session = ask.session();
      if (!backlog.hasRoomFor(session)) {
        continue;
      }
      if (Arrays.stream(ask.groups())
          .allMatch(group -> routed.serves(group) || !session.holds(group))) {
        WireWriter message = writer.write(routed, ask.id(), outline.newestTick(), ask.groups());
        deliveries += writer.posts();
        bytesSent += message.size();
        session.toldAtMillis = loop.nowMillis();
        remove(ask);
        session.answer(ask, message);
        backlog.sent(session, message.size());
      } else if (fresh || !coverage.covers(ask, routed.tick.endPosition())) {
        remove(ask);
        session.answer(ask, Session.reply(Reply.DECLINED).varint(ask.id()));
      } else {
        needed = true;
      }
    }
    return needed;
  }

  /** Weighs the table, which goes through every group, and makes room for it. */
  void weighTable() {
    tableBytes = table.bytes();
    keptReplays.limitTo(roomToKeep() / REPLAYS_PART);
    kept.limitTo(roomToKeep() - keptReplays.bytes());
  }

  private long roomToKeep() {
    return Math.min(maxKeptBytes, RouterHeap.OWN.keptTickBytes(tableBytes));
  }

  void report(NodeStatus.Builder status) {
    weighTable();
    status
        .figure("ticks_whole_total", ticksWhole)
        .figure("ticks_routed_total", ticksRouted)
        .figure("ticks_replayed_total", ticksReplayed)
        .figure("posts_routed_total", postsRouted)
        .figure("deliveries_total", deliveries)
        .figure("route_bytes_total", bytesSent)
        .figure("ticks_waiting", waiting.headMap(outline.newestTick(), true).size())
        .figure("ring_bytes", kept.bytes() + keptReplays.bytes());
  }
}
