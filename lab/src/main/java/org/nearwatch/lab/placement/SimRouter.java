package org.nearwatch.lab.placement;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.routing.Narrowing;
import org.nearwatch.routing.SummaryTable;

/** One router's table, with the routes of about as many groups as a real one serves. */
final class SimRouter {
  private final SummaryTable table;
  private final List<SimGroup> groups = new ArrayList<>();
  private final Int2ObjectOpenHashMap<SimGroup> byRoute = new Int2ObjectOpenHashMap<>();

  SimRouter(Narrowing narrowing) {
    table = new SummaryTable(narrowing);
  }

  void add(SimGroup group) {
    groups.add(group);
  }

  void remove(SimGroup group) {
    groups.remove(group);
    if (byRoute.remove(group.route) != null) {
      table.close(group.route);
    }
  }

  /** Fills each group's picks from a batch that follows {@code position}. */
  void route(RecordBatch batch, long position) {
    table.sweep();
    for (SimGroup group : groups) {
      if (group.route < 0) {
        group.open(table, position);
        byRoute.put(group.route, group);
      }
      group.deliverNarrowings(table);
      group.picks.clear();
    }
    table.route(batch, (route, record, words) -> byRoute.get(route).picks.add(record, words));
  }
}
