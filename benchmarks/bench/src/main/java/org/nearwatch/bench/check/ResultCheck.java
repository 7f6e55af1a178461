package org.nearwatch.bench.check;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.nearwatch.bench.check.TrueHistory.Match;
import org.nearwatch.bench.report.Report.Shown;
import org.nearwatch.bench.report.Violations;
import org.nearwatch.bench.report.Violations.Promise;
import org.nearwatch.workload.Attributes;
import org.nearwatch.workload.GeneratedPost;
import org.nearwatch.workload.Spelling;
import org.nearwatch.workload.Tidewell;

/** Holds everything that a subscription was shown to its true history. */
final class ResultCheck {
  /** Distances this close may rank either way, since two right formulas round differently. */
  private static final double TIE_METERS = 1e-6;

  private final Tidewell tidewell;
  private final AckLedger ledger;
  private final Departures departures;
  private final Violations violations;

  ResultCheck(Tidewell tidewell, AckLedger ledger, Departures departures, Violations violations) {
    this.tidewell = tidewell;
    this.ledger = ledger;
    this.departures = departures;
    this.violations = violations;
  }

  void check(TrueHistory truth, List<StreamView> watches) {
    for (Shown read : truth.checked.reads()) {
      checkShown(truth, read, "a read", truth.checked.droppedAt() - 1);
    }
    for (StreamView watch : watches) {
      List<Shown> events = watch.view().events();
      for (int i = 0; i < events.size() && !watch.isEnd(i); i++) {
        if (checkShown(truth, events.get(i), "an event", truth.checked.droppedAt())) {
          checkProgress(truth, watch, i);
        }
      }
    }
  }

  boolean checkShown(TrueHistory truth, Shown shown, String source, long lastPosition) {
    for (int i = 0; i < shown.bodies().length; i += 2) {
      long post = ledger.postAt(shown.bodies()[i]);
      if (post == AckLedger.NO_POST || tidewell.lives().versionOf(post) != shown.bodies()[i + 1]) {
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

  /** A post may come and go between two progress events, so each that follows a change is tried. */
  private void checkProgress(TrueHistory truth, StreamView watch, int event) {
    Shown shown = watch.view().events().get(event);
    long vouched = watch.vouchedThrough(event);
    if (vouched > truth.checked.droppedAt()) {
      violations.add(
          Promise.ENDS, "%s had no end before the progress at %d".formatted(name(truth), vouched));
      return;
    }
    truth.changes.stream()
        .mapToLong(PostEvent::position)
        .filter(position -> position > shown.position() && position <= vouched)
        .map(position -> watch.progressPositions()[watch.firstProgressFrom(position)])
        .filter(progress -> !agrees(truth, shown.order(), progress))
        .findFirst()
        .ifPresent(
            at ->
                violations.add(
                    Promise.PROGRESS, difference(truth, "a progress", shown.order(), at)));
  }

  private boolean agrees(TrueHistory truth, long[] order, long position) {
    List<Match> expected = truth.resultAt(position);
    if (expected.size() != order.length) {
      return false;
    }
    for (int i = 0; i < order.length; i++) {
      if (order[i] != expected.get(i).position()
          && !(order[i] <= position
              && tiesWith(truth, order[i], expected.get(i), position)
              && Arrays.stream(order).distinct().count() == order.length)) {
        return false;
      }
    }
    return true;
  }

  private boolean tiesWith(TrueHistory truth, long shownPosition, Match expected, long position) {
    long number = ledger.postAt(shownPosition);
    if (number == AckLedger.NO_POST
        || shownPosition <= truth.since()
        || departures.of(number, shownPosition).position() <= position) {
      return false;
    }
    GeneratedPost shown = tidewell.post(number);
    GeneratedPost right = tidewell.post(ledger.postAt(expected.position()));
    List<String> words = Spelling.of(shown.words());
    boolean mentions =
        Arrays.stream(truth.subscription.phrases())
            .anyMatch(phrase -> Collections.indexOfSubList(words, Spelling.of(phrase)) >= 0);
    boolean samePlace = shown.latE7() == right.latE7() && shown.lonE7() == right.lonE7();
    double meters = truth.location.metersTo(Point.at(shown.latE7(), shown.lonE7()));
    Attributes attributes = tidewell.attributes(number);
    return mentions
        && (attributes == null || truth.subscription.filter().passes(attributes))
        && !samePlace
        && Math.abs(meters - Point.meters(expected.squaredChord())) <= TIE_METERS;
  }

  private static String difference(TrueHistory truth, String source, long[] order, long position) {
    return "%s: %s at %d says %s, brute force says %s"
        .formatted(
            name(truth),
            source,
            position,
            Arrays.toString(order),
            truth.resultAt(position).stream().map(Match::position).toList());
  }

  static String name(TrueHistory truth) {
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
