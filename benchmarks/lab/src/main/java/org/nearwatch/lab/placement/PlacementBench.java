package org.nearwatch.lab.placement;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinPool;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nearwatch.bench.chart.LineChart;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.plan.Annex;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.lab.placement.SimMatcher.Second;
import org.nearwatch.placement.cost.CostCause;
import org.nearwatch.planner.PlannerRules;
import org.nearwatch.routing.RouterSets;
import org.nearwatch.workload.Tidewell;
import org.nearwatch.workload.WorkloadOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** {@code nearwatch bench placement}. */
@Command(
    name = "placement",
    sortOptions = false,
    description =
        "Simulates a large cluster in one process, with the real planner, summaries and engine,"
            + " beside other ways of placing subscriptions.")
public final class PlacementBench implements Callable<Integer> {
  private static final PlannerRules DEFAULTS = PlannerRules.of(Settings.DEFAULTS);

  @Spec private CommandSpec spec;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  @Option(names = "--matchers", description = "Matchers in the cluster (${DEFAULT-VALUE}).")
  int matchers = 30;

  @Option(
      names = "--strategies",
      split = ",",
      converter = StrategyConverter.class,
      description =
          "Any of nearwatch, area-cost, no-lanes, hybrid-static, area-count, keyword-count,"
              + " hash-broadcast (all).")
  List<Strategy> strategies = List.of(Strategy.values());

  @Option(names = "--seconds", description = "Seconds of feed after loading (${DEFAULT-VALUE}).")
  int seconds = 120;

  @Option(
      names = "--warm-up",
      description = "How many of them are not measured (${DEFAULT-VALUE}).")
  int warmUp = 30;

  @Option(names = "--hold-until", description = "Keep the planner from acting until this second.")
  int holdUntil;

  @Option(names = "--tick-millis", description = "10, 20, 25, 50 or 100 (${DEFAULT-VALUE}).")
  int tickMillis = 25;

  @Option(
      names = "--box-millis",
      description = "How long a narrower box takes to reach the routers, if more than a tick.")
  int boxMillis;

  @Option(names = "--routers", description = "Routers; by default one for each 15 matchers.")
  int routers;

  @Option(names = "--router-sets", description = "As the setting router_sets (${DEFAULT-VALUE}).")
  int routerSets = Settings.DEFAULTS.getInt(Setting.ROUTER_SETS);

  @Option(names = "--threads", description = "Threads that do the work (${DEFAULT-VALUE}).")
  int threads = Math.min(12, Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--dead-band",
      description = "The planner's tolerance above the mean (${DEFAULT-VALUE}).")
  double deadBand = DEFAULTS.deadBand();

  @Option(
      names = "--affinity",
      description = "Its liking for neighbours; 1 for none (${DEFAULT-VALUE}).")
  double affinity = DEFAULTS.affinity();

  @Option(
      names = "--longest-run",
      description =
          "The largest share of all subscriptions that it keeps together (${DEFAULT-VALUE}).")
  double longestRun = DEFAULTS.longestRun();

  @Option(
      names = "--balance-floor",
      description = "The load in cores below which it balances loosely (${DEFAULT-VALUE}).")
  double balanceFloor = DEFAULTS.leastUnit();

  @Option(
      names = "--largest-group",
      description = "The size at which it splits any group (${DEFAULT-VALUE}).")
  int largestGroup = DEFAULTS.largestGroup();

  @Option(names = "--sorted-load", description = "Load the subscriptions in order of location.")
  boolean sortedLoad;

  @Option(
      names = "--charts",
      paramLabel = "DIR",
      description = "Write charts and a map there, as SVG.")
  @Nullable Path charts;

  @Mixin WorkloadOptions workload = new WorkloadOptions();

  @Override
  public Integer call() throws IOException {
    Tidewell tidewell = checkedWorkload();
    PrintWriter out = spec.commandLine().getOut();
    Findings findings = new Findings(out, workload, warmUp);
    List<Recording> runs = new ArrayList<>();
    try (ForkJoinPool pool = new ForkJoinPool(threads)) {
      for (Strategy strategy : strategies) {
        runs.add(run(strategy, tidewell, pool, findings));
      }
    }
    findings.compare(runs);
    int from = warmUp + Recording.WINDOW_SECONDS;
    save(
        "busiest",
        chart(
            "Cores used by the busiest of " + matchers + " matchers, over 10 s",
            runs,
            from,
            (run, end) -> run.busiest(end, Second::cpu)));
    save(
        "balance",
        chart(
            "The busiest of " + matchers + " matchers over the mean, over 10 s",
            runs,
            from,
            (run, end) -> run.balance(end, Second::cpu)));
    save(
        "fan-out",
        chart(
            "Matchers reached by a post, for each copy, of " + matchers,
            runs,
            from,
            Recording::fanOut));
    return 0;
  }

  private static String chart(
      String title, List<Recording> runs, int from, ToDoubleBiFunction<Recording, Integer> figure) {
    var chart = new LineChart(title, "seconds after loading", LineChart.Scale.POWERS_OF_TWO);
    for (Recording run : runs) {
      var line = new TreeMap<Integer, Double>();
      for (int second = from; second <= run.end(); second++) {
        line.put(second, figure.applyAsDouble(run, second));
      }
      chart.add(run.strategy.label(), line);
    }
    return chart.toSvg();
  }

  private Tidewell checkedWorkload() {
    try {
      WorkloadOptions.require("--matchers", matchers, SimCluster.COPIES, 5_000);
      WorkloadOptions.require("--warm-up", warmUp, 0, 1e5);
      WorkloadOptions.require("--seconds", seconds, warmUp + Recording.WINDOW_SECONDS, 1e5);
      WorkloadOptions.require("--box-millis", boxMillis, 0, 10_000);
      WorkloadOptions.require("--routers", routers, 0, 1000);
      WorkloadOptions.require("--router-sets", routerSets, 0, 64);
      WorkloadOptions.require("--threads", threads, 1, 1024);
      WorkloadOptions.require("--dead-band", deadBand, 0, 10);
      WorkloadOptions.require("--affinity", affinity, 1, 1e3);
      WorkloadOptions.require("--longest-run", longestRun, 0, 1);
      WorkloadOptions.require("--balance-floor", balanceFloor, 0, 1);
      WorkloadOptions.require("--largest-group", largestGroup, 2, 1e7);
      WorkloadOptions.require("--subscriptions", (double) workload.subscriptions, 1_000, 1e9);
      if (!List.of(10, 20, 25, 50, 100).contains(tickMillis)) {
        throw new IllegalArgumentException(
            "--tick-millis must be 10, 20, 25, 50 or 100, got " + tickMillis);
      }
      return new Tidewell(workload);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
  }

  private Recording run(Strategy strategy, Tidewell tidewell, ForkJoinPool pool, Findings findings)
      throws IOException {
    RecordTraffic traffic = new RecordTraffic(tidewell, sortedLoad);
    int routerCount = routers > 0 ? routers : SimCluster.routersFor(matchers);
    SimCluster cluster =
        new SimCluster(
            StaticPlacement.matchersRun(strategy, matchers),
            strategy == Strategy.HASH_BROADCAST,
            new RouterLoad(
                routerCount,
                RouterSets.count(routerSets, PlannedPlacement.routers(routerCount), matchers),
                boxMillis),
            pool,
            -1000L * traffic.loadSeconds());
    Placement placement =
        strategy.isPlanned()
            ? planned(strategy, cluster)
            : new StaticPlacement(strategy, matchers, cluster, tidewell);
    Recording recording = new Recording(strategy, matchers);
    new Simulation(traffic, cluster, placement, tickMillis, seconds)
        .run(
            moment -> {
              recording.add(moment);
              if (moment.second() % Recording.WINDOW_SECONDS == 0) {
                findings.progress(recording);
              }
            });
    if (strategy == Strategy.NEARWATCH && placement instanceof PlannedPlacement planned) {
      save("map", PartitionMap.svg(placement.plan(), tidewell));
      String prices =
          CostCause.ALL.stream()
              .map(cause -> cause.label() + " " + Math.round(1e9 * planned.model().seconds(cause)))
              .collect(Collectors.joining(", "));
      Map<String, Integer> cuts = new TreeMap<>();
      placement.plan().lanes().forEach(lane -> countCuts(lane, cuts));
      Annex annex = placement.plan().annex();
      if (annex != null) {
        countCuts(annex.tree(), cuts);
      }
      spec.commandLine().getOut().println("fitted prices in nanoseconds: " + prices);
      spec.commandLine().getOut().println("cuts in the plan: " + cuts);
    }
    return recording;
  }

  private static void countCuts(Branch branch, Map<String, Integer> cuts) {
    if (branch instanceof Branch.Fork fork) {
      cuts.merge(fork.split().getClass().getSimpleName(), 1, Integer::sum);
      countCuts(fork.low(), cuts);
      countCuts(fork.high(), cuts);
    }
  }

  private Placement planned(Strategy strategy, SimCluster cluster) {
    PlannerRules rules =
        new PlannerRules(
            SimCluster.COPIES,
            largestGroup,
            DEFAULTS.coldMillis(),
            balanceFloor,
            deadBand,
            affinity,
            longestRun,
            strategy != Strategy.AREA_COST);
    if (strategy == Strategy.HYBRID_STATIC) {
      return new PlannedPlacement(cluster, rules, false, 1000L * warmUp, Long.MAX_VALUE);
    }
    long holdTo = holdUntil > 0 ? 1000L * holdUntil : Long.MIN_VALUE;
    return new PlannedPlacement(
        cluster, rules, strategy != Strategy.NO_LANES, Long.MIN_VALUE, holdTo);
  }

  private void save(String name, String svg) throws IOException {
    if (charts != null) {
      Files.createDirectories(charts);
      Files.writeString(charts.resolve("placement-" + name + ".svg"), svg);
    }
  }

  static final class StrategyConverter implements ITypeConverter<Strategy> {
    @Override
    public Strategy convert(String value) {
      List<String> labels = Arrays.stream(Strategy.values()).map(Strategy::label).toList();
      if (!labels.contains(value)) {
        throw new TypeConversionException("must be one of " + labels + ", got " + value);
      }
      return Strategy.values()[labels.indexOf(value)];
    }
  }
}
