package org.nearwatch.lab.placement;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Picks;
import org.nearwatch.routing.SummaryTable;

/** A group's one engine and its route. */
final class SimGroup {
  final int id;
  final Engine engine;
  final Picks picks = new Picks();

  /** The engine's time for the last tick, and that for working out narrowings. */
  long applyNanos;

  long narrowNanos;

  /** Its id in its router's table, once the route is open. */
  int route = -1;

  /** Pairs of term and box, on their way to the router: they arrive a tick late. */
  private final LongArrayList narrowings = new LongArrayList();

  private long stamp;

  SimGroup(int id, Engine engine) {
    this.id = id;
    this.engine = engine;
  }

  void open(SummaryTable table, long position) {
    route = table.open(id, position);
    engine.summarize((term, box) -> table.summarize(route, term, box));
    stamp = position;
  }

  void match(RecordBatch batch, long endPosition, boolean narrow) {
    applyNanos = 0;
    narrowNanos = 0;
    if (picks.size() == 0 && !narrow) {
      return;
    }
    long start = CpuClock.nanos();
    engine.apply(batch, picks);
    long applied = CpuClock.nanos();
    applyNanos = picks.size() == 0 ? 0 : applied - start;
    if (narrow) {
      engine.drainNarrowings(
          (term, box) -> {
            narrowings.add(term);
            narrowings.add(box);
          });
      stamp = endPosition;
      narrowNanos = CpuClock.nanos() - applied;
    }
  }

  void deliverNarrowings(SummaryTable table) {
    for (int i = 0; i < narrowings.size(); i += 2) {
      table.narrow(route, stamp, (int) narrowings.getLong(i), narrowings.getLong(i + 1));
    }
    narrowings.clear();
    table.settle(route, stamp);
  }
}
