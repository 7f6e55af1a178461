package org.nearwatch.lab.routing;

import java.util.List;
import org.nearwatch.core.record.Tick;

/** Matchers, and a way of getting the feed to them. */
interface Fleet {
  /** Returns once every group has applied the ticks. */
  void play(List<Tick> ticks);

  Costs totals();

  /** Plays ticks, and returns the cost for each of the {@code count} things in them. */
  default Costs measure(List<Tick> ticks, double count) {
    Costs before = totals();
    play(ticks);
    return totals().since(before, count);
  }
}
