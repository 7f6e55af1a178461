package org.nearwatch.lab.placement;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Tick;
import org.nearwatch.router.RoutedTick;
import org.nearwatch.router.SummaryTable;

/** A part of the routers' table. There are several only so that threads can share the work. */
final class SimRouter {
  private final SummaryTable table;
  private final List<SimGroup> groups = new ArrayList<>();
  private long previous;

  SimRouter(int routersInASet) {
    table = SummaryTable.ofPool(routersInASet);
  }

  void add(SimGroup group) {
    groups.add(group);
  }

  void remove(SimGroup group) {
    groups.remove(group);
    table.forget(id -> id == group.id);
  }

  /** Fills each group's picks from a tick, whose records the batch holds. */
  void route(Tick tick, RecordBatch batch, long nowMillis) {
    table.sweep();
    IntArrayList ids = new IntArrayList();
    for (SimGroup group : groups) {
      group.inform(table, tick.startPosition(), nowMillis);
      ids.add(group.id);
    }
    table.read(previous, tick);
    previous = tick.endPosition();
    RoutedTick routed = table.route(tick, ids);
    for (SimGroup group : groups) {
      if (!routed.serves(group.id)) {
        throw new IllegalStateException("the table has lost track of group " + group.id);
      }
      routed.addPicksTo(group.picks, group.id, batch);
    }
  }
}
