package org.nearwatch.bench.check;

import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import org.nearwatch.bench.report.Report;
import org.nearwatch.bench.report.Report.Counter;
import org.nearwatch.bench.report.Report.Refusal;
import org.nearwatch.bench.report.Report.Shown;
import org.nearwatch.bench.report.Violations;
import org.nearwatch.bench.report.Violations.Promise;
import org.nearwatch.workload.Tidewell;
import org.nearwatch.workload.WorkloadOptions;

/** Decides whether a run counts. */
public final class Gate {
  /** A run that checked fewer, though it watched enough, has shown too little to pass. */
  private static final int LEAST_CHECKED = 2_000;

  /** The cluster may go on refusing posts while it works off what a burst left. */
  private static final int BURST_RECOVERY_SECONDS = 30;

  /**
   * How much was checked.
   *
   * @param subscriptions those that were watched from their start
   * @param unclaimedPositions positions that no acknowledgement named: the cluster's own records,
   *     and where a doubled write would stand
   */
  public record Coverage(
      long subscriptions,
      long lateWatches,
      long unwatchedReads,
      long events,
      long reads,
      long writes,
      long feedRecords,
      long unclaimedPositions) {}

  /** The outcome. The run counts if there are no violations. */
  public record Verdict(
      Violations violations,
      Coverage coverage,
      ChangeWaits freshness,
      ChangeCheck.Summary changes) {}

  private Gate() {}

  /** Checks the reports of all shares of a run, share 0 first, on all cores. */
  public static Verdict judge(List<Report> reports, Progress progress) {
    progress.begin("ordering the acknowledgements", reports.size());
    var tidewell = new Tidewell(reports.getFirst().workload());
    var ledger =
        new AckLedger(
            reports.stream().flatMap(r -> r.stored().stream()).toList(), tidewell.lives());
    List<StreamView> allWatches =
        reports.stream()
            .flatMap(r -> r.streams().stream())
            .flatMap(stream -> StreamView.allOf(stream).stream())
            .toList();
    var departures = new Departures(tidewell, ledger, reports, allWatches);
    progress.begin("checking the feed", reports.size());
    var violations = new Violations();
    var feedCheck = new AckCheck(tidewell, ledger, departures, violations);
    long unclaimed = feedCheck.checkPositions();
    for (Report report : reports) {
      violations.addAll(report.violations());
      report.feed().forEach(feedCheck::check);
      checkRefusals(report, violations);
      progress.advance(1);
    }

    long loadedAt = reports.stream().mapToLong(Gate::loadedAt).min().orElseThrow();
    List<TrueHistory> truths =
        reports.stream()
            .flatMap(r -> r.checked().stream())
            .map(c -> new TrueHistory(c, tidewell.subscription(c.number()), loadedAt))
            .toList();
    BruteForce.replay(tidewell, ledger, departures, truths, progress);
    Map<Long, List<StreamView>> watches =
        allWatches.stream().collect(groupingBy(watch -> watch.view().number()));
    var resultCheck = new ResultCheck(tidewell, ledger, departures, violations);
    var freshness = new ChangeWaits(reports.getFirst(), tidewell, violations);
    progress.begin("comparing results", truths.size());
    truths.parallelStream()
        .forEach(
            truth -> {
              List<StreamView> own = watches.getOrDefault(truth.checked.number(), List.of());
              resultCheck.check(truth, own);
              freshness.measure(truth, own);
              progress.advance(1);
            });
    var expiries = new ExpiryCheck(ledger, departures, reports);
    progress.begin("checking expiries", truths.size());
    for (TrueHistory truth : truths) {
      expiries.add(truth, watches.getOrDefault(truth.checked.number(), List.of()));
      progress.advance(1);
    }
    expiries.judge(violations);

    List<Shown> events = allWatches.stream().flatMap(w -> w.view().events().stream()).toList();
    long lateWatches =
        truths.stream()
            .filter(t -> t.checked.lateWatchMillis() > 0 && watches.containsKey(t.checked.number()))
            .count();
    var coverage =
        new Coverage(
            watches.size() - lateWatches,
            lateWatches,
            truths.stream()
                .filter(truth -> !watches.containsKey(truth.checked.number()))
                .mapToLong(truth -> truth.checked.reads().size())
                .sum(),
            events.size(),
            truths.stream().mapToLong(truth -> truth.checked.reads().size()).sum(),
            ledger.runs().stream().mapToLong(Report.Stored::count).sum(),
            reports.stream()
                .flatMap(r -> r.feed().stream())
                .flatMap(piece -> piece.records().stream())
                .mapToLong(Report.FeedRecord::position)
                .distinct()
                .count(),
            unclaimed);
    checkCoverage(reports, coverage, events, violations);
    ChangeCheck.Summary changes =
        ChangeCheck.judge(reports, truths, watches, resultCheck, violations);
    return new Verdict(violations, coverage, freshness, changes);
  }

  /** Returns the last position that a share had been told before it began to watch and read. */
  private static long loadedAt(Report report) {
    return report.stored().stream()
        .filter(run -> run.ackMillis() < report.times().loadedMillis())
        .mapToLong(run -> run.end() - 1)
        .max()
        .orElse(0);
  }

  private static void checkCoverage(
      List<Report> reports, Coverage coverage, List<Shown> events, Violations violations) {
    long watched =
        reports.stream()
            .mapToLong(r -> r.effort().counts().getOrDefault(Counter.WATCHED, 0L))
            .sum();
    if (coverage.subscriptions() < Math.min(LEAST_CHECKED, watched)) {
      violations.add(
          Promise.ENOUGH_CHECKED,
          "only %d of %d watched subscriptions were checked"
              .formatted(coverage.subscriptions(), watched));
    }
    if (events.stream().allMatch(event -> event.order().length == 0)) {
      violations.add(Promise.ENOUGH_CHECKED, "no checked subscription was shown a match");
    }
    if (coverage.feedRecords() == 0) {
      violations.add(Promise.ENOUGH_CHECKED, "nothing could be read back from /v1/feed");
    }
  }

  private static void checkRefusals(Report report, Violations violations) {
    for (Refusal refusal : report.refusals()) {
      if (!isExcused(refusal, report)) {
        violations.add(
            Promise.ACCEPTS,
            "%s: %s, %d times, %d s after the start (say --faults if you caused any)"
                .formatted(refusal.call(), refusal.reason(), refusal.count(), refusal.second()));
      }
    }
  }

  private static boolean isExcused(Refusal refusal, Report report) {
    // Giving up on silence is the client's choice, and shows in the waits instead.
    if (report.run().faults
        || report.isAmongLaterFaults(refusal)
        || refusal.reason().equals("silent")
        || refusal.call().equals("flood")
        || refusal.call().equals("slow watch")) {
      return true;
    }
    boolean pushedBack = refusal.reason().equals("429");
    double seconds = refusal.second() - report.times().runMillis() / 1e3;
    if (seconds < 0) {
      return pushedBack || !refusal.call().equals("write"); // Matchers may lag while loading.
    }
    WorkloadOptions workload = report.workload();
    return pushedBack
        && workload.burstRate > 0
        && seconds + 1 > workload.burstAt
        && seconds < workload.burstAt + workload.burstSeconds + BURST_RECOVERY_SECONDS;
  }
}
