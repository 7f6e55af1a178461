package org.nearwatch.routing;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.engine.Engine;
import org.nearwatch.routing.RouteProtocol.Request;

/**
 * Feeds a matcher's copies. It asks the routers for ticks, keeps their summaries narrow, and hands
 * the listener the feed a step at a time. Confined to its loop.
 *
 * <p>What runs for each tick has no streams. A matcher with little to do finds their code in no
 * cache. See journal/matcher-among-sleepers.md.
 */
public final class RouteClient {
  /**
   * Hears the feed, on the loop and never from inside a call to the client. It may open and close
   * routes.
   */
  public interface Listener {
    /**
     * Must apply each copy's picks from each batch to its engine before it returns, unless it
     * closes that route.
     */
    void onStep(RouteStep step);

    /**
     * A step of the plan at {@code position} has ended the group, and its route is closed. This
     * follows the step that ends there, in the same turn of the loop.
     */
    void onRetired(int group, long position, Step step);

    /** The log has no feed that goes on from the copy's position, and its route is closed. */
    void onTrimmed(int group);

    /**
     * Hears the checksum that a router has for the position at which a route was opened. If the
     * copy knows another, it returns false, and the route is refused.
     */
    default boolean onLocated(int group, int checksum) {
      return true;
    }

    /** Whether readers are served from the group's copy, or will be as soon as it is exact. */
    default boolean isLive(int group) {
      return false;
    }

    /** Whether more routes are about to be opened. */
    default boolean isLoading() {
      return false;
    }

    /** No step is taken while this is true. The routes stay open, and their windows fill. */
    default boolean isHeld() {
      return false;
    }
  }

  /** However busy a matcher is, routes that are behind take this many ticks to the others' one. */
  private static final int CATCH_UP_PACE = 3;

  /** Some milliseconds of work, beside which the fixed cost of a step is small. */
  private static final int LEAST_STEP_PICKS = 10_000;

  /** A route counts as caught up from the first of these lags, and no longer from the second. */
  private static final int CAUGHT_UP_TICKS = 8;

  /** Far above the first, so that a brief lag takes no copy out of service. */
  private static final int FALLEN_BEHIND_TICKS = 200;

  /** Nor does it once it has taken no step for this long, though the feed is past it. */
  private static final long STALL_MILLIS = 1000;

  private final Loop loop;
  private final FormatLevel level;
  private final Listener listener;
  private final Pool pool;
  private final RouterChoice choice;
  private final Window window;
  private final Publisher publisher;
  private final SortedMap<Integer, ClientRoute> routes = new TreeMap<>();
  private final RouteStep step = new RouteStep();
  private final StepSize stepSize = new StepSize();

  /** Makes this matcher's ranks unlike the others', so that each narrows half its groups. */
  private final long salt;

  /** How many ticks are owed to the routes that stood no further than the front's last start. */
  private int owedTicks;

  private long owedThroughTick;

  private boolean awake;
  private long recordsReceived;
  private long lagMillis;
  private long steppedAtMillis;

  /** Whether a review has come between the last two of the timer. */
  private boolean hasReviewedBetween;

  /** {@code self} is the matcher's name. */
  public RouteClient(Env env, ClusterSpec cluster, String self, Listener listener) {
    this.listener = listener;
    loop = env.loop();
    level = env.level();
    salt = loop.random().nextLong();
    Replies replies = new Replies();
    pool = new Pool(router -> new RouterLink(env, router, replies));
    publisher = new Publisher(loop);
    window = new Window(pool, publisher, listener::isLoading, listener::isLive);
    choice = new RouterChoice(pool, cluster, self);
    publisher.shareRoutersAmong(choice.sets());
    loop.every(2 * Pool.REVIEW_MILLIS, this::reviewOnTime);
  }

  /** Learns the routers, and who else has its groups. */
  public void follow(Plan plan) {
    stepSize.keepBrief(plan.hasStore());
    choice.follow(plan);
    publisher.shareRoutersAmong(choice.sets());
  }

  /**
   * Opens a route for an engine that has applied the feed through {@code position}, the end of a
   * tick. Until the route is closed, only the listener's steps may change the engine.
   *
   * @param exactAt the last {@link RouteStep#exactAt} that the engine had, or 0
   */
  public void open(int group, long position, long exactAt, Engine engine) {
    ClientRoute route = new ClientRoute(group, position, exactAt, engine);
    if (routes.putIfAbsent(group, route) != null) {
      throw new IllegalStateException("group " + group + " already has a route");
    }
    for (RouterLink link : pool.links()) {
      announce(route, link);
      link.flush();
    }
  }

  private void announce(ClientRoute route, RouterLink link) {
    int rank = (int) Terms.mix(salt + route.group);
    link.request(Request.OPEN).varint(route.group).varint(route.position).i32(rank);
  }

  /** Closes the group's route, if it has one. */
  public void close(int group) {
    ClientRoute route = routes.remove(group);
    if (route != null) {
      route.open = false;
      route.awaited.clear();
      for (RouterLink link : pool.links()) {
        publisher.relieve(link, route);
        link.request(Request.CLOSE).varint(group);
      }
      wake();
    }
  }

  /**
   * Whether the group's route is open, exact, and at or near the newest tick. None is while a
   * matcher loads its checkpoints. Were the newest served at once, routers would do every new tick
   * for those, and again in the others' pass.
   */
  public boolean isCaughtUp(int group) {
    ClientRoute route = routes.get(group);
    return route != null
        && route.caughtUp
        && route.position >= route.exactAt
        && !window.isGathering();
  }

  /**
   * Whether the first router that is up takes the group's summary from this copy, and the group's
   * sources in other sets of routers are to leave things to it. Routers may differ on that for a
   * while, so no other is asked.
   */
  public boolean isSource(int group) {
    ClientRoute route = routes.get(group);
    for (RouterLink link : pool.links()) {
      if (link.isOpen()) {
        return route != null && route.audience.containsKey(link) && choice.leads(group);
      }
    }
    return false;
  }

  public WakeCredit wakeCredit() {
    return new WakeCredit(pool);
  }

  /** Whether a router is passing on the feed. */
  public boolean isServed() {
    return pool.isServed();
  }

  /** Adds the figures of routing to a matcher's status. */
  public void report(NodeStatus.Builder status) {
    status
        .figure("route_records_total", recordsReceived)
        .figure(Signal.ROUTE_LAG_MILLIS, lagMillis)
        .figure("route_lead_ticks", pool.lead())
        .figure("ticks_dealt_again_total", pool.dealtAgain())
        .figure("narrowed_boxes_total", publisher.boxesSent());
  }

  /** A wake-up costs more than a review, so every second one is left out while all is well. */
  private void reviewOnTime() {
    review(hasReviewedBetween ? Pool.REVIEW_MILLIS : 2 * Pool.REVIEW_MILLIS);
    hasReviewedBetween = false;
    if (pool.isTense()) {
      loop.schedule(
          Pool.REVIEW_MILLIS,
          () -> {
            hasReviewedBetween = true;
            review(Pool.REVIEW_MILLIS);
          });
    }
  }

  private void review(long millis) {
    choice.review(millis);
    pool.review(millis);
    long newest = pool.newestTick();
    for (ClientRoute route : routes.values()) {
      boolean current = route.tick != ClientRoute.UNKNOWN && newest >= 0 && route.tick >= newest;
      route.stalledMillis = current ? 0 : route.stalledMillis + millis;
      route.caughtUp = current || (route.caughtUp && route.stalledMillis < STALL_MILLIS);
    }
    if (loop.nowMillis() - steppedAtMillis >= STALL_MILLIS
        && routes.values().stream().allMatch(route -> route.stalledMillis == 0)) {
      // The feed rests, so no step will come to say that a replay is over.
      lagMillis = 0;
    }
    // Two steps in a row would keep the links waiting for twice as long.
    if (!awake) {
      work();
    }
  }

  private void wake() {
    if (!awake) {
      awake = true;
      loop.schedule(
          0,
          () -> {
            awake = false;
            work();
          });
    }
  }

  private void work() {
    takeSteps();
    window.fill(routes.values());
    pool.flush(window.ticks());
    if (publisher.serveNextOrder() || leader(Long.MAX_VALUE, /* front= */ true) != null) {
      wake();
    }
  }

  /** Takes one step for the copies that are furthest on, and enough for the others to gain. */
  private void takeSteps() {
    letOthersGain();
    ClientRoute front = leader(Long.MAX_VALUE, /* front= */ true);
    if (front == null) {
      return;
    }
    owedThroughTick = front.tick;
    owedTicks = CATCH_UP_PACE * takeStep(front);
    // While the foremost copies wait for a tick, the leader is one that replays.
    if (!hasRoutePast(step.tick())) {
      lagMillis = loop.wallMillis() - step.wallMillis();
      steppedAtMillis = loop.nowMillis();
    }
    letOthersGain();
  }

  private boolean hasRoutePast(long tick) {
    for (ClientRoute route : routes.values()) {
      if (route.tick > tick) {
        return true;
      }
    }
    return false;
  }

  /**
   * The debt outlasts a hold, or a matcher that is held after each step would move only its front.
   */
  private void letOthersGain() {
    while (owedTicks > 0 && !listener.isHeld()) {
      ClientRoute behind = leader(owedThroughTick, /* front= */ false);
      owedTicks = behind == null ? 0 : owedTicks - takeStep(behind);
    }
  }

  /** Of the routes through a tick that can take a step: the one furthest on, or furthest behind. */
  private @Nullable ClientRoute leader(long throughTick, boolean front) {
    ClientRoute best = null;
    for (ClientRoute route : routes.values()) {
      if (route.tick <= throughTick
          && (best == null || (front ? route.tick > best.tick : route.tick < best.tick))
          && NextStep.next(route) != null) {
        best = route;
      }
    }
    return best == null || listener.isHeld() ? null : best;
  }

  /** Returns the number of ticks taken, at least 1. */
  private int takeStep(ClientRoute leader) {
    List<ClientRoute> moving = NextStep.companions(leader, routes.values());
    NextStep stride = NextStep.of(moving, stepPicks(moving));
    TickMessage first = stride.tickMessages().getFirst();
    List<ClientRoute> astray = new ArrayList<>(0);
    for (ClientRoute route : moving) {
      if (!continues(first, route)) {
        astray.add(route);
      }
    }
    if (!astray.isEmpty()) {
      astray.forEach(this::trimmed);
      return 1;
    }
    long beganNanos = loop.nowNanos();
    step.begin(moving);
    stride.tickMessages().forEach(step::add);
    long lagTicks = pool.newestTick() - step.tick();
    for (ClientRoute route : moving) {
      route.stalledMillis = 0;
      route.caughtUp = lagTicks <= (route.caughtUp ? FALLEN_BEHIND_TICKS : CAUGHT_UP_TICKS);
    }
    recordsReceived += step.records();
    listener.onStep(step);
    step.end();
    if (leader.caughtUp) {
      int picks = 0;
      for (TickMessage each : stride.tickMessages()) {
        picks += each.pickCount();
      }
      stepSize.took(picks, loop.nowNanos() - beganNanos);
    }
    for (Step planned : stride.tickMessages().getLast().steps) {
      planned.raise(level);
      for (ClientRoute route : moving) {
        if (route.open && planned.retires(route.group)) {
          close(route.group);
          listener.onRetired(route.group, route.position, planned);
        }
      }
    }
    publisher.narrow(moving);
    return stride.tickMessages().size();
  }

  /**
   * False if the copy has followed a history that a forced recovery has lost, or has been fed from
   * the summary of a copy that had.
   */
  private static boolean continues(TickMessage tickMessage, ClientRoute route) {
    return tickMessage.checksumBefore == route.checksum
        && (tickMessage.start == route.position
            || (tickMessage.start > route.position && route.mayLeapTo(tickMessage.start)));
  }

  /** Routes that are behind get a share of a long step, so that they do not delay live ones. */
  private int stepPicks(List<ClientRoute> moving) {
    for (ClientRoute route : moving) {
      if (route.caughtUp) {
        return stepSize.picks();
      }
    }
    return Math.max(LEAST_STEP_PICKS, StepSize.MOST_PICKS / routes.size() * moving.size());
  }

  private void trimmed(ClientRoute route) {
    if (route.open) {
      close(route.group);
      listener.onTrimmed(route.group);
    }
  }

  private final class Replies implements RouterLink.Listener {
    @Override
    public void onOpen(RouterLink link) {
      routes.values().forEach(route -> announce(route, link));
      link.flush();
    }

    @Override
    public void onClosed(RouterLink link) {
      routes.values().forEach(route -> publisher.relieve(link, route));
      pool.lost(link);
      wake();
    }

    @Override
    public void onDelivery(TickMessage tickMessage) {
      Ask ask = pool.find(tickMessage.askId);
      if (ask == null) {
        return;
      }
      if (tickMessage.tick != ask.tick || tickMessage.shareCount() != ask.routes.size()) {
        throw new MalformedException("a delivery is not what was asked for");
      }
      pool.settle(ask);
      window.delivered(ask, tickMessage);
      wake();
    }

    @Override
    public void onDeclined(RouterLink link, long ask) {
      pool.declined(link, ask);
      wake();
    }

    @Override
    public void onGone(long id) {
      Ask ask = pool.find(id);
      if (ask != null) {
        ask.routes.forEach(RouteClient.this::trimmed);
      }
    }

    @Override
    public void onLocated(int group, long position, long tick, int checksum) {
      ClientRoute route = routes.get(group);
      if (route != null
          && route.position == position
          && route.tick == ClientRoute.UNKNOWN
          && tick >= 0) {
        route.tick = tick;
        route.checksum = checksum;
        if (!listener.onLocated(group, checksum)) {
          trimmed(route);
        }
        wake();
      }
    }

    @Override
    public void onTrimmed(int group, long position) {
      ClientRoute route = routes.get(group);
      if (route != null && route.position == position) {
        trimmed(route);
      }
    }

    @Override
    public void onChosen(RouterLink link, boolean whole, int group, long source, long leastStamp) {
      ClientRoute route = routes.get(group);
      if (route != null) {
        publisher.order(link, route, source, leastStamp, whole);
        wake();
      }
    }

    @Override
    public void onEcho(long ticks) {
      pool.echoed(ticks);
    }

    @Override
    public void onRelieved(RouterLink link, int group) {
      ClientRoute route = routes.get(group);
      if (route != null) {
        publisher.relieve(link, route);
      }
    }
  }
}
