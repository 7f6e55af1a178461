package org.nearwatch.lab.routing;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nearwatch.lab.CpuClock;
import org.nearwatch.lab.routing.RoutingScript.Scene;
import org.nearwatch.lab.routing.Tally.Figure;
import org.nearwatch.workload.Tidewell;
import org.nearwatch.workload.WorkloadOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Models the summaries once, then plays the same script to each number and kind of routers. */
@Command(
    name = "routing",
    description = "Time the routers' table and deliveries on one core, at the customer's size.")
@SuppressWarnings("NullAway.Init") // Picocli sets the spec.
public final class RoutingBench implements Runnable {
  private static final String ROW = "%-9s %7s %7s %7s %7s %7s %7s %8s %7s %9s %8s %9s";

  @Spec private CommandSpec spec;
  @Mixin private WorkloadOptions options = WorkloadOptions.fullSize();

  @Option(names = "--matchers", description = "Matchers (${DEFAULT-VALUE}).")
  private int matchers = 30;

  @Option(names = "--groups", description = "Groups, of two copies each (${DEFAULT-VALUE}).")
  private int groups = 1134;

  @Option(
      names = "--age-posts",
      description = "Posts that the youngest loaded subscription has seen (${DEFAULT-VALUE}).")
  private double agePosts = 2e6;

  @Option(
      names = "--routers",
      split = ",",
      defaultValue = "12",
      description = "One run for each count (${DEFAULT-VALUE}).")
  private List<Integer> routerCounts;

  @Option(
      names = "--sharing",
      split = ",",
      defaultValue = "POSTS",
      description = "What the routers share: posts as shipped, words, or both (posts).")
  private List<Sharing> sharings;

  @Option(names = "--settle", description = "Seconds of feed played first (${DEFAULT-VALUE}).")
  private int settle = 20;

  @Option(names = "--seconds", description = "Seconds of feed measured (${DEFAULT-VALUE}).")
  private int seconds = 7;

  @Override
  public void run() {
    Model model = new Model(validWorkload(), groups, agePosts);
    RoutingScript script =
        new RoutingScript(model, (settle + seconds) * RoutingScript.TICKS_A_SECOND);
    print("For each post, all routers together, in the median second. Times are us of one core.");
    print(
        ROW,
        "routers",
        "route",
        "write",
        "outline",
        "narrow",
        "total",
        "reading",
        "received",
        "picks",
        "narrowed",
        "log B",
        "matcher B");
    for (int count : routerCounts) {
      sharings.forEach(sharing -> run(model, script, sharing, count));
    }
  }

  private Tidewell validWorkload() {
    try {
      WorkloadOptions.require("--matchers", matchers, 2, 1000);
      WorkloadOptions.require("--groups", groups, 1, 30_000);
      WorkloadOptions.require("--subscriptions", (double) options.subscriptions, 1, 1e9);
      WorkloadOptions.require("--post-rate", options.postRate, 100, 600_000);
      WorkloadOptions.require("--age-posts", agePosts, 1, 1e12);
      routerCounts.forEach(count -> WorkloadOptions.require("--routers", count, 1, 100));
      WorkloadOptions.require("--settle", settle, 0, 600);
      WorkloadOptions.require("--seconds", seconds, 1, 600);
      return new Tidewell(options);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
  }

  private void run(Model model, RoutingScript script, Sharing sharing, int count) {
    long heapBefore = liveHeap();
    long pausedBefore = pausedMillis();
    int[][] dealt = model.groups.deal(matchers);
    List<Router> routers =
        sharing.parts(count).stream().map(part -> new Router(model, dealt, part)).toList();
    // Neighbouring groups seldom get neighbouring slots in a real router.
    List<Integer> order = new ArrayList<>(IntStream.rangeClosed(1, groups).boxed().toList());
    Collections.shuffle(order, new Random(options.seed));
    double installNanos = 0;
    for (Router router : routers) {
      installNanos += order.stream().mapToLong(router::install).sum();
    }
    long paused = pausedMillis() - pausedBefore;
    printCosts(sharing.name().toLowerCase(Locale.ROOT) + " " + count, play(script, routers));
    PlainScan.check(model, script, routers);
    print(
        "  a replay: %.2f for one group, %.2f for one matcher",
        replayMicros(script, routers, Arrays.copyOf(dealt[0], 1)),
        replayMicros(script, routers, dealt[0]));
    print(
        "  a router: %,.0f boxes in %.0f MB, installed in %.2f s and %.2f s of pauses;"
            + " a sweep takes %.0f ms",
        routers.stream().mapToLong(router -> router.table.boxes()).average().orElseThrow(),
        (liveHeap() - heapBefore) / 1e6 / routers.size(),
        installNanos / 1e9 / routers.size(),
        paused / 1e3 / routers.size(),
        sweepMillis(routers.getFirst()));
  }

  /** For each measured second, the figures for each post. */
  private List<Tally> play(RoutingScript script, List<Router> routers) {
    int turns = routers.getFirst().part.turns();
    List<Tally> upkeep = Stream.generate(Tally::new).limit(settle + seconds + 1L).toList();
    List<Tally> routing = Stream.generate(Tally::new).limit(upkeep.size()).toList();
    int[] ticksRouted = new int[upkeep.size()];
    for (int tick = 0; tick < script.scenes.size(); tick++) {
      Scene scene = script.scenes.get(tick);
      int second = tick / RoutingScript.TICKS_A_SECOND;
      ticksRouted[second] += tick % turns == 0 ? 1 : 0;
      for (Router router : routers) {
        router.keepUp(scene, upkeep.get(second));
        if (tick % turns == 0) {
          router.route(scene.tick(), routing.get(second), (_, _, _) -> {});
        }
      }
    }
    List<Tally> each = new ArrayList<>();
    for (int second = settle; second < settle + seconds; second++) {
      each.add(new Tally());
      for (Figure figure : Figure.values()) {
        double perTick =
            upkeep.get(second).get(figure) * turns / RoutingScript.TICKS_A_SECOND
                + routing.get(second).get(figure) / ticksRouted[second];
        each.getLast().add(figure, perTick / script.postsATick);
      }
    }
    return each;
  }

  private void printCosts(String name, List<Tally> tallies) {
    List<Figure> routers =
        List.of(Figure.ROUTE_NANOS, Figure.WRITE_NANOS, Figure.OUTLINE_NANOS, Figure.NARROW_NANOS);
    List<String> cells = new ArrayList<>(List.of(name));
    routers.forEach(figure -> cells.add(median(tallies, t -> t.get(figure) / 1e3)));
    cells.add(median(tallies, t -> routers.stream().mapToDouble(t::get).sum() / 1e3));
    cells.add(median(tallies, t -> t.get(Figure.READ_NANOS) / 1e3));
    Stream.of(
            Figure.DELIVERIES,
            Figure.PICKS,
            Figure.NARROWINGS,
            Figure.LOG_BYTES,
            Figure.MATCHER_BYTES)
        .forEach(figure -> cells.add(median(tallies, t -> t.get(figure))));
    print(ROW, cells.toArray());
  }

  private static String median(List<Tally> tallies, ToDoubleFunction<Tally> figure) {
    double median = tallies.stream().mapToDouble(figure).sorted().toArray()[tallies.size() / 2];
    return String.format(Locale.ROOT, median < 100 ? "%.2f" : "%.0f", median);
  }

  /** For each post, in the median tick of the last four seconds. */
  private static double replayMicros(RoutingScript script, List<Router> routers, int[] groups) {
    List<Scene> scenes =
        script.scenes.reversed().stream().limit(4L * RoutingScript.TICKS_A_SECOND).toList();
    double[] nanos =
        scenes.stream()
            .mapToDouble(s -> routers.stream().mapToLong(r -> r.replay(s.tick(), groups)).sum())
            .sorted()
            .toArray();
    return nanos[nanos.length / 2] / 1e3 / script.postsATick;
  }

  /** The sweep that follows the loss of a fifth of the groups. */
  private static double sweepMillis(Router router) {
    router.table.forget(group -> group % 5 == 0);
    long start = CpuClock.nanos();
    while (router.table.sweep()) {}
    return (CpuClock.nanos() - start) / 1e6;
  }

  private static long liveHeap() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static long pausedMillis() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void print(String format, Object... values) {
    spec.commandLine().getOut().println(String.format(Locale.ROOT, format, values));
    spec.commandLine().getOut().flush();
  }
}
