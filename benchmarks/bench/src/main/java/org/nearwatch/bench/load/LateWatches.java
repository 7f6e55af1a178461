package org.nearwatch.bench.load;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Short visits to subscriptions that nobody has watched before, each on a connection of its own.
 * Confined to the driver.
 */
final class LateWatches {
  /** The longest wait that passes the gate, so a visit is seldom kept open for its first result. */
  private static final int VISIT_MILLIS = 2_000;

  private record Visit(Issued issued, ResumingStream stream) {}

  private final Observations seen;
  private final Watchers watchers;
  private final Unwatched candidates;
  private final Queue<Visit> visits = new ArrayDeque<>();

  LateWatches(Context context, Observations seen, Watchers watchers) {
    this.seen = seen;
    this.watchers = watchers;
    candidates = new Unwatched(context.share());
  }

  void add(Issued issued) {
    candidates.add(issued);
  }

  void beginOne(int dueMillis) {
    Issued issued = candidates.take();
    if (issued != null) {
      issued.lateWatchMillis = dueMillis;
      visits.add(new Visit(issued, watchers.openStream(List.of(issued), false)));
    }
  }

  /** Each ends once it has shown all that has been seen by now, so leaving hides no wait. */
  void endThoseDue(int nowMillis) {
    while (!visits.isEmpty()
        && visits.element().issued().lateWatchMillis + VISIT_MILLIS <= nowMillis) {
      Visit visit = visits.remove();
      visit.issued().watchedThrough = seen.highestPosition();
      visit.stream().closeAt(visit.issued().watchedThrough);
    }
  }
}
