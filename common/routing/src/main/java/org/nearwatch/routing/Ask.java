package org.nearwatch.routing;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One tick that some of a matcher's copies need. Any router may answer, and the first counts. */
final class Ask {
  final long id;
  final long tick;

  /** In the order of the tick message's shares. Asks for the same copies have the same list. */
  final List<ClientRoute> routes;

  /** Null until it has come. */
  @Nullable TickMessage tickMessage;

  /** What its tick message takes of the heap; 0 until one has come. */
  int bytes;

  /** The router that has it now; null while none will take it. */
  @Nullable RouterLink link;

  /** The routers that have declined it since all last did. */
  final List<RouterLink> declined = new ArrayList<>(0);

  /** How often all have declined it, and for how many more reviews it rests. */
  int refusals;

  int restingReviews;

  /** For how long its tick has existed while that router had it. */
  long waitedMillis;

  /** How often it has been taken from a router that was late. */
  int moves;

  /** Whether its router has been told to give it up. */
  boolean recalled;

  /** False only on its first way to the router whose turn it is. */
  boolean standsIn;

  Ask(long id, long tick, List<ClientRoute> routes) {
    this.id = id;
    this.tick = tick;
    this.routes = routes;
  }

  boolean isWanted() {
    for (int i = 0; i < routes.size(); i++) {
      if (routes.get(i).open) {
        return true;
      }
    }
    return false;
  }

  /** Whether some copy has yet to take its tick. */
  boolean isAwaited() {
    for (ClientRoute route : routes) {
      if (route.open && route.tick < tick) {
        return true;
      }
    }
    return false;
  }

  /** Whether no copy needs another tick before this one. */
  boolean isNext() {
    return routes.stream().allMatch(route -> !route.open || route.tick >= tick - 1);
  }

  /** The hindmost of the copies that still wait for it, or any if none does. */
  ClientRoute rear() {
    ClientRoute rear = routes.getFirst();
    for (ClientRoute route : routes) {
      rear = route.open && (!rear.open || route.position < rear.position) ? route : rear;
    }
    return rear;
  }
}
