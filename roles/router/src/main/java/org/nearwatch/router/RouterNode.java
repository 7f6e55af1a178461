package org.nearwatch.router;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Node;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Room;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.TimeSheet;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.Tick;
import org.nearwatch.routing.RouteProtocol;
import org.nearwatch.routing.RouteProtocol.Reply;

/**
 * A router. It follows the outline of the feed, holds every group's summary, and routes the ticks
 * that matchers ask it for. It keeps nothing on disk, and starts wherever the feed stands.
 */
public final class RouterNode implements Node {
  /** A new group waits up to this long for its outline, and one stale summary is replaced in it. */
  private static final long REVIEW_MILLIS = 50;

  /** Longer than the gap between two beats, and shorter than a matcher lets a link be mute. */
  private static final long DEAF_MILLIS = 250;

  /** A sweep costs the same for one dropped summary as for many, so they are gathered this long. */
  private static final long SWEEP_MILLIS = 1000;

  /** Longer than a new group's summary takes, so that a router is not unready for each of those. */
  private static final long READY_MILLIS = 1500;

  /**
   * A router that awaits more summaries than this is <em>filling</em>. Each takes it up to 20 ms,
   * so an ask that queued behind them would be late even for its refusal.
   */
  private static final int FEW_SUMMARIES = 8;

  /** Summaries that have stopped coming, as from a frozen matcher, are in nobody's way. */
  private static final long FILLING_PAUSE_MILLIS = 1000;

  private final Env env;
  private final Loop loop;
  private final List<Address> logs;
  private final long maxKeptBytes;
  private final RouterHeap heap;
  private final Map<Link, Session> sessions = new LinkedHashMap<>();
  private final TimeSheet sheet;
  private final long run;
  private Parts parts;
  private long heardAtMillis;
  private long completeAtMillis;
  private long progress;
  private long progressAtMillis;
  private long lagMillis;
  private long sampledTerms;
  private boolean sweeping;

  public RouterNode(Env env, ClusterSpec cluster, NodeSpec self) {
    this(env, cluster, self, RouterHeap.OWN);
  }

  /** With a heap of so many bytes, as far as the room of its table goes. */
  public RouterNode(Env env, ClusterSpec cluster, NodeSpec self, long heapBytes) {
    this(env, cluster, self, new RouterHeap(heapBytes, /* isShared= */ false));
  }

  private RouterNode(Env env, ClusterSpec cluster, NodeSpec self, RouterHeap heap) {
    this.heap = heap;
    this.env = env;
    loop = env.loop();
    sheet = new TimeSheet(loop);
    run = loop.random().nextLong();
    logs = cluster.logAddressesFor(self);
    maxKeptBytes = cluster.settings().get(Setting.ROUTER_RING_BYTES);
    completeAtMillis = loop.nowMillis();
    parts = new Parts();
    env.network().serve(RouteProtocol.SERVICE, this::accept);
    loop.every(REVIEW_MILLIS, this::review);
    loop.every(SWEEP_MILLIS, this::tidy);
  }

  private Session accept(Link link) {
    Session session =
        new Session(
            link, parts.coverage, parts.dispatcher, parts.room, () -> sessions.remove(link));
    sessions.put(link, session);
    session.send(Session.reply(Reply.HELLO).i64(run));
    return session;
  }

  private void review() {
    parts.table.gather(isFilling());
    if (parts.coverage.review(sessions.values())) {
      completeAtMillis = loop.nowMillis();
    }
    // A matcher that has just started may be about to wake them all.
    long sampled = parts.coverage.sources.sampledTerms();
    if ((sampled - sampledTerms) * Room.TERM_ON_ROUTER > heap.mostTableBytes() / 16) {
      sampledTerms = sampled;
      parts.room.shareOut();
    }
    long now = loop.nowMillis();
    for (Session session : sessions.values()) {
      if (Math.max(session.toldAtMillis, session.excusedAtMillis) <= now - DEAF_MILLIS
          && session.isWritable()) {
        session.excusedAtMillis = now;
        session.send(Session.reply(Reply.DEAF));
      }
    }
  }

  private boolean isFilling() {
    Sources sources = parts.coverage.sources;
    if (sources.progress() != progress) {
      progress = sources.progress();
      progressAtMillis = loop.nowMillis();
    }
    return sources.awaited() > FEW_SUMMARIES
        && loop.nowMillis() - progressAtMillis < FILLING_PAUSE_MILLIS;
  }

  private void tidy() {
    parts.coverage.sources.dropIdle();
    parts.room.review();
    sampledTerms = parts.coverage.sources.sampledTerms();
    parts.dispatcher.weighTable();
    if (!parts.dispatcher.isReplaying()) {
      parts.outline.prune();
    }
    if (!sweeping) {
      sweep();
    }
  }

  private void sweep() {
    sweeping = parts.table.sweep();
    if (sweeping) {
      loop.schedule(0, this::sweep);
    }
  }

  /** Names the newest tick to the matchers that have had no delivery lately. */
  private void beat(long newestTick) {
    for (Session session : sessions.values()) {
      if (session.toldAtMillis <= heardAtMillis - RouteProtocol.BEAT_MILLIS
          && !session.isTurnedAway()
          && session.isWritable()) {
        session.toldAtMillis = heardAtMillis;
        session.send(Session.reply(Reply.BEAT).varint(newestTick));
      }
    }
  }

  /** Ready means that it hears the feed, and can route for every copy that it knows of. */
  @Override
  public void report(NodeStatus.Builder status) {
    long now = loop.nowMillis();
    boolean started = parts.outline.position() >= 0;
    long silence = started ? now - heardAtMillis : 0;
    status
        .ready(started && silence < READY_MILLIS && now - completeAtMillis < READY_MILLIS)
        .position(Math.max(0, parts.outline.position()))
        .figure("lag_millis", Math.max(lagMillis, silence))
        .figure("matchers", sessions.size())
        .figure("route_groups", parts.table.groupCount())
        .figure("route_terms", parts.table.terms())
        .figure("route_phrases", parts.table.phrases())
        .figure("route_boxes", parts.table.boxes())
        .figure("terms_screened_total", parts.table.screened());
    parts.coverage.sources.report(status);
    parts.dispatcher.report(status);
    parts.room.report(status);
    sheet.report(status);
  }

  /** All that rests on one history of the feed. */
  private final class Parts implements Outline.Listener {
    final SummaryTable table = new SummaryTable(RouterHeap.OWN.mostPicks(), sheet::lap);
    final Outline outline = new Outline(env, logs, table, this);
    final Coverage coverage = new Coverage(table, outline);
    final Dispatcher dispatcher =
        new Dispatcher(env, logs, table, outline, coverage, sheet, maxKeptBytes);
    final TableRoom room = new TableRoom(heap, table, coverage.sources, sessions.values());

    @Override
    public void onNewest(Tick tick) {
      heardAtMillis = loop.nowMillis();
      lagMillis = loop.wallMillis() - tick.wallMillis();
      coverage.locateWaiting();
      dispatcher.onNewest();
      // Without beats, a router is asked only by matchers that it already serves or no other does.
      if (!isFilling()) {
        beat(outline.newestTick());
      }
    }

    @Override
    public void onTrimmed(long position) {
      coverage.trimmed(position);
    }

    @Override
    public void onHole(long position) {
      coverage.holeAfter(position);
    }

    /** The matchers dial again, and each copy then learns its own fate. */
    @Override
    public void onLost() {
      List.copyOf(sessions.values()).forEach(Session::hangUp);
      outline.close();
      dispatcher.close();
      parts = new Parts();
    }
  }
}
