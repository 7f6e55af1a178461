package org.nearwatch.delivery.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.nearwatch.core.record.Records;
import org.nearwatch.delivery.DeliveryLimits;
import org.nearwatch.delivery.SharedPost;

/** What one client holds, against its limits, and what it has done. */
final class ClientTally {
  final DeliveryLimits limits;

  /** Shared by all the clients of a gateway. */
  final AtomicInteger watches;

  int reads;
  long unsentBytes;
  long keptBytes;

  /** Results that came from matchers. */
  long changes;

  /** Since the last review. */
  int framesOfResults;

  long events;
  long writes;
  long switches;
  long sheddings;

  /** Means nothing, but keeps the compiler from leaving out loads that warm the cache. */
  long touched;

  /** An array of each length that a result can have, to be lent to a sink. */
  final long[][] blankOrders =
      IntStream.rangeClosed(0, Records.MAX_K).mapToObj(long[]::new).toArray(long[][]::new);

  /** The same for a result's matches. */
  final List<SharedPost> matches = new ArrayList<>();

  ClientTally(DeliveryLimits limits, AtomicInteger watches) {
    this.limits = limits;
    this.watches = watches;
  }
}
