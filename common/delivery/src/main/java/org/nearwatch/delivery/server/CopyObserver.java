package org.nearwatch.delivery.server;

import org.nearwatch.engine.Engine;

/** Hears of the copies that a {@link DeliveryServer} offers, in the task that tells the server. */
public interface CopyObserver {
  /** Takes a copy that is exact at {@code position}. */
  void add(int group, Engine engine, long position);

  /** Is called after every step of a copy on offer, even an empty one. */
  void advanced(int group, long tick, long position);

  void remove(int group);
}
