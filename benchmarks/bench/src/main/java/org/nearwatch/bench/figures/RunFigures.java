package org.nearwatch.bench.figures;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.nearwatch.bench.check.ChangeCheck;
import org.nearwatch.bench.check.ChangeWaits;
import org.nearwatch.bench.check.ChangeWaits.Kind;
import org.nearwatch.bench.check.Gate;
import org.nearwatch.bench.check.Progress;
import org.nearwatch.bench.report.Latencies;
import org.nearwatch.bench.report.Latencies.Summary;
import org.nearwatch.bench.report.Report;
import org.nearwatch.bench.report.Report.Counter;
import org.nearwatch.bench.report.Report.Op;
import org.nearwatch.bench.report.Report.Stored;
import org.nearwatch.bench.report.RunOptions;
import org.nearwatch.bench.report.Violations.Broken;
import org.nearwatch.bench.report.Violations.Promise;
import org.nearwatch.workload.Schedule;
import org.nearwatch.workload.Tidewell;
import org.nearwatch.workload.WorkloadOptions;

/**
 * All figures of a run. Waits and rates are of the measured time; counts are of the whole run.
 *
 * @param livePosts the stock, less what was due to expire before the run began
 * @param postsPerSecond posts acknowledged within the measured time, over its length
 * @param door from when each subscribe was due to its acknowledgement
 * @param anyFirstResult of newcomers with and without {@code existing} together
 * @param lateWatch from when a watch of an unwatched subscription was due to its first result
 * @param longestWritePauseMillis the longest time in which no write was acknowledged to any share
 * @param refusals by call and reason
 * @param warnings reasons to think that the load generator, and not the cluster, set a figure
 */
public record RunFigures(
    WorkloadOptions workload,
    RunOptions run,
    int shares,
    double clockErrorMillis,
    Map<Promise, Broken> violations,
    Gate.Coverage checked,
    ChangeCheck.Summary changes,
    double loadSeconds,
    double caughtUpSeconds,
    long livePosts,
    long postsPerSecond,
    Map<Kind, Summary> freshness,
    Summary acknowledgement,
    Summary door,
    int longestWritePauseMillis,
    Summary anyFirstResult,
    Summary firstResult,
    Summary firstResultWithExisting,
    Summary read,
    Summary unwatchedRead,
    Summary lateWatch,
    Map<String, Long> refusals,
    long refusedAfterLoading,
    Map<Counter, Long> counts,
    ClusterFigures cluster,
    Generator generator,
    List<String> warnings,
    List<Second> timeline) {
  /** Above it the bench's own threads wait for cores, and that counts as the cluster's delay. */
  private static final double BUSY_CPU_USE = 0.8;

  /** A whole tick of the log, which would show in the figures. */
  private static final int LATE_P99_MILLIS = 20;

  /** A twentieth of the promised freshness, which would show in the worst waits. */
  private static final int LATE_WORST_MILLIS = 100;

  /** The load generator's own effort: CPU use and bytes are those of its busiest share. */
  public record Generator(double cpuUse, double peakMegabytesPerSecond, Summary loopLag) {}

  /** One second after loading, by when its writes were due. */
  public record Second(int second, Summary acknowledgement, Map<Kind, Summary> freshness) {}

  /** Tells whether the run counts. */
  public boolean passed() {
    return violations.isEmpty();
  }

  /** Returns the freshness of one class. */
  public Summary freshnessOf(Kind kind) {
    return Objects.requireNonNull(freshness.get(kind));
  }

  /**
   * Returns the headline's p99. It is the worse of two, since in one pool the many changes of those
   * who got in would hide those who are kept out.
   */
  public int p99() {
    return Math.max(freshnessOf(Kind.ALL).p99(), door.p99());
  }

  /** Returns the longest wait for a change, at the door, or for a first result. */
  public int max() {
    return IntStream.of(
            freshnessOf(Kind.ALL).max(), door.max(), anyFirstResult.max(), lateWatch.max())
        .max()
        .orElseThrow();
  }

  /** Returns how many calls were refused or lost after loading, and before any later faults. */
  private static long refusedInRun(Report report) {
    return report.refusals().stream()
        .filter(refusal -> refusal.second() * 1000L >= report.times().runMillis())
        .filter(refusal -> !report.isAmongLaterFaults(refusal))
        .mapToLong(Report.Refusal::count)
        .sum();
  }

  /** Checks the reports of all shares, share 0 first, and computes the figures. */
  public static RunFigures of(List<Report> reports, Progress progress) {
    Gate.Verdict verdict = Gate.judge(reports, progress);
    Report first = reports.getFirst();
    int from = first.run().settle;
    int to = first.run().measuredUntil();
    int runMillis = first.times().runMillis();
    List<Stored> stored =
        reports.stream()
            .flatMap(r -> r.stored().stream())
            .filter(run -> !Schedule.inFlood(run.number()))
            .toList();
    Latencies acks = acknowledgements(stored, runMillis);
    List<Stored> posts = stored.stream().filter(run -> run.op() == Op.POST).toList();
    var refusals = new TreeMap<String, Long>();
    var counts = new EnumMap<Counter, Long>(Counter.class);
    for (Report report : reports) {
      report
          .refusals()
          .forEach(r -> refusals.merge(r.call() + " " + r.reason(), r.count(), Long::sum));
      report.effort().counts().forEach((counter, count) -> counts.merge(counter, count, Long::sum));
    }
    int fromMillis = runMillis + 1000 * from;
    int toMillis = runMillis + 1000 * to;
    Summary door =
        acknowledgements(
                stored.stream().filter(run -> run.op() == Op.SUBSCRIBE).toList(), runMillis)
            .summary(from, to);
    Latencies firstResults = joined(reports, Report::firstResults);
    firstResults.addAll(joined(reports, Report::firstResultsWithExisting));
    Summary anyFirstResult = firstResults.summary(from, to);
    Summary lateWatch = joined(reports, Report::lateWatches).summary(from, to);
    BiConsumer<String, Summary> requireFresh =
        (what, waits) -> {
          if (!first.run().faults && waits.max() > 1000L * first.run().maxWait) {
            verdict.violations().add(Promise.FRESH, "%s took %,d ms".formatted(what, waits.max()));
          }
        };
    requireFresh.accept("showing a change", verdict.freshness().of(Kind.ALL).summary(from, to));
    requireFresh.accept("a subscribe", door);
    requireFresh.accept("a newcomer's first result", anyFirstResult);
    requireFresh.accept("a late watch's first result", lateWatch);
    var tidewell = new Tidewell(first.workload());
    return new RunFigures(
        first.workload(),
        first.run(),
        reports.size(),
        // A post is timed on the clocks of two shares.
        reports.size() == 1 ? 0 : 2 * greatest(reports, r -> r.times().clockErrorMillis()),
        verdict.violations().byPromise(),
        verdict.coverage(),
        verdict.changes(),
        greatest(reports, r -> r.times().loadedMillis()) / 1e3,
        greatest(reports, r -> r.times().caughtUpMillis()) / 1e3,
        tidewell.lives().stockLeft(runMillis / 1e3 - tidewell.schedule().plannedLoadSeconds()),
        posts.stream()
                .filter(r -> r.ackMillis() >= fromMillis && r.ackMillis() < toMillis)
                .mapToLong(Stored::count)
                .sum()
            / (to - from),
        byKind(verdict.freshness(), from, to),
        acks.summary(from, to),
        door,
        longestPause(stored, fromMillis, toMillis),
        anyFirstResult,
        joined(reports, Report::firstResults).summary(from, to),
        joined(reports, Report::firstResultsWithExisting).summary(from, to),
        joined(reports, Report::reads).summary(from, to),
        joined(reports, Report::unwatchedReads).summary(from, to),
        lateWatch,
        refusals,
        reports.stream().mapToLong(RunFigures::refusedInRun).sum(),
        counts,
        ClusterFigures.of(first, acknowledgements(posts, runMillis)),
        new Generator(
            greatest(reports, r -> r.effort().cpuUse()),
            greatest(reports, r -> r.effort().peakMegabytesPerSecond()),
            joined(reports, r -> r.effort().loopLag()).summary(from, to)),
        reports.stream().flatMap(report -> warningsOf(report).stream()).toList(),
        IntStream.range(0, first.run().seconds())
            .mapToObj(
                s -> new Second(s, acks.summary(s, s + 1), byKind(verdict.freshness(), s, s + 1)))
            .toList());
  }

  /** Returns the signs that one share's own machine was the bottleneck. */
  public static List<String> warningsOf(Report report) {
    var warnings = new ArrayList<String>();
    Summary lag =
        report.effort().loopLag().summary(report.run().settle, report.run().measuredUntil());
    if (lag.p99() > LATE_P99_MILLIS || lag.worstFiveSecondsP99() > LATE_WORST_MILLIS) {
      warnings.add(
          "share %d ran late (p99 %d ms, %d ms in its worst 5 s), and the waits include that; give it more cores or use more shares"
              .formatted(report.share(), lag.p99(), lag.worstFiveSecondsP99()));
    }
    if (report.effort().cpuUse() > BUSY_CPU_USE) {
      warnings.add(
          "share %d used %.0f%% of its machine's cores"
              .formatted(report.share(), 100 * report.effort().cpuUse()));
    }
    long skipped = report.effort().counts().getOrDefault(Counter.SKIPPED_READS, 0L);
    if (skipped > 0) {
      warnings.add(
          "share %d skipped %,d reads, since too many were unanswered"
              .formatted(report.share(), skipped));
    }
    return warnings;
  }

  private static Latencies acknowledgements(List<Stored> stored, int runMillis) {
    var acks = new Latencies();
    for (Stored run : stored) {
      acks.add(
          Math.floorDiv(run.dueMillis() - runMillis, 1000),
          run.ackMillis() - run.dueMillis(),
          run.count());
    }
    return acks;
  }

  private static int longestPause(List<Stored> stored, int fromMillis, int toMillis) {
    int longest = 0;
    int previous = fromMillis;
    for (int millis :
        stored.stream()
            .mapToInt(Stored::ackMillis)
            .filter(m -> m >= fromMillis)
            .sorted()
            .toArray()) {
      longest = previous < toMillis ? Math.max(longest, millis - previous) : longest;
      previous = millis;
    }
    return longest;
  }

  private static Map<Kind, Summary> byKind(ChangeWaits freshness, int from, int to) {
    var summaries = new EnumMap<Kind, Summary>(Kind.class);
    for (Kind kind : Kind.values()) {
      summaries.put(kind, freshness.of(kind).summary(from, to));
    }
    return summaries;
  }

  private static Latencies joined(List<Report> reports, Function<Report, Latencies> part) {
    var all = new Latencies();
    reports.forEach(report -> all.addAll(part.apply(report)));
    return all;
  }

  private static double greatest(List<Report> reports, ToDoubleFunction<Report> value) {
    return reports.stream().mapToDouble(value).max().orElseThrow();
  }
}
