package org.nearwatch.lab.placement;

import java.util.ArrayDeque;
import java.util.Queue;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Picks;
import org.nearwatch.lab.CpuClock;
import org.nearwatch.router.SummaryTable;
import org.nearwatch.routing.BoxPrice;
import org.nearwatch.routing.Boxes;

/** A group's one engine and its route. */
final class SimGroup {
  final int id;
  final Engine engine;
  final Picks picks = new Picks();

  /** The engine's time for the last tick, and that for working out narrowings. */
  long applyNanos;

  long narrowNanos;

  private record Narrowings(long dueMillis, long stamp, Boxes boxes) {}

  private final Queue<Narrowings> onTheWay = new ArrayDeque<>();
  private int narrowed;
  private boolean summarized;

  SimGroup(int id, Engine engine) {
    this.id = id;
    this.engine = engine;
  }

  /** Gives the table this group's summary, or else the narrowings that have arrived. */
  void inform(SummaryTable table, long position, long nowMillis) {
    if (summarized) {
      while (!onTheWay.isEmpty() && onTheWay.element().dueMillis() <= nowMillis) {
        Narrowings arrived = onTheWay.remove();
        table.narrow(id, arrived.stamp(), arrived.boxes());
      }
    } else {
      Boxes boxes = new Boxes();
      engine.summarize(boxes);
      SummaryTable.Draft draft = table.draft();
      draft.add(boxes);
      engine.forEachPhrase(draft::addPhrase);
      table.install(id, position, draft);
      summarized = true;
    }
  }

  /** How many boxes the last tick gave. */
  int narrowed() {
    return narrowed;
  }

  void match(RecordBatch batch, long endPosition, BoxPrice price, long boxesDueMillis) {
    narrowed = 0;
    applyNanos = 0;
    narrowNanos = 0;
    if (picks.size() == 0) {
      return;
    }
    long start = CpuClock.nanos();
    engine.apply(batch, picks);
    long applied = CpuClock.nanos();
    applyNanos = applied - start;
    if (summarized && engine.hasNarrowings()) {
      Boxes boxes = new Boxes();
      engine.drainNarrowings(price.asking(boxes));
      narrowed = boxes.size();
      onTheWay.add(new Narrowings(boxesDueMillis, endPosition, boxes));
      narrowNanos = CpuClock.nanos() - applied;
    }
  }
}
