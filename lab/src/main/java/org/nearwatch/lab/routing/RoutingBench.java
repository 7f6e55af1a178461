package org.nearwatch.lab.routing;

import java.util.List;
import java.util.Locale;
import org.nearwatch.core.record.Tick;
import org.nearwatch.lab.routing.RoutedFleet.Setup;
import org.nearwatch.routing.Narrowing;
import org.nearwatch.workload.Tidewell;
import org.nearwatch.workload.WorkloadOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Ages one copy of each group, then plays the same ticks to each way of routing them. */
@Command(
    name = "routing",
    description = "Time a router on one core, and compare it with other ways of routing.")
@SuppressWarnings("NullAway.Init") // Picocli sets the spec.
public final class RoutingBench implements Runnable {
  private static final int SETTLE_SECONDS = 5;
  private static final int BULK_SECONDS = 2;
  private static final int BULK_RATE = 150_000;
  private static final int REPLAYS = 3;
  private static final int SLOW_LINK_MILLIS = 100;
  private static final String ROW = "%-44s %8s %8s %10s %10s %10s %11s";

  @Spec private CommandSpec spec;
  @Mixin private WorkloadOptions options = new WorkloadOptions();

  @Option(
      names = "--matchers",
      split = ",",
      defaultValue = "30",
      description = "One run for each count; 30 share a router (${DEFAULT-VALUE}).")
  private List<Integer> matcherCounts;

  @Option(names = "--groups-per-matcher", description = "Routes of a matcher (${DEFAULT-VALUE}).")
  private int groupsPerMatcher = 10;

  @Option(names = "--age-posts", description = "Posts matched beforehand (${DEFAULT-VALUE}).")
  private int agePosts = 2_000_000;

  @Option(names = "--seconds", description = "Seconds of feed measured (${DEFAULT-VALUE}).")
  private int seconds = 4;

  @Option(names = "--broadcast", description = "Also send every post to every matcher.")
  private boolean broadcast;

  @Option(names = "--narrowing", description = "Also try other ways and paces of narrowing.")
  private boolean narrowing;

  private AgedGroups groups;
  private List<Tick> settling;
  private List<Tick> measured;

  @Override
  public void run() {
    Tidewell workload;
    try {
      workload = new Tidewell(options);
      matcherCounts.forEach(count -> WorkloadOptions.require("--matchers", count, 1, 1000));
      WorkloadOptions.require("--groups-per-matcher", groupsPerMatcher, 1, 60);
      WorkloadOptions.require("--post-rate", options.postRate, 100, 600_000);
      WorkloadOptions.require("--age-posts", agePosts, 0, 1e9);
      WorkloadOptions.require("--seconds", seconds, 1, 60);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    matcherCounts.forEach(count -> run(workload, count));
  }

  private void run(Tidewell workload, int matchers) {
    int groupCount = matchers * groupsPerMatcher;
    print(
        "%n%,d subscriptions in %,d groups on %d matchers, aged by %,d posts"
            .formatted(options.subscriptions, groupCount, matchers, agePosts));
    AreaFeed feed = new AreaFeed(workload, groupCount);
    groups = new AgedGroups(feed, groupCount, options, agePosts);
    settling = feed.play(SETTLE_SECONDS, options.postRate, options.churn, options.churn);
    measured = feed.play(seconds, options.postRate, options.churn, options.churn);
    print(
        ROW.formatted(
            "for each post",
            "matchers",
            "groups",
            "bytes",
            "insertions",
            "router us",
            "matcher us"));
    if (broadcast) {
      compare("broadcast", new BroadcastFleet(groups.engines(), groupsPerMatcher));
    }
    if (narrowing) {
      compareNarrowing();
    }
    timeRouter(measureDefault(feed.play(BULK_SECONDS, options.loadPostRate, BULK_RATE, 0)));
  }

  private void compareNarrowing() {
    Narrowing brief = new Narrowing(Narrowing.ROUTER_TOO.keywords(), 0);
    for (long every : new long[] {10, 50, 200}) {
      compare("matcher alone", new Setup(Narrowing.MATCHER_ALONE, every, 2));
      compare("router briefly", new Setup(brief, every, 2));
      compare("router too", new Setup(Narrowing.ROUTER_TOO, every, 2));
    }
    long usual = Setup.DEFAULT.narrowEveryMillis();
    compare("matcher alone", new Setup(Narrowing.MATCHER_ALONE, usual, SLOW_LINK_MILLIS));
    compare("router too", new Setup(Narrowing.ROUTER_TOO, usual, SLOW_LINK_MILLIS));
  }

  private void compare(String name, Setup setup) {
    compare(
        "%s, every %d ms, links %d ms"
            .formatted(name, setup.narrowEveryMillis(), setup.linkMillis()),
        routed(setup));
  }

  private RoutedFleet routed(Setup setup) {
    return new RoutedFleet(groups.engines(), groupsPerMatcher, settling.getFirst(), setup);
  }

  private void compare(String name, Fleet fleet) {
    fleet.play(settling);
    measure(name, fleet);
  }

  private int measuredPosts() {
    return options.postRate / AreaFeed.TICKS_PER_SECOND * measured.size();
  }

  private void measure(String name, Fleet fleet) {
    Costs each = fleet.measure(measured, measuredPosts());
    print(
        ROW.formatted(
            name,
            decimal(each.deliveries()),
            decimal(each.probes()),
            Math.round(each.bytes()),
            decimal(each.insertions()),
            decimal(1e6 * each.routerSeconds()),
            decimal(1e6 * each.matcherSeconds())));
  }

  private record Tapes(
      List<Tape.Message> opening,
      List<Tape.Message> settling,
      List<Tape.Message> posts,
      List<Tape.Message> bulkLoad) {}

  private Tapes measureDefault(List<Tick> bulkLoad) {
    RoutedFleet fleet = routed(Setup.DEFAULT);
    List<Tape.Message> opening = fleet.takeTape();
    fleet.play(settling);
    List<Tape.Message> settled = fleet.takeTape();
    measure("summaries, as shipped", fleet);
    List<Tape.Message> posts = fleet.takeTape();
    fleet.play(bulkLoad);
    return new Tapes(opening, settled, posts, fleet.takeTape());
  }

  private void timeRouter(Tapes tapes) {
    print("the first router alone on one core, replayed with no sockets:");
    for (int round = 0; round < REPLAYS; round++) {
      Replay replay = new Replay();
      Replay.Timing opening = replay.play(tapes.opening());
      replay.play(tapes.settling());
      double boxes = RoutedFleet.figure(replay.router(), "route_boxes");
      double postRate = measuredPosts() / replay.play(tapes.posts()).seconds();
      double bulkRate = BULK_RATE * BULK_SECONDS / replay.play(tapes.bulkLoad()).seconds();
      print(
          String.format(
              Locale.ROOT,
              "  %,.0f posts/s with their churn; %,.0f subscribes/s in a bulk load;"
                  + " %,.0f boxes opened in %.1f s, at most %.0f ms at a time",
              postRate,
              bulkRate,
              boxes,
              opening.seconds(),
              opening.longestMessageMillis()));
    }
  }

  private static String decimal(double value) {
    return String.format(Locale.ROOT, "%.2f", value);
  }

  private void print(String line) {
    spec.commandLine().getOut().println(line);
    spec.commandLine().getOut().flush();
  }
}
