package org.nearwatch.delivery.client;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Hands a frame's results to their watches, a few at a time. Finding a watch misses the processor's
 * cache three times. A loop that does nothing else lets those misses overlap.
 */
final class Arrivals {
  /** About as many misses as a processor keeps under way. */
  private static final int AT_A_TIME = 16;

  private record Arrival(long id, Cut cut, Version version) {}

  private final Long2ObjectMap<Interest> asked;
  private final ClientTally tally;
  private final List<Arrival> waiting = new ArrayList<>();

  Arrivals(Long2ObjectMap<Interest> asked, ClientTally tally) {
    this.asked = asked;
    this.tally = tally;
  }

  void add(long id, Cut cut, Version version) {
    waiting.add(new Arrival(id, cut, version));
    if (waiting.size() == AT_A_TIME) {
      handOver();
    }
  }

  /** Must be called before anything else in the frame takes effect. */
  void handOver() {
    if (waiting.isEmpty()) {
      return;
    }
    for (Arrival arrival : waiting) {
      tally.touched += asked.get(arrival.id()) instanceof Watch watch ? watch.touch() : 0;
    }
    for (Arrival arrival : waiting) {
      // Looked up again, since one result may have ended another's watch.
      Interest interest = asked.get(arrival.id());
      if (interest != null) {
        interest.result(arrival.cut(), null, arrival.version());
      }
    }
    waiting.clear();
  }
}
