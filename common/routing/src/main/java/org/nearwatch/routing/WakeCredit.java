package org.nearwatch.routing;

import org.nearwatch.core.cluster.Room;
import org.nearwatch.engine.Want;

/**
 * What a matcher's wakes may add to its routers' tables. A router that could not hold the terms of
 * all sleepers says so, and gives each matcher a part of what it has left, anew each second.
 */
public final class WakeCredit {
  private final Pool pool;

  WakeCredit(Pool pool) {
    this.pool = pool;
  }

  /** Any copy of a group can wake it for all, so routers pass this on to the other matchers. */
  public void tellOverfull(boolean isOverfull) {
    pool.links().forEach(link -> link.setOverfull(isOverfull));
  }

  public boolean fitsAll() {
    return least() == RouteProtocol.ANY_WAKES;
  }

  public boolean isLeft() {
    return least() > 0;
  }

  /** A router that has stopped would never give more, so it counts only while all have. */
  private long least() {
    boolean anyRuns = pool.hasSignOfLife();
    long least = RouteProtocol.ANY_WAKES;
    for (RouterLink link : pool.links()) {
      least = link.showsLife() || !anyRuns ? Math.min(least, link.wakeBytes) : least;
    }
    return least;
  }

  /** Takes its terms to be new to every router, and to be phrases. */
  public void spend(Want sleeper) {
    long bytes =
        (Room.TERM_ON_ROUTER + Room.ofPhraseOnRouter(0)) * sleeper.terms().length
            + Room.ofPhraseOnRouter(sleeper.wordBytes());
    for (RouterLink link : pool.links()) {
      link.wakeBytes -= link.wakeBytes == RouteProtocol.ANY_WAKES ? 0 : bytes;
    }
  }
}
