package org.nearwatch.lab.delivery;

import java.io.PrintWriter;
import java.util.function.LongFunction;
import org.nearwatch.workload.GeneratedSubscription;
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
  /** As long as the workload's surge takes to arrive. */
  private static final int ARRIVAL_SECONDS = 10;

  /** It goes on past the arrival, while the last results fill. */
  private static final int RUN_SECONDS = 15;

  private static final int PEAK_POSTS = 60_000;

  private static final int STANDING_WATCHES = 130_000;
  private static final int STANDING_SECONDS = 6;

  @Spec private CommandSpec spec;

  @Option(names = "--seed", description = "Fixes the workload (${DEFAULT-VALUE}).")
  private long seed = 1;

  @Option(names = "--crowd", description = "Watched newcomers in the surge (${DEFAULT-VALUE}).")
  private int crowd = 100_000;

  @Option(names = "--stream-size", description = "Subscriptions a stream (${DEFAULT-VALUE}).")
  private int streamSize = 50;

  @Option(names = "--surge-only", description = "Leave out the standing cost of large clusters.")
  private boolean surgeOnly;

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
    options.postRate = PEAK_POSTS;
    Tidewell workload = new Tidewell(options);
    play(workload, workload::surgeSubscription, crowd / 10); // Warms the compiler up.
    PrintWriter out = spec.commandLine().getOut();
    out.printf(
        "%-9s %10s %10s %12s %9s %9s %16s %16s%n",
        "traffic",
        "results",
        "writes",
        "link B/res.",
        "matcher s",
        "gateway s",
        "p50, p99 ms",
        "first results'");
    print(out, "trickle", play(workload, workload::subscription, 2500));
    print(out, "surge", play(workload, workload::surgeSubscription, crowd));
    if (!surgeOnly) {
      printStandingCost(out, workload, 30, 2048);
      printStandingCost(out, workload, 300, 8192);
      printStandingCost(out, workload, 1000, 16_384);
    }
    out.flush();
  }

  private DeliveryRun play(
      Tidewell workload, LongFunction<GeneratedSubscription> source, int count) {
    DeliveryRun run = new DeliveryRun(workload, 8, 32);
    int posts = workload.options().postRate * DeliveryRun.TICK_MILLIS / 1000;
    long arrived = 0;
    for (int millis = 0; millis < RUN_SECONDS * 1000; millis += DeliveryRun.TICK_MILLIS) {
      long due = Math.min(count, (long) count * millis / (ARRIVAL_SECONDS * 1000));
      run.tick(posts, (int) (due - arrived), source, streamSize);
      arrived = due;
    }
    return run;
  }

  /** What a gateway of a large cluster spends while the feed moves and hardly a result changes. */
  private void printStandingCost(PrintWriter out, Tidewell workload, int matchers, int groups) {
    DeliveryRun run = new DeliveryRun(workload, matchers, groups);
    for (int tick = 0; tick < 100; tick++) {
      run.tick(0, STANDING_WATCHES / 100, workload::subscription, streamSize);
    }
    int ticks = STANDING_SECONDS * 1000 / DeliveryRun.TICK_MILLIS;
    DeliveryRun.Totals before = run.totals();
    for (int tick = -ticks; tick < ticks; tick++) {
      before = tick == 0 ? run.totals() : before;
      run.tick(0, 1, workload::subscription, streamSize);
    }
    DeliveryRun.Totals after = run.totals();
    out.printf(
        "standing cost of %,d watches over %d matchers and %,d groups: %.1f%% of the gateway's"
            + " core, %.2f%% of a matcher's, %,d progress events and %,d link bytes a second%n",
        STANDING_WATCHES,
        matchers,
        groups,
        100 * (after.gatewaySeconds() - before.gatewaySeconds()) / STANDING_SECONDS,
        100 * (after.matcherSeconds() - before.matcherSeconds()) / STANDING_SECONDS / matchers,
        (after.progresses() - before.progresses()) / STANDING_SECONDS,
        (after.linkBytes() - before.linkBytes()) / STANDING_SECONDS);
  }

  private static void print(PrintWriter out, String name, DeliveryRun run) {
    DeliveryRun.Totals totals = run.totals();
    Readers readers = run.readers;
    out.printf(
        "%-9s %,10d %,10d %12.0f %9.2f %9.2f %11d %4d %11d %4d%n",
        name,
        readers.results,
        readers.writes,
        (double) totals.linkBytes() / readers.results,
        totals.matcherSeconds(),
        totals.gatewaySeconds(),
        readers.changes.percentile(50),
        readers.changes.percentile(99),
        readers.firsts.percentile(50),
        readers.firsts.percentile(99));
  }
}
