package org.nearwatch.lab.delivery;

import java.io.PrintWriter;
import java.util.function.LongFunction;
import org.nearwatch.workload.Subscription;
import org.nearwatch.workload.Tidewell;
import org.nearwatch.workload.WorkloadOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Reports what one core can deliver on each side, for a trickle of newcomers and for a crowd. */
@Command(
    name = "delivery",
    description = "Time the matcher's and the gateway's side of delivery, each on one core.")
@SuppressWarnings("NullAway.Init") // Picocli sets the spec.
public final class DeliveryBench implements Runnable {
  private static final int ARRIVAL_SECONDS = 10;
  private static final int RUN_SECONDS = 15;

  @Spec private CommandSpec spec;

  @Option(names = "--seed", description = "Fixes the workload (${DEFAULT-VALUE}).")
  private long seed = 1;

  @Option(names = "--crowd", description = "Watched newcomers in the surge (${DEFAULT-VALUE}).")
  private int crowd = 100_000;

  @Option(names = "--stream-size", description = "Subscriptions a stream (${DEFAULT-VALUE}).")
  private int streamSize = 50;

  @Override
  public void run() {
    if (crowd < 1000 || crowd > 500_000 || streamSize < 1 || streamSize > 1000) {
      throw new ParameterException(
          spec.commandLine(),
          "--crowd must be 1000 to 500000 and --stream-size 1 to 1000, got %d and %d"
              .formatted(crowd, streamSize));
    }
    WorkloadOptions options = new WorkloadOptions();
    options.seed = seed;
    options.surge = crowd;
    Tidewell workload = new Tidewell(options);
    play(workload, workload::surgeSubscription, crowd / 10); // Warms the compiler up.
    PrintWriter out = spec.commandLine().getOut();
    out.printf(
        "%-9s %10s %10s %12s %9s %9s %14s %14s %12s%n",
        "traffic",
        "results",
        "progress",
        "link B/res.",
        "matcher s",
        "gateway s",
        "matcher res./s",
        "gateway ev./s",
        "worst lag ms");
    print(out, "trickle", play(workload, workload::subscription, 2500));
    print(out, "surge", play(workload, workload::surgeSubscription, crowd));
    out.flush();
  }

  private DeliveryRun.Totals play(Tidewell workload, LongFunction<Subscription> source, int count) {
    DeliveryRun run = new DeliveryRun(workload);
    long arrived = 0;
    for (int millis = 0; millis < RUN_SECONDS * 1000; millis += DeliveryRun.TICK_MILLIS) {
      long due = Math.min(count, (long) count * millis / (ARRIVAL_SECONDS * 1000));
      run.tick((int) (due - arrived), source, streamSize);
      arrived = due;
    }
    return run.totals();
  }

  private static void print(PrintWriter out, String name, DeliveryRun.Totals totals) {
    out.printf(
        "%-9s %,10d %,10d %12.0f %9.2f %9.2f %,14.0f %,14.0f %12d%n",
        name,
        totals.results(),
        totals.progresses(),
        (double) totals.linkBytes() / totals.results(),
        totals.matcherSeconds(),
        totals.gatewaySeconds(),
        totals.results() / totals.matcherSeconds(),
        (totals.results() + totals.progresses()) / totals.gatewaySeconds(),
        totals.worstProgressMillis());
  }
}
