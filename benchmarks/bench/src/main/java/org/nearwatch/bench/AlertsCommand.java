package org.nearwatch.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nearwatch.bench.alerts.AlertFigures;
import org.nearwatch.bench.alerts.AlertRun;
import org.nearwatch.bench.alerts.AlertRunOptions;
import org.nearwatch.bench.http.TargetGateways;
import org.nearwatch.cli.user.Credentials;
import org.nearwatch.workload.AlertLoad;
import org.nearwatch.workload.AlertOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code nearwatch bench alerts}. */
@Command(
    name = "alerts",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    abbreviateSynopsis = true,
    defaultValueProvider = AlertsCommand.Layout.class,
    description = {
      "Put listings past searches that alert, time the alerts, and check them by brute force.",
      "Without --url it starts a cluster of its own. With it, no other search may alert there.",
      "Exits with 0 if the gate passed, 1 if it failed, and 2 if the run could not be made."
    })
final class AlertsCommand implements Callable<Integer> {
  /** A store node for each shard, and matchers for the tenth of the searches that have results. */
  static final class Layout implements IDefaultValueProvider {
    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
      boolean isCount =
          argument instanceof OptionSpec option
              && List.of("--stores", "--matchers").contains(option.longestName());
      return isCount ? "4" : null;
    }
  }

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      description = "The gateways of a running cluster.")
  List<URI> urls = new ArrayList<>();

  @Mixin Credentials credentials;
  @Mixin LocalCluster.Options local;
  @Mixin AlertOptions sizes;
  @Mixin AlertRunOptions run;
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    try {
      run.validate();
      var load = new AlertLoad(sizes, run.settle, run.settle + run.measure);
      boolean passed =
          urls.isEmpty()
              ? onOwnCluster(load, out)
              : new AlertFigures(perform(urls, load, out), out).conclude();
      return passed ? Output.GATE_PASSED : Output.GATE_FAILED;
    } catch (IOException | IllegalArgumentException e) {
      spec.commandLine().getErr().println("bench: " + e.getMessage());
      return Output.NO_VERDICT;
    }
  }

  private boolean onOwnCluster(AlertLoad load, PrintWriter out)
      throws IOException, InterruptedException {
    AlertRun finished;
    var cluster = new LocalCluster(local);
    try (cluster) {
      finished = perform(cluster.awaitGateways(out), load, out);
    }
    boolean passed = new AlertFigures(finished, out).conclude();
    if (passed) {
      cluster.discard();
    }
    return passed;
  }

  private AlertRun perform(List<URI> gateways, AlertLoad load, PrintWriter out)
      throws IOException, InterruptedException {
    var targets =
        new TargetGateways(
            gateways, credentials.token, credentials.authority, /* expectFaults= */ false);
    return AlertRun.perform(load, run, targets, out);
  }
}
