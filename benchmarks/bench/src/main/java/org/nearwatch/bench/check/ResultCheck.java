package org.nearwatch.bench.check;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.nearwatch.bench.check.Truth.Change;
import org.nearwatch.bench.report.Report.Shown;
import org.nearwatch.bench.report.Violations;
import org.nearwatch.bench.report.Violations.Promise;
import org.nearwatch.workload.Post;
import org.nearwatch.workload.Spelling;
import org.nearwatch.workload.Tidewell;

/** Holds everything that a subscription was shown to its true history. */
final class ResultCheck {
  /** Distances this close may rank either way, since two right formulas round differently. */
  private static final double TIE_METERS = 1e-6;

  private final Tidewell tidewell;
  private final Ledger ledger;
  private final Violations violations;

  ResultCheck(Tidewell tidewell, Ledger ledger, Violations violations) {
    this.tidewell = tidewell;
    this.ledger = ledger;
    this.violations = violations;
  }

  void check(Truth truth, List<Watch> watches) {
    for (Shown read : truth.checked.reads()) {
      checkShown(truth, read, "a read", truth.checked.droppedAt() - 1);
    }
    for (Watch watch : watches) {
      List<Shown> events = watch.view().events();
      for (int i = 0; i < events.size() && !watch.isEnd(i); i++) {
        if (checkShown(truth, events.get(i), "an event", truth.checked.droppedAt())) {
          checkProgress(truth, events.get(i), watch.vouchedThrough(i));
        }
      }
    }
  }

  boolean checkShown(Truth truth, Shown shown, String source, long lastPosition) {
    for (int i = 0; i < shown.bodies().length; i += 2) {
      if (ledger.postAt(shown.bodies()[i]) != shown.bodies()[i + 1]) {
        violations.add(
            Promise.STORED_ONCE,
            "%s shows post %d at position %d, where it was not acknowledged"
                .formatted(source, shown.bodies()[i + 1], shown.bodies()[i]));
      }
    }
    if (shown.position() > lastPosition) {
      violations.add(
          Promise.ENDS, "%s had %s at %d".formatted(name(truth), source, shown.position()));
      return false;
    }
    if (shown.position() < truth.checked.position()
        || !agrees(truth, shown.order(), shown.position())) {
      violations.add(Promise.EXACT, difference(truth, source, shown.order(), shown.position()));
      return false;
    }
    return true;
  }

  /** A post that left a result never returns, so what holds at both ends holds in between. */
  private void checkProgress(Truth truth, Shown shown, long vouched) {
    if (vouched > truth.checked.droppedAt()) {
      violations.add(
          Promise.ENDS, "%s had no end before the progress at %d".formatted(name(truth), vouched));
    } else if (vouched != shown.position() && !agrees(truth, shown.order(), vouched)) {
      violations.add(Promise.PROGRESS, difference(truth, "a progress", shown.order(), vouched));
    }
  }

  private boolean agrees(Truth truth, long[] order, long position) {
    List<Change> expected = truth.resultAt(position);
    if (expected.size() != order.length) {
      return false;
    }
    for (int i = 0; i < order.length; i++) {
      if (order[i] != expected.get(i).position()
          && !(order[i] <= position
              && tiesWith(truth, order[i], expected.get(i))
              && Arrays.stream(order).distinct().count() == order.length)) {
        return false;
      }
    }
    return true;
  }

  private boolean tiesWith(Truth truth, long shownPosition, Change expected) {
    long number = ledger.postAt(shownPosition);
    if (number == Ledger.NO_POST || shownPosition <= truth.checked.position()) {
      return false;
    }
    Post shown = tidewell.post(number);
    Post right = tidewell.post(ledger.postAt(expected.position()));
    List<String> words = Spelling.of(shown.words());
    boolean mentions =
        Arrays.stream(truth.subscription.phrases())
            .anyMatch(phrase -> Collections.indexOfSubList(words, Spelling.of(phrase)) >= 0);
    boolean samePlace = shown.latE7() == right.latE7() && shown.lonE7() == right.lonE7();
    double meters = truth.location.metersTo(Point.at(shown.latE7(), shown.lonE7()));
    return mentions
        && !samePlace
        && Math.abs(meters - Point.meters(expected.squaredChord())) <= TIE_METERS;
  }

  private static String difference(Truth truth, String source, long[] order, long position) {
    return "%s: %s at %d says %s, brute force says %s"
        .formatted(
            name(truth),
            source,
            position,
            Arrays.toString(order),
            truth.resultAt(position).stream().map(Change::position).toList());
  }

  static String name(Truth truth) {
    long droppedAt = truth.checked.droppedAt();
    return "subscription %d (%s, k %d, made at %d%s)"
        .formatted(
            truth.checked.number(),
            truth.subscription.keywords(),
            truth.subscription.k(),
            truth.checked.position(),
            droppedAt == Long.MAX_VALUE ? "" : ", dropped at " + droppedAt);
  }
}
