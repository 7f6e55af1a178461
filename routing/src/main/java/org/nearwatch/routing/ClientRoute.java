package org.nearwatch.routing;

import org.jspecify.annotations.Nullable;
import org.nearwatch.engine.Engine;

/** The matcher's end of one route. It outlives the links that carry it. */
final class ClientRoute {
  static final int NO_HANDLE = -1;

  final int group;
  final Engine engine;

  /** The engine has applied the feed through here. */
  long position;

  /** Deliveries through here have come on the present link. */
  long receivedThrough;

  boolean caughtUp;
  long narrowedInPeriod = Long.MIN_VALUE;

  /** How long the boxes that it last owed for subscribes took. */
  long owedNanos;

  long narrowedAtNanos;
  @Nullable RouterLink link;

  /** Its name on the link, once the router has been told of it. */
  int handle = NO_HANDLE;

  /** Its position at the last look for stalls, if the router was past it then. */
  long behindAt = -1;

  ClientRoute(int group, long position, Engine engine) {
    this.group = group;
    this.position = position;
    this.engine = engine;
  }
}
