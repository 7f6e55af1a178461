package org.nearwatch.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nearwatch.bench.figures.Printout;
import org.nearwatch.bench.figures.RunFigures;
import org.nearwatch.bench.http.TargetGateways;
import org.nearwatch.bench.load.Share;
import org.nearwatch.bench.load.ShareRun;
import org.nearwatch.bench.report.Report;
import org.nearwatch.bench.report.ReportFiles;
import org.nearwatch.bench.report.RunOptions;
import org.nearwatch.cli.user.Credentials;
import org.nearwatch.workload.MarketOptions;
import org.nearwatch.workload.Tidewell;
import org.nearwatch.workload.WorkloadOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code nearwatch bench}. Releases are compared by its defaults, so those never change. */
@Command(
    name = "bench",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    abbreviateSynopsis = true,
    defaultValueProvider = ShapeDefaults.class,
    subcommands = {MergeCommand.class, AlertsCommand.class},
    description = {
      "Drive a seeded workload through the API, check the answers against brute force, and"
          + " print freshness, balance and CPU time.",
      "Without --url it starts a cluster of its own, and stops it afterwards. No one else"
          + " may post its words, or write without an id or key.",
      "Exits with 0 if the gate passed, 1 if it failed, and 2 if the run could not be made."
    })
public final class BenchCommand implements Callable<Integer> {
  /** A start further from now is a mistake, such as a time in milliseconds. */
  private static final long START_AT_SLACK_SECONDS = 3_600;

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      description = "The gateways of a running cluster.")
  List<URI> urls = new ArrayList<>();

  @Mixin Credentials credentials;

  @Option(names = "--flood-token", description = "With keys: the token of the poster who floods.")
  @Nullable String floodToken;

  @Option(
      names = "--share",
      paramLabel = "I/N",
      description = "Send only part I of N, from 0, and write a report for `bench merge`.")
  String share = "0/1";

  @Option(
      names = "--start-at",
      paramLabel = "SECONDS",
      description = "When all shares begin, in seconds since 1970.")
  long startAt;

  @Mixin Output output;
  @Mixin LocalCluster.Options local;
  @Mixin RunOptions run;
  @Mixin WorkloadOptions workload;
  @Mixin ShapeDefaults.Scales scales;
  @Mixin MarketOptions market;
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    try {
      scales.validate(workload.wording.shape);
      run.validate();
      if (run.flood > 0 && credentials.token != null && floodToken == null) {
        throw new IllegalArgumentException("--flood needs --flood-token, since a token is given");
      }
      if (local.launcher != null && !urls.isEmpty()) {
        throw new IllegalArgumentException(
            "--launcher starts a cluster, so it cannot go with --url");
      }
      workload.market = market;
      var tidewell = new Tidewell(workload);
      Share part = Share.parse(share);
      if (part.count() > 1) {
        checkShareOptions();
      }
      output.prepare();
      if (urls.isEmpty()) {
        return onOwnCluster(tidewell, out);
      }
      Report report = perform(urls, tidewell, part, out);
      return part.count() == 1 ? output.conclude(List.of(report), out) : concludeShare(report, out);
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      spec.commandLine().getErr().println("bench: " + e.getMessage());
      return Output.NO_VERDICT;
    }
  }

  private void checkShareOptions() {
    if (urls.isEmpty() || output.directory == null) {
      throw new IllegalArgumentException("--share needs --url, --start-at and --out");
    }
    long now = Instant.now().getEpochSecond();
    WorkloadOptions.require(
        "--start-at",
        (double) startAt,
        (double) (now - START_AT_SLACK_SECONDS),
        (double) (now + START_AT_SLACK_SECONDS));
  }

  private int onOwnCluster(Tidewell tidewell, PrintWriter out)
      throws IOException, InterruptedException {
    Report report;
    var cluster = new LocalCluster(local);
    try (cluster) {
      report = perform(cluster.awaitGateways(out), tidewell, Share.WHOLE, out);
    }
    int exitCode = output.conclude(List.of(report), out);
    if (exitCode == Output.GATE_PASSED) {
      cluster.discard();
    }
    return exitCode;
  }

  private Report perform(List<URI> gateways, Tidewell tidewell, Share part, PrintWriter out)
      throws IOException, InterruptedException {
    Report report =
        ShareRun.perform(
            new ShareRun.Request(
                new TargetGateways(
                    gateways, credentials.token, credentials.authority, run.expectsFaults()),
                new TargetGateways(
                    gateways, floodToken, credentials.authority, run.expectsFaults()),
                tidewell,
                run,
                part,
                startAt),
            out);
    if (output.directory != null) {
      out.println("wrote " + ReportFiles.write(report, output.directory));
    }
    return report;
  }

  private static int concludeShare(Report report, PrintWriter out) {
    var printout = new Printout(out);
    RunFigures.warningsOf(report).forEach(printout::printWarning);
    printout.printViolations(report.violations().byPromise());
    out.println(
        "share done; `nearwatch bench merge` on the reports of all shares checks the results and"
            + " gives the figures");
    out.flush();
    return report.violations().byPromise().isEmpty() ? Output.GATE_PASSED : Output.GATE_FAILED;
  }
}
