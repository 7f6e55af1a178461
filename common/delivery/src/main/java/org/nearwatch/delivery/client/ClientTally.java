package org.nearwatch.delivery.client;

import java.util.concurrent.atomic.AtomicInteger;
import org.nearwatch.delivery.Limits;

/** What one client holds, against its limits, and what it has done. */
final class ClientTally {
  final Limits limits;

  /** Shared by all the clients of a gateway. */
  final AtomicInteger watches;

  int reads;
  long unsentBytes;
  long keptBytes;

  /** Results that came from matchers. */
  long changes;

  long events;
  long writes;
  long switches;
  long sheddings;

  /** Means nothing, but keeps the compiler from leaving out loads that warm the cache. */
  long touched;

  ClientTally(Limits limits, AtomicInteger watches) {
    this.limits = limits;
    this.watches = watches;
  }
}
