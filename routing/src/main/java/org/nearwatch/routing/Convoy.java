package org.nearwatch.routing;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The routes of one matcher that stand at one position, and so share each delivery. */
final class Convoy {
  final Session session;

  /** In the order of their handles. */
  final List<Route> routes = new ArrayList<>();

  /** The records that any of the routes picked, as indexes into the tick in hand. */
  final IntArrayList records = new IntArrayList();

  long position;

  Convoy(Session session, long position) {
    this.session = session;
    this.position = position;
  }

  void join(List<Route> joining) {
    joining.forEach(route -> route.convoy = this);
    routes.addAll(joining);
    routes.sort(Comparator.comparingInt(route -> route.handle));
  }

  boolean hasRoom() {
    return session.hasRoomFor(this);
  }

  /** Gives a record to one of the routes. Records must come in order. */
  void pick(Route route, int record, int words) {
    if (records.isEmpty() || records.topInt() != record) {
      records.add(record);
    }
    route.picks.add(records.size() - 1, words);
  }
}
