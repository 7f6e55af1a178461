package org.nearwatch.delivery.client;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.nearwatch.core.io.Loop;

/** The streams of one client, and those among them that owe their reader something. */
final class Streams {
  final Scheduler scheduler;

  private final ClientTally tally;
  private final SequencedSet<WatchStream> open = new LinkedHashSet<>();

  /** Those that ended a turn with something left, the one that has been so for longest first. */
  private final SequencedSet<WatchStream> unsettled = new LinkedHashSet<>();

  Streams(Loop loop, Inbox inbox, ClientTally tally) {
    this.tally = tally;
    scheduler = new Scheduler(loop, inbox, this::makeRoom);
  }

  List<WatchStream> all() {
    return List.copyOf(open);
  }

  int size() {
    return open.size();
  }

  int unsettled() {
    return unsettled.size();
  }

  void opened(WatchStream stream) {
    open.add(stream);
  }

  void closed(WatchStream stream) {
    open.remove(stream);
    unsettled.remove(stream);
  }

  void setUnsettled(WatchStream stream, boolean is) {
    if (is) {
      unsettled.add(stream);
    } else {
      unsettled.remove(stream);
    }
  }

  /** The position through which every stream whose reader keeps up has shown its results. */
  long reviewServed() {
    long served = Long.MAX_VALUE;
    for (WatchStream stream : List.copyOf(unsettled)) {
      served = Math.min(served, stream.reviewServed());
    }
    return served;
  }

  /**
   * Past the limit of memory, frees a quarter of it, so as not to be back at once. What is dropped
   * must be fetched again, so readers that have stopped go first, and those that wait for a late
   * group last.
   */
  private void makeRoom() {
    long limit = tally.limits.unsentBytes();
    if (tally.unsentBytes <= limit) {
      return;
    }
    List<WatchStream> oldestFirst = List.copyOf(unsettled);
    for (WatchStream.Shedding what : WatchStream.Shedding.values()) {
      long goal = what == WatchStream.Shedding.ALL ? 2 * limit : limit - limit / 4;
      for (int i = 0; i < oldestFirst.size() && tally.unsentBytes > goal; i++) {
        oldestFirst.get(i).shed(what);
      }
    }
  }
}
