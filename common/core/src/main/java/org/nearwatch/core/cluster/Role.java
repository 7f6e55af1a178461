package org.nearwatch.core.cluster;

import java.util.Locale;

/** What a node does. The order is part of the wire format. */
public enum Role {
  LOG,
  GATEWAY,
  ROUTER,
  MATCHER,
  PLANNER,
  STORE;

  /** The name that users see. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
