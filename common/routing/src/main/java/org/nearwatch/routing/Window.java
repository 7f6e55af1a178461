package org.nearwatch.routing;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.RoleHeap;

/**
 * Decides which ticks a matcher asks for. That is all the flow control that there is: a router
 * sends nothing unasked.
 *
 * <p>A copy that is served has a window of its own, however far behind it is, since readers and
 * writers may wait for it. So has one near the front. The others <em>replay</em>. They share a
 * window that starts at the oldest, so a hundred copies at a hundred checkpoints replay in one
 * pass. But while any of them is its group's source, the pass is for the sources alone: no other
 * copy of their groups is much further on, so readers wait for these.
 *
 * <p>A window is sized by the latest tick messages, and the next may be far larger. One that finds
 * no room is <em>shelved</em>: thrown away, and asked for again when there is.
 */
final class Window {
  /** What the tick messages of a full window may take of the heap, going by the latest ones. */
  private static final long WINDOW_BYTES = 12 << 20;

  /** Fewer would not cover the time between an ask and its answer. */
  private static final int LEAST_TICKS = 8;

  /** What all the tick messages may take. Those that can be applied at once may add half. */
  private static final long MOST_BYTES = Math.min(32 << 20, RoleHeap.bytes(Role.MATCHER) / 8);

  /** A step's bodies are all copied before the disk can hold the matcher back. */
  static final long STEP_BYTES = MOST_BYTES / 4;

  private final Pool pool;
  private final Publisher publisher;
  private final BooleanSupplier isLoading;
  private final IntPredicate isServed;

  /** The asks whose tick messages are here, or have room kept for them. */
  private final List<Ask> admitted = new ArrayList<>();

  private final List<Ask> shelved = new ArrayList<>();
  private long admittedBytes;
  private long lastId;
  private long usualBytes;

  /**
   * Until the first pass is over there is no front, for which routers would do every tick twice.
   */
  private boolean hasKeptUp;

  Window(Pool pool, Publisher publisher, BooleanSupplier isLoading, IntPredicate isServed) {
    this.isServed = isServed;
    this.isLoading = isLoading;
    this.publisher = publisher;
    this.pool = pool;
  }

  /** Whether the first pass may yet go back for an older copy, and leave the others standing. */
  boolean isGathering() {
    return !hasKeptUp && isLoading.getAsBoolean();
  }

  int ticks() {
    return Math.clamp(WINDOW_BYTES / (1 + usualBytes), LEAST_TICKS, RouteProtocol.WINDOW_TICKS);
  }

  void delivered(Ask ask, TickMessage tickMessage) {
    boolean hasRoomKept = ask.bytes > 0;
    admittedBytes -= ask.bytes;
    ask.bytes = tickMessage.bytes();
    usualBytes += (ask.bytes - usualBytes) / LEAST_TICKS;
    if (hasRoomKept) {
      admittedBytes += ask.bytes;
    } else if (!admit(ask)) {
      shelved.add(ask);
      shelved.sort(Comparator.comparingLong(each -> each.tick));
      return;
    }
    ask.tickMessage = tickMessage;
  }

  private boolean admit(Ask ask) {
    long bytes = admittedBytes + ask.bytes;
    // Each copy may stand at a tick of its own. One that can go on is enough to free room.
    boolean fits =
        bytes <= MOST_BYTES
            || (ask.isNext()
                && (bytes <= MOST_BYTES + MOST_BYTES / 2
                    || admitted.stream().noneMatch(each -> each.isAwaited() && each.isNext())));
    if (fits) {
      admitted.add(ask);
      admittedBytes += ask.bytes;
    }
    return fits;
  }

  /** Frees the room of the ticks that have been taken, and gives it to the shelved ones. */
  private void unshelve() {
    admittedBytes = 0;
    for (int i = admitted.size() - 1; i >= 0; i--) {
      if (admitted.get(i).isAwaited()) {
        admittedBytes += admitted.get(i).bytes;
      } else {
        admitted.remove(i);
      }
    }
    for (Iterator<Ask> asks = shelved.iterator(); asks.hasNext(); ) {
      Ask ask = asks.next();
      if (!ask.isAwaited()) {
        asks.remove();
      } else if (admit(ask)) {
        asks.remove();
        pool.deal(ask);
      }
    }
  }

  /** Asks for each tick that has come into a window, once for all the copies that need it. */
  void fill(Collection<ClientRoute> all) {
    unshelve();
    List<ClientRoute> wanting = new ArrayList<>(all.size());
    long front = -1;
    for (ClientRoute route : all) {
      if (route.tick != ClientRoute.UNKNOWN) {
        wanting.add(route);
        front = Math.max(front, route.tick);
      }
    }
    hasKeptUp =
        hasKeptUp || (isLive(front) && awaited(wanting).isEmpty() && !isLoading.getAsBoolean());
    long liveFrom = hasKeptUp ? front - RouteProtocol.LIVE_TICKS : Long.MAX_VALUE;
    List<ClientRoute> behind = new ArrayList<>(0);
    for (ClientRoute route : wanting) {
      route.isReplaying = route.tick < liveFrom && !isServed.test(route.group);
      if (route.isReplaying) {
        behind.add(route);
      }
    }
    long rear = behind.isEmpty() ? 0 : choosePass(behind, wanting);
    List<ClientRoute> previous = List.of();
    List<ClientRoute> routes = nextAskers(wanting, rear);
    while (!routes.isEmpty()) {
      previous = routes.equals(previous) ? previous : routes;
      ask(1 + routes.getFirst().askedThrough(), previous);
      routes = nextAskers(wanting, rear);
    }
  }

  /** Of the routes whose windows are not full, those that have asked for least. */
  private List<ClientRoute> nextAskers(List<ClientRoute> wanting, long rear) {
    int ticks = ticks();
    long least = Long.MAX_VALUE;
    List<ClientRoute> askers = new ArrayList<>(0);
    for (ClientRoute route : wanting) {
      long through = route.askedThrough();
      if (through <= least && through < (route.isReplaying ? rear : route.tick) + ticks) {
        if (through < least) {
          least = through;
          askers.clear();
        }
        askers.add(route);
      }
    }
    return askers;
  }

  /** Takes those that must wait for the next pass from the others, and says where this one is. */
  private long choosePass(List<ClientRoute> behind, List<ClientRoute> wanting) {
    Set<ClientRoute> awaited = awaited(behind);
    long rear = Long.MAX_VALUE;
    for (ClientRoute route : behind) {
      if (awaited.isEmpty() || awaited.contains(route)) {
        rear = Math.min(rear, route.tick);
      } else {
        wanting.remove(route);
      }
    }
    return rear;
  }

  /** The sources among some routes, unless they are all near the newest tick. */
  private Set<ClientRoute> awaited(List<ClientRoute> routes) {
    Set<ClientRoute> sources = publisher.sourcesAmong(routes);
    return sources.stream().allMatch(route -> isLive(route.tick)) ? Set.of() : sources;
  }

  private boolean isLive(long tick) {
    long newest = pool.newestTick();
    return Math.min(tick, newest) >= 0 && tick >= newest - RouteProtocol.LIVE_TICKS;
  }

  private void ask(long tick, List<ClientRoute> routes) {
    Ask ask = new Ask(++lastId, tick, routes);
    for (int share = 0; share < routes.size(); share++) {
      routes.get(share).awaited.add(new ClientRoute.Awaited(ask, share));
    }
    pool.deal(ask);
  }
}
