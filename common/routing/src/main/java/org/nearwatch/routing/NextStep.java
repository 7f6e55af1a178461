package org.nearwatch.routing;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Tick;

/**
 * The tick messages that some copies take in one step.
 *
 * <p>A step takes several ticks when it can, and ends on the <em>roundest</em> tick number within
 * reach: the one with the most trailing zeros. So it never passes over a tick rounder than its end.
 * Copies that are at most 2^j ticks behind all stop at every multiple of 2^j, whatever their pace,
 * and the gateway finds positions at which it knows every result.
 */
record NextStep(List<ClientRoute> routes, List<TickMessage> tickMessages) {

  /** The tick message that the route needs next, if it has come. */
  static @Nullable TickMessage next(ClientRoute route) {
    ClientRoute.Awaited first = route.awaited.peekFirst();
    return first == null ? null : first.ask().tickMessage;
  }

  /** The routes that need the same tick message next as {@code leader}. */
  static List<ClientRoute> companions(ClientRoute leader, Collection<ClientRoute> all) {
    Ask first = leader.awaited.getFirst().ask();
    List<ClientRoute> routes = new ArrayList<>();
    for (ClientRoute route : all) {
      if (!route.awaited.isEmpty() && route.awaited.getFirst().ask().equals(first)) {
        routes.add(route);
      }
    }
    return routes;
  }

  /** Takes the next tick message of some companions, and more if they fit in {@code maxPicks}. */
  static NextStep of(List<ClientRoute> routes, int maxPicks) {
    List<TickMessage> tickMessages = new ArrayList<>();
    int length = 0;
    int roundest = -1;
    long picks = 0;
    long bytes = 0;
    Iterator<ClientRoute.Awaited> awaited = routes.getFirst().awaited.iterator();
    Ask ask = awaited.next().ask();
    List<ClientRoute> askers = ask.routes;
    for (TickMessage tickMessage = ask.tickMessage;
        tickMessage != null;
        tickMessage = ask.tickMessage) {
      picks += tickMessage.pickCount();
      bytes += tickMessage.bytes();
      if (!tickMessages.isEmpty()
          && (picks > maxPicks
              || bytes > Window.STEP_BYTES
              || !follows(tickMessages.getLast(), tickMessage))) {
        break;
      }
      tickMessages.add(tickMessage);
      if (Long.numberOfTrailingZeros(tickMessage.tick) > roundest) {
        roundest = Long.numberOfTrailingZeros(tickMessage.tick);
        length = tickMessages.size();
      }
      if (!tickMessage.steps.isEmpty()
          || tickMessages.size() == Tick.LONGEST_STRIDE
          || !awaited.hasNext()) {
        break;
      }
      ask = awaited.next().ask();
      if (!ask.routes.equals(askers)) {
        break;
      }
    }
    return new NextStep(routes, tickMessages.subList(0, length));
  }

  private static boolean follows(TickMessage one, TickMessage next) {
    return next.start == one.end && next.checksumBefore == one.checksumAfter;
  }
}
