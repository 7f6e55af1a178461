package org.nearwatch.bench.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.nearwatch.bench.report.Report.Checked;
import org.nearwatch.workload.Subscription;

/** The true history of one subscription: every post that ever entered its result. */
final class Truth {
  /** A post that entered the result. */
  record Change(long position, double squaredChord, int dueMillis) {}

  /** Nearest first; the sorts are stable, so at equal distance the earlier post stays ahead. */
  private static final Comparator<Change> NEAREST =
      Comparator.comparingDouble(Change::squaredChord);

  final Checked checked;
  final Subscription subscription;
  final Point location;
  final List<Change> changes = new ArrayList<>();

  private final List<Change> current = new ArrayList<>();
  private double bound = Double.POSITIVE_INFINITY;

  Truth(Checked checked, Subscription subscription) {
    this.checked = checked;
    this.subscription = subscription;
    location = Point.at(subscription.latE7(), subscription.lonE7());
  }

  /** Takes a post that mentions a keyword. Posts come in order, once for each keyword mentioned. */
  void offer(long position, double squaredChord, int dueMillis) {
    if (squaredChord >= bound
        || position <= checked.position()
        || position > checked.droppedAt()
        || (!changes.isEmpty() && changes.getLast().position() == position)) {
      return;
    }
    var change = new Change(position, squaredChord, dueMillis);
    changes.add(change);
    if (current.size() == subscription.k()) {
      current.removeLast();
    }
    current.add(change);
    current.sort(NEAREST);
    if (current.size() == subscription.k()) {
      bound = current.getLast().squaredChord();
    }
  }

  /** Returns the squared chord that a post must be below to enter the result. */
  double bound() {
    return bound;
  }

  /** Returns the result as of a position. */
  List<Change> resultAt(long position) {
    return changes.stream()
        .takeWhile(change -> change.position() <= position)
        .sorted(NEAREST)
        .limit(subscription.k())
        .toList();
  }
}
