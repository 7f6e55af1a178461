package org.nearwatch.routing;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Step;
import org.nearwatch.engine.Engine;

/**
 * Feeds a matcher's copies. It sends their summaries to a router, keeps those narrow, turns to
 * another router when need be, and hands the listener the feed a step at a time. Confined to its
 * loop.
 */
public final class RouteClient {
  /**
   * Hears the feed, on the loop and never from inside a call to the client. It may open and close
   * routes.
   */
  public interface Listener {
    /**
     * Must apply each copy's picks to its engine before it returns, unless it closes that route.
     */
    void onStep(RouteStep step);

    /**
     * A split or merge at {@code position} has ended the group, and its route is closed. This
     * follows the step that ends there, in the same turn of the loop.
     */
    void onRetired(int group, long position, Step step);

    /** The log no longer has the feed after the copy's position, and its route is closed. */
    void onTrimmed(int group);
  }

  /** How often a route's narrowings are sent while the feed moves. */
  public static final long NARROW_EVERY_MILLIS = 200;

  /** Spreads the routes' narrowings over the period, so that no one step pays for them all. */
  private static final long STAGGER_MILLIS = 77;

  private static final long REVIEW_MILLIS = 25;

  /**
   * Long steps suit a crowd of newcomers; short ones keep a catch-up from delaying live copies. So
   * routes that are behind get a share of a long step, by their number.
   */
  private static final int LIVE_STEP_PICKS = 200_000;

  private static final int LEAST_STEP_PICKS = 10_000;

  /** A route counts as caught up from the first of these lags, and no longer from the second. */
  private static final int CAUGHT_UP_TICKS = 8;

  private static final int FALLEN_BEHIND_TICKS = 200;

  private final Env env;
  private final Loop loop;
  private final Listener listener;
  private final long narrowEveryMillis;
  private final RouterChoice choice;
  private final NarrowingBudget budget;
  private final SortedMap<Integer, ClientRoute> routes = new TreeMap<>();
  private final RouteStep step = new RouteStep();

  /** The current link last. Before it may stand one from which routes are still being moved. */
  private final List<RouterLink> links = new ArrayList<>();

  private @Nullable ClientRoute lastMoved;
  private long lastMovedAt;
  private boolean awake;
  private long recordsReceived;
  private long routerChanges;
  private long lagMillis;

  public RouteClient(Env env, ClusterSpec cluster, NodeSpec self, Listener listener) {
    this(env, cluster, self, listener, NARROW_EVERY_MILLIS);
  }

  /** For comparing paces of narrowing. */
  public RouteClient(
      Env env, ClusterSpec cluster, NodeSpec self, Listener listener, long narrowEveryMillis) {
    this.env = env;
    this.narrowEveryMillis = narrowEveryMillis;
    this.listener = listener;
    loop = env.loop();
    budget = new NarrowingBudget(loop);
    choice = new RouterChoice(cluster, self.name(), this::dial);
    loop.every(REVIEW_MILLIS, this::review);
  }

  private RouterLink dial(Address router) {
    return new RouterLink(env, router, this::wake, this::trimmed);
  }

  /**
   * Opens a route for an engine that has applied the feed through {@code position}, the end of a
   * tick. Until the route is closed, only the listener's steps may change the engine.
   */
  public void open(int group, long position, Engine engine) {
    ClientRoute route = new ClientRoute(group, position, engine);
    if (routes.putIfAbsent(group, route) != null) {
      throw new IllegalStateException("group " + group + " already has a route");
    }
    if (!links.isEmpty()) {
      links.getLast().attach(route);
    }
  }

  /** Closes the group's route, if it has one. */
  public void close(int group) {
    ClientRoute route = routes.remove(group);
    if (route != null && route.link != null) {
      route.link.detach(route);
    }
    if (route != null && route.equals(lastMoved)) {
      lastMoved = null;
    }
  }

  /** Learns the routers, and which of them this matcher should use. */
  public void follow(Plan plan) {
    choice.follow(plan);
  }

  /** Whether the group's route is open and at or near its router's newest tick. */
  public boolean isCaughtUp(int group) {
    ClientRoute route = routes.get(group);
    return route != null && route.caughtUp;
  }

  /** Whether a router is passing on the feed. */
  public boolean isServed() {
    return !RouterChoice.isFailing(choice.current(), loop.nowMillis());
  }

  /** Adds the figures of routing to a matcher's status. */
  public void report(NodeStatus.Builder status) {
    status
        .figure("route_records_total", recordsReceived)
        .figure("router_changes_total", routerChanges)
        .figure("route_lag_millis", lagMillis);
  }

  private void trimmed(ClientRoute route) {
    close(route.group);
    listener.onTrimmed(route.group);
  }

  /** From a router that still works, routes move one at a time, so each pauses only briefly. */
  private void review() {
    long now = loop.nowMillis();
    choice.review(now);
    RouterLink current = choice.current();
    if (current == null) {
      return;
    }
    if (!links.contains(current)) {
      routerChanges += links.isEmpty() ? 0 : 1;
      links.add(current);
    }
    boolean mayMove = !current.isOpening();
    for (ClientRoute route : routes.values()) {
      boolean failing = RouterChoice.isFailing(route.link, now);
      if (route.link == null || route.link.isClosed()) {
        route.caughtUp = false;
      }
      if (!current.equals(route.link) && (failing || (mayMove && !waits(route, current)))) {
        current.attach(route);
        lastMoved = route;
        lastMovedAt = route.position;
        mayMove = false;
      }
    }
    for (RouterLink link : List.copyOf(links.subList(0, links.size() - 1))) {
      if (routes.values().stream().noneMatch(route -> link.equals(route.link))) {
        link.close();
        links.remove(link);
      }
    }
  }

  /**
   * A route that is well served stays until the one before it has caught up. So a router that is
   * cold or busy takes routes no faster than it can carry them.
   */
  private boolean waits(ClientRoute route, RouterLink next) {
    if (lastMoved == null || !next.equals(lastMoved.link)) {
      return false;
    }
    // The next router may trail the old one, and then owes nothing yet, though the feed has moved.
    long due = Math.max(next.newestPosition, Math.min(route.position, lastMovedAt + 1));
    boolean served = route.caughtUp && route.link != null && route.link.keepsUpWith(next);
    return served && lastMoved.receivedThrough < due;
  }

  private void wake() {
    if (!awake) {
      awake = true;
      loop.schedule(0, this::work);
    }
  }

  private void work() {
    awake = false;
    for (RouterLink link : links) {
      boolean stepped = takeSteps(link);
      link.sendSummaries();
      if (stepped && !link.backlog.isEmpty()) {
        wake();
      }
    }
  }

  /** Takes one step for the copies that are furthest on, and enough for the others to gain. */
  private boolean takeSteps(RouterLink link) {
    List<Delivery> heads = heads(link);
    if (heads.isEmpty()) {
      return false;
    }
    Delivery front = Collections.max(heads, Comparator.comparingLong(head -> head.tick));
    int owedTicks = RouteProtocol.CATCH_UP_PACE * takeStep(link, front);
    lagMillis = loop.wallMillis() - step.wallMillis();
    while (owedTicks > 0) {
      Optional<Delivery> behind =
          heads(link).stream().filter(head -> head.tick <= front.tick).findFirst();
      if (behind.isEmpty()) {
        break;
      }
      owedTicks -= takeStep(link, behind.get());
    }
    return true;
  }

  private static List<Delivery> heads(RouterLink link) {
    return link.backlog.heads(delivery -> isNext(link, delivery));
  }

  private static boolean isNext(RouterLink link, Delivery delivery) {
    for (int handle : delivery.handles) {
      ClientRoute route = link.route(handle);
      if (route != null && route.position != delivery.from) {
        return false;
      }
    }
    return true;
  }

  /** Returns the number of ticks taken. */
  private int takeStep(RouterLink link, Delivery head) {
    IntArrayList slots = new IntArrayList();
    List<ClientRoute> moving = new ArrayList<>();
    for (int slot = 0; slot < head.handles.length; slot++) {
      ClientRoute route = link.route(head.handles[slot]);
      if (route != null) {
        slots.add(slot);
        moving.add(route);
      }
    }
    List<Delivery> deliveries = link.backlog.take(head, stepPicks(moving));
    deliveries.forEach(link::applied);
    if (moving.isEmpty()) {
      return deliveries.size();
    }
    Delivery last = deliveries.getLast();
    long lagTicks = link.newestTick - last.tick;
    for (ClientRoute route : moving) {
      route.position = last.end;
      route.caughtUp = lagTicks <= (route.caughtUp ? FALLEN_BEHIND_TICKS : CAUGHT_UP_TICKS);
    }
    step.fill(deliveries, slots, moving);
    recordsReceived += step.batch().size();
    listener.onStep(step);
    for (Delivery.Retirement retirement : last.retirements) {
      ClientRoute route = link.route(retirement.handle());
      if (route != null) {
        close(route.group);
        listener.onRetired(route.group, last.end, retirement.step());
      }
    }
    narrow(link, moving);
    return deliveries.size();
  }

  private int stepPicks(List<ClientRoute> moving) {
    if (moving.isEmpty() || moving.stream().anyMatch(route -> route.caughtUp)) {
      return LIVE_STEP_PICKS;
    }
    return Math.max(LEAST_STEP_PICKS, LIVE_STEP_PICKS / routes.size() * moving.size());
  }

  private void narrow(RouterLink link, List<ClientRoute> moved) {
    long now = loop.nowMillis();
    List<ClientRoute> due = new ArrayList<>();
    for (ClientRoute route : moved) {
      long period = Math.floorDiv(now + route.group * STAGGER_MILLIS, narrowEveryMillis);
      boolean rested = budget.hasRested(route, routes.size());
      if (link.equals(route.link) && period != route.narrowedInPeriod && rested) {
        route.narrowedInPeriod = period;
        due.add(route);
      }
    }
    link.sendNarrowings(due, budget);
  }
}
