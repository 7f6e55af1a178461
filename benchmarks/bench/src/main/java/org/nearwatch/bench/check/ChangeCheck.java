package org.nearwatch.bench.check;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.nearwatch.bench.report.Following;
import org.nearwatch.bench.report.Following.Followed;
import org.nearwatch.bench.report.Latencies;
import org.nearwatch.bench.report.Report;
import org.nearwatch.bench.report.Report.Shown;
import org.nearwatch.bench.report.RunOptions;
import org.nearwatch.bench.report.Violations;
import org.nearwatch.bench.report.Violations.Promise;

/** Holds what the consumers of {@code /v1/changes} saw to the true histories. */
public final class ChangeCheck {
  /**
   * The figures of all consumers together.
   *
   * @param waits from a match's scheduled send to its first {@code added}
   * @param catchUpMillis that of the slowest, or 0 if they were never away
   */
  public record Summary(
      int parts,
      double changesPerSecond,
      double bytesPerSecond,
      long checkedChanges,
      Latencies.Summary waits,
      int catchUpMillis) {}

  private final boolean postsExpire;
  private final Map<Long, List<StreamView>> watches;
  private final ResultCheck results;
  private final Violations violations;
  private final Latencies waits = new Latencies();
  private final LongAdder checked = new LongAdder();

  private ChangeCheck(
      boolean postsExpire,
      Map<Long, List<StreamView>> watches,
      ResultCheck results,
      Violations violations) {
    this.postsExpire = postsExpire;
    this.watches = watches;
    this.results = results;
    this.violations = violations;
  }

  static Summary judge(
      List<Report> reports,
      List<TrueHistory> truths,
      Map<Long, List<StreamView>> watches,
      ResultCheck results,
      Violations violations) {
    var check =
        new ChangeCheck(
            reports.getFirst().workload().market.stock > 0, watches, results, violations);
    Map<Long, TrueHistory> byNumber =
        truths.stream().collect(Collectors.toMap(truth -> truth.checked.number(), truth -> truth));
    for (Report report : reports) {
      report.following().checked().parallelStream()
          .forEach(each -> check.check(report, each, requireNonNull(byNumber.get(each.number()))));
    }
    RunOptions run = reports.getFirst().run();
    if (run.followers > 0 && check.checked.sum() == 0) {
      violations.add(Promise.ENOUGH_CHECKED, "no checked subscription was in a change");
    }
    List<Following.Part> parts =
        reports.stream().flatMap(report -> report.following().parts().stream()).toList();
    return new Summary(
        parts.size(),
        parts.stream().mapToDouble(Following.Part::changes).sum() / run.measure,
        parts.stream().mapToDouble(Following.Part::bytes).sum() / run.measure,
        check.checked.sum(),
        check.waits.summary(run.settle, run.measuredUntil()),
        parts.stream().mapToInt(Following.Part::catchUpMillis).max().orElse(0));
  }

  private void check(Report report, Followed followed, TrueHistory truth) {
    Map<Long, Shown> firstAdded = new HashMap<>();
    for (Shown change : followed.changes()) {
      checked.increment();
      var _ = results.checkShown(truth, change, "a change", truth.checked.droppedAt() - 1);
      for (int i = 0; i < change.bodies().length; i += 2) {
        firstAdded.putIfAbsent(change.bodies()[i], change);
      }
    }
    for (PostEvent match : truth.changes) {
      Shown first = firstAdded.get(match.position());
      if (first != null
          && match.cause() != PostEvent.Cause.EXPIRY
          && match.dueMillis() >= report.times().runMillis()) {
        int second = (match.dueMillis() - report.times().runMillis()) / 1000;
        waits.add(second, first.millis() - match.dueMillis(), 1);
      }
    }
    List<Following.Part> parts = report.following().parts();
    if (followed.part() >= 0) {
      long[] progress = parts.get(followed.part()).progress();
      for (int i = 1; i < progress.length; i++) {
        requireAdded(truth, Math.max(progress[0], followed.after()), progress[i], i, firstAdded);
      }
    } else if (report.shares() == 1 && parts.stream().allMatch(p -> p.progress().length > 0)) {
      // Its part is not known, so it is held to the stretch that all parts have covered.
      long from = parts.stream().mapToLong(part -> part.progress()[0]).max().orElseThrow();
      long to =
          parts.stream().mapToLong(p -> p.progress()[p.progress().length - 1]).min().orElseThrow();
      requireAdded(truth, Math.max(from, followed.after()), to, 0, firstAdded);
    }
  }

  /** Between the results that a watcher held, {@link Departures} may put an expiry too early. */
  private boolean isKnownAt(TrueHistory truth, long position) {
    return !postsExpire
        || watches.getOrDefault(truth.checked.number(), List.of()).stream()
            .anyMatch(watch -> watch.vouchesFor(position));
  }

  private void requireAdded(
      TrueHistory truth, long after, long at, int progressBefore, Map<Long, Shown> firstAdded) {
    if (at >= truth.checked.droppedAt() || !isKnownAt(truth, at)) {
      return;
    }
    for (TrueHistory.Match match : truth.resultAt(at)) {
      Shown first = firstAdded.get(match.position());
      if (match.position() > after && (first == null || first.progressBefore() > progressBefore)) {
        violations.add(
            Promise.PROGRESS,
            "%s: no change had the match at %d before the progress at %d"
                .formatted(ResultCheck.name(truth), match.position(), at));
      }
    }
  }
}
