package org.nearwatch.bench.figures;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.nearwatch.bench.check.ChangeCheck;
import org.nearwatch.bench.check.ChangeWaits.Kind;
import org.nearwatch.bench.check.Gate.Coverage;
import org.nearwatch.bench.report.Latencies.Summary;
import org.nearwatch.bench.report.Report.Counter;
import org.nearwatch.bench.report.Violations.Broken;
import org.nearwatch.bench.report.Violations.Promise;

/** The figures as text. Scripts read the last line, so it only ever gains figures and keys. */
public final class Printout {
  /** With less than this share of its stock, a run is not of the size that was asked for. */
  private static final double ENOUGH_STOCK = 0.9;

  private final PrintWriter out;

  /** Makes a printout to a writer. */
  public Printout(PrintWriter out) {
    this.out = out;
  }

  /** Prints everything, and last the headline as a sentence or as JSON. */
  public void print(RunFigures figures, boolean json) {
    line("");
    printSetting(figures);
    printWaits(figures);
    printChanges(figures.changes());
    printCluster(figures.cluster());
    printVolume(figures);
    figures.warnings().forEach(this::printWarning);
    printViolations(figures.violations());
    line(json ? headlineJson(figures) : headline(figures));
  }

  /** Prints a sign that the load generator was the bottleneck. */
  public void printWarning(String warning) {
    line("LOAD GENERATOR AT ITS LIMIT: " + warning);
  }

  /** Prints each broken promise with its examples. */
  public void printViolations(Map<Promise, Broken> violations) {
    violations.forEach(
        (promise, broken) -> {
          line(format("BROKEN %s, %,d times", label(promise), broken.count()));
          broken.examples().forEach(example -> line("  " + example));
        });
  }

  private void printSetting(RunFigures figures) {
    line(
        format(
            "%s, seed %d, %,d subscriptions, %,d posts/s offered, churn %,d/s, surge %,d,"
                + " progress_ms %d, %d s measured",
            figures.workload().wording.shape.name().toLowerCase(Locale.ROOT),
            figures.workload().seed,
            figures.workload().subscriptions,
            figures.workload().postRate,
            figures.workload().churn,
            (long) figures.workload().surge * figures.workload().surgeCrowds,
            figures.run().progressMillis,
            figures.run().measure));
    line(
        format(
            "loaded in %.1f s beside %,d posts/s; watchers had their results at %.1f s",
            figures.loadSeconds(), figures.workload().loadPostRate, figures.caughtUpSeconds()));
    if (figures.run().flood > 0) {
      line(
          format(
              "a flood on %d connections stored %,d posts/s",
              figures.run().flood,
              figures.counts().getOrDefault(Counter.FLOOD_POSTS, 0L) / figures.run().measure));
    }
    long stock = figures.workload().market.stock;
    if (stock > 0) {
      line(
          format(
              "%,d posts of a stock of %,d were live when traffic began%s",
              figures.livePosts(),
              stock,
              figures.livePosts() < ENOUGH_STOCK * stock
                  ? "; LOADING WAS LATE, so lower --stock-rate"
                  : ""));
    }
    line(
        figures.shares() == 1
            ? "all times are from one clock"
            : format(
                "%d shares, whose clocks differ by at most %.1f ms",
                figures.shares(), figures.clockErrorMillis()));
  }

  private void printWaits(RunFigures figures) {
    line(
        format(
            "%n%-34s %12s %7s %7s %7s %14s",
            "milliseconds", "samples", "p50", "p99", "max", "worst 5 s p99"));
    figures.freshness().forEach((kind, summary) -> row("freshness, " + label(kind), summary));
    row("acknowledgement", figures.acknowledgement());
    row("the same, of subscribes (door)", figures.door());
    row("subscribe to first result", figures.firstResult());
    row("the same, with existing", figures.firstResultWithExisting());
    row("default read", figures.read());
    row("the same, of the unwatched", figures.unwatchedRead());
    row("late watch to first result", figures.lateWatch());
    row("load generator's own lateness", figures.generator().loopLag());
    line("");
  }

  private void row(String name, Summary s) {
    if (s.count() > 0) {
      line(
          format(
              "%-34s %,12d %7d %7d %7d %14d",
              name, s.count(), s.p50(), s.p99(), s.max(), s.worstFiveSecondsP99()));
    }
  }

  private void printChanges(ChangeCheck.Summary changes) {
    if (changes.parts() > 0) {
      line(
          format(
              "all changes, in %d parts: %,.0f a second, %.1f MB a second, %,d checked;"
                  + " a match came after %s%s",
              changes.parts(),
              changes.changesPerSecond(),
              changes.bytesPerSecond() / 1e6,
              changes.checkedChanges(),
              changes.waits(),
              changes.catchUpMillis() == 0
                  ? ""
                  : format("; caught up %,d ms after returning", changes.catchUpMillis())));
    }
  }

  private void printCluster(ClusterFigures cluster) {
    line(
        format(
            "busiest of %d matchers over the mean, worst (median) 10 s: %.2f (%.2f) by CPU, %.2f"
                + " (%.2f) by counted work, at %.0f%% of a core each",
            cluster.matchers(),
            cluster.balanceByCpu(),
            cluster.medianBalanceByCpu(),
            cluster.balanceByWork(),
            cluster.medianBalanceByWork(),
            100 * cluster.matcherCpuUse()));
    ClusterFigures.Machines machines = cluster.machines();
    if (machines.count() > 1) {
      line(
          format(
              "busiest of %d machines over the mean, worst (median) 10 s: %.2f (%.2f) by all roles'"
                  + " CPU, %.2f (%.2f) by counted matching, at %.2f cores each",
              machines.count(),
              machines.balanceByCpu(),
              machines.medianBalanceByCpu(),
              machines.balanceByWork(),
              machines.medianBalanceByWork(),
              machines.cpuUse()));
    }
    line(
        format(
            "fan-out %.2f, %d moves, %d s not healthy, expected load within %.0f%% of CPU time for"
                + " nine matchers in ten",
            cluster.fanOut(),
            cluster.moves(),
            cluster.unhealthySeconds(),
            100 * cluster.modelError()));
    if (cluster.fillsPerSecond() > 0) {
      line(format("%,.0f fills a second", cluster.fillsPerSecond()));
    }
    line(format("CPU seconds: %.1f (%s)", cluster.totalCpuSeconds(), cpuByRole(cluster)));
  }

  private static String cpuByRole(ClusterFigures cluster) {
    return cluster.cpuSeconds().entrySet().stream()
        .map(e -> format("%s %.1f", e.getKey(), e.getValue()))
        .collect(Collectors.joining(", "));
  }

  private void printVolume(RunFigures figures) {
    Map<Counter, Long> counts = figures.counts();
    line(
        "whole run: "
            + counts.entrySet().stream()
                .filter(e -> e.getValue() > 0)
                .map(e -> format("%,d %s", e.getValue(), label(e.getKey())))
                .collect(Collectors.joining(", ")));
    line(
        format(
            "refusals: %s; longest pause in acknowledgements %d ms",
            figures.refusals().isEmpty() ? "none" : figures.refusals(),
            figures.longestWritePauseMillis()));
    line(
        format(
            "load generator: busiest share used %.0f%% of its cores, and took up to %.1f MB/s of"
                + " events",
            100 * figures.generator().cpuUse(), figures.generator().peakMegabytesPerSecond()));
    Coverage checked = figures.checked();
    line(
        format(
            "checked: %,d events and %,d reads (%,d of the unwatched), of %,d watched subscriptions"
                + " and %,d late watches; %,d writes, %,d read back from the feed; %,d positions"
                + " not ours",
            checked.events(),
            checked.reads(),
            checked.unwatchedReads(),
            checked.subscriptions(),
            checked.lateWatches(),
            checked.writes(),
            checked.feedRecords(),
            checked.unclaimedPositions()));
  }

  private static String headline(RunFigures figures) {
    Summary all = figures.freshnessOf(Kind.ALL);
    ClusterFigures cluster = figures.cluster();
    return format(
        "gate %s: p99 %d ms, max %d ms; first results p99 %d ms; %d refusals;%s freshness p50 %d"
            + " ms, p99 %d ms, max %d ms, worst 5 s %d ms; ack p99 %d ms; %d posts/s; balance %.2f;"
            + " fan-out %.2f; %d moves; %.1f CPU seconds (%s)%s",
        figures.passed() ? "passed" : "FAILED",
        figures.p99(),
        figures.max(),
        figures.anyFirstResult().p99(),
        figures.refusedAfterLoading(),
        p99IfAny("unwatched reads", figures.unwatchedRead())
            + p99IfAny("late watches", figures.lateWatch()),
        all.p50(),
        all.p99(),
        all.max(),
        all.worstFiveSecondsP99(),
        figures.acknowledgement().p99(),
        figures.postsPerSecond(),
        cluster.balanceByCpu(),
        cluster.fanOut(),
        cluster.moves(),
        cluster.totalCpuSeconds(),
        cpuByRole(cluster),
        figures.warnings().isEmpty() ? "" : "; load generator at its limit");
  }

  private static String p99IfAny(String name, Summary waits) {
    return waits.count() == 0 ? "" : format(" %s p99 %d ms;", name, waits.p99());
  }

  private static String headlineJson(RunFigures figures) {
    Summary all = figures.freshnessOf(Kind.ALL);
    ClusterFigures cluster = figures.cluster();
    ObjectNode cpuByRole = JsonNodeFactory.instance.objectNode();
    cluster.cpuSeconds().forEach((role, seconds) -> cpuByRole.put(role, rounded(seconds)));
    return JsonNodeFactory.instance
        .objectNode()
        .put("gate_passed", figures.passed())
        .put("freshness_p50_ms", all.p50())
        .put("freshness_p99_ms", all.p99())
        .put("freshness_max_ms", all.max())
        .put("worst_5s_p99_ms", all.worstFiveSecondsP99())
        .put(
            "worst_5s_outside_surge_p99_ms",
            figures.freshnessOf(Kind.OUTSIDE_SURGE).worstFiveSecondsP99())
        .put("ack_p99_ms", figures.acknowledgement().p99())
        .put("first_result_p99_ms", figures.firstResult().p99())
        .put("posts_per_second", figures.postsPerSecond())
        .put("load_seconds", rounded(figures.loadSeconds()))
        .put("balance_by_cpu", rounded(cluster.balanceByCpu()))
        .put("balance_by_work", rounded(cluster.balanceByWork()))
        .put("machine_balance_by_cpu", rounded(cluster.machines().balanceByCpu()))
        .put("fan_out", rounded(cluster.fanOut()))
        .put("moves", cluster.moves())
        .put("cpu_seconds", rounded(cluster.totalCpuSeconds()))
        .put("generator_at_limit", !figures.warnings().isEmpty())
        .put("post_p99_ms", figures.freshnessOf(Kind.POST).p99())
        .put("edit_p99_ms", figures.freshnessOf(Kind.EDIT).p99())
        .put("withdrawal_p99_ms", figures.freshnessOf(Kind.WITHDRAWAL).p99())
        .put("expiry_p99_ms", figures.freshnessOf(Kind.EXPIRY).p99())
        .put("first_result_with_existing_p99_ms", figures.firstResultWithExisting().p99())
        .put("heap_max_ms", figures.freshnessOf(Kind.HEAP).max())
        .put("bystanders_p99_ms", figures.freshnessOf(Kind.BYSTANDERS).p99())
        .put("fills_per_second", Math.round(cluster.fillsPerSecond()))
        .put("live_posts", figures.livePosts())
        .put("p99_ms", figures.p99())
        .put("max_ms", figures.max())
        .put("door_p99_ms", figures.door().p99())
        .put("any_first_result_p99_ms", figures.anyFirstResult().p99())
        .put("refusals", figures.refusedAfterLoading())
        .put("unwatched_read_p99_ms", figures.unwatchedRead().p99())
        .put("late_watch_p99_ms", figures.lateWatch().p99())
        .set("cpu_seconds_by_role", cpuByRole)
        .toString();
  }

  private static double rounded(double value) {
    return Math.round(value * 100) / 100.0;
  }

  static String label(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not a dependency.
  static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }

  private void line(String text) {
    out.println(text);
    out.flush();
  }
}
