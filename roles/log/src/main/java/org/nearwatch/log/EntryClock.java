package org.nearwatch.log;

import java.util.List;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.TimeOfDay;
import org.nearwatch.core.io.Loop;

/**
 * The time of day for a leader's entries. Leaps and the age of the feed go by it, so it is that of
 * most hosts, if they are heard. The ages of jobs go by the steady clock alone.
 */
final class EntryClock {
  /** As often as nodes report. */
  private static final long REVIEW_MILLIS = 500;

  private final Loop loop;
  private final PresenceBoard board;
  private final List<NodeSpec> nodes;
  private final TimeOfDay time;
  private long reviewAtMillis = Long.MIN_VALUE;

  /** No entry of the state was made later than this. */
  private long countedToMillis;

  EntryClock(Loop loop, PresenceBoard board, List<NodeSpec> nodes) {
    this.loop = loop;
    this.board = board;
    this.nodes = nodes;
    time = new TimeOfDay(loop);
    countedToMillis = loop.nowMillis();
  }

  long millis() {
    return reviewed().millis();
  }

  TickAges.Now now() {
    return new TickAges.Now(loop.nowMillis(), reviewed().earliestMillis(), time.latestMillis());
  }

  private TimeOfDay reviewed() {
    if (loop.nowMillis() >= reviewAtMillis) {
      reviewAtMillis = loop.nowMillis() + REVIEW_MILLIS;
      time.review(board.clocks(), nodes);
    }
    return time;
  }

  /** The state has taken in what another leader made. A node leads only once it has all that. */
  void follow() {
    countedToMillis = loop.nowMillis();
  }

  /** For each entry that this node proposes. The time in which no log node ran is left out. */
  long passedMillis() {
    long passed = loop.nowMillis() - countedToMillis;
    follow();
    return passed;
  }
}
