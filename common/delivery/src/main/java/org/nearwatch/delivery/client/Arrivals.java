package org.nearwatch.delivery.client;

import java.util.ArrayList;
import java.util.List;
import org.nearwatch.delivery.WarmedMap;

/**
 * Hands a frame's results to their watches, a few at a time, so that their cache misses overlap.
 */
final class Arrivals {
  private record Arrival(Cut cut, Version version) {}

  private final WarmedMap<Interest> asked;
  private final long[] ids = new long[WarmedMap.AT_A_TIME];
  private final ClientTally tally;
  private final List<Arrival> waiting = new ArrayList<>();

  Arrivals(WarmedMap<Interest> asked, ClientTally tally) {
    this.asked = asked;
    this.tally = tally;
  }

  void add(long id, Cut cut, Version version) {
    ids[waiting.size()] = id;
    waiting.add(new Arrival(cut, version));
    if (waiting.size() == ids.length) {
      handOver();
    }
  }

  /** Must be called before anything else in the frame takes effect. */
  void handOver() {
    if (waiting.isEmpty()) {
      return;
    }
    asked.warm(ids, waiting.size());
    for (int i = 0; i < waiting.size(); i++) {
      tally.touched += asked.get(ids[i]) instanceof WatchState watch ? watch.touchFurther() : 0;
    }
    for (int i = 0; i < waiting.size(); i++) {
      Arrival arrival = waiting.get(i);
      // Looked up again, since one result may have ended another's watch.
      Interest interest = asked.get(ids[i]);
      if (interest != null) {
        switch (arrival.version()) {
          case Gain gain -> interest.gained(arrival.cut(), gain);
          case Whole whole -> interest.result(arrival.cut(), null, whole);
        }
      }
    }
    waiting.clear();
  }
}
