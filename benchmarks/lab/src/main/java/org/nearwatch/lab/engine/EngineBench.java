package org.nearwatch.lab.engine;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.nearwatch.core.record.Tick;
import org.nearwatch.engine.Tuning;
import org.nearwatch.workload.WorkloadOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code nearwatch bench engine}. */
@Command(
    name = "engine",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = {
      "Time the matching engine on one core, beside a flat list and a Lucene grid, on the tidewell"
          + " workload with churn. Every contender is checked against brute force.",
      "The default trials take a few minutes and 5 GiB of heap."
    })
public final class EngineBench implements Callable<Integer> {
  /** Named as they are typed. */
  enum Trial {
    small,
    million,
    surge,
    large,
    removals,
    groups,
    upkeep,
    pull,
    spares,
    filters
  }

  /** The rate at the full size. */
  private static final int POST_RATE = 60_000;

  /** The trial {@code large} is refused at once with less, and does not fail midway. */
  private static final double LARGE_HEAP_BYTES = 5 * 0x1p30;

  @Option(
      names = "--trials",
      split = ",",
      paramLabel = "TRIAL",
      description = {
        "small, million: all contenders at 100,000 and 1 million subscriptions.",
        "surge: 300,000 at once and a second of posts, alone and beside a million.",
        "large: the engine at 10 million.",
        "removals: 1 million with a remove for each post, beside Lucene asked again at each loss.",
        "groups: one matcher's share of 40 million, as they load and once the peak begins.",
        "upkeep: snapshot, split, merge and summary of 60,000.",
        "pull: a surge with each rule for switching from push to pull.",
        "spares, filters: what those cost at 1 million, and what removals do.",
        "The default is the first five."
      })
  Set<Trial> chosen = EnumSet.range(Trial.small, Trial.removals);

  @Option(names = "--seed", description = "Fixes the workload (${DEFAULT-VALUE}).")
  long seed = 1;

  @Option(
      names = "--word-offset",
      description = "Word i has weight 1/(i + offset) (${DEFAULT-VALUE}).")
  int wordOffset = 10;

  @Option(names = "--pin", description = "Put the surge on one exact point, with one word.")
  boolean pin;

  @Option(names = "--tick-posts", description = "Posts in a tick (${DEFAULT-VALUE}).")
  int tickPosts = 1000;

  @Option(
      names = "--step-ticks",
      description = "Ticks in a step, for spares and filters (${DEFAULT-VALUE}).")
  int stepTicks = 1;

  @Option(names = "--spare-scale", description = "Multiplies the number of spares (1).")
  double spareScale = 1;

  @Option(names = "--rounds", description = "Timed rounds of 60,000 posts (${DEFAULT-VALUE}).")
  int rounds = 5;

  @Option(
      names = "--scale",
      description = "Scales all counts of subscriptions and posts, for a quick look (1).")
  double scale = 1;

  @Option(names = "--scalar", description = "Run the engine without the Vector API.")
  boolean scalar;

  @Option(names = "--no-rivals", description = "Time the engine alone.")
  boolean alone;

  @Option(names = "--json", description = "End with one line of JSON.")
  boolean json;

  @Spec CommandSpec spec;

  private final Map<String, Number> figures = new LinkedHashMap<>();

  @Override
  public Integer call() throws JsonProcessingException {
    var trials = new Trials(workload(), scaled(1_000_000), tickPosts, spec.commandLine().getOut());
    var tuning = new Tuning(!scalar, Tuning.DEFAULT.crowdLeaves(), Tuning.DEFAULT.pullAtVisits());
    var surge = new Surge(trials, scaled(300_000), scaled(POST_RATE));
    if (chosen.contains(Trial.small)) {
      race(trials, trials.warm(scaled(100_000), tuning), "100k", !alone);
    }
    if (chosen.contains(Trial.million) || chosen.contains(Trial.surge)) {
      million(trials, tuning, surge);
    }
    if (chosen.contains(Trial.large)) {
      race(trials, trials.warm(scaled(10_000_000), tuning), "10m", false);
    }
    if (chosen.contains(Trial.removals)) {
      removals(trials);
    }
    if (chosen.contains(Trial.groups)) {
      double micros = new Groups(trials).run(scaled(40_000_000), scaled(POST_RATE));
      note("micros_per_delivery", micros);
    }
    if (chosen.contains(Trial.upkeep)) {
      new UpkeepTimings(trials).run(scaled(60_000));
    }
    if (chosen.contains(Trial.pull)) {
      surge.comparePushAndPull();
    }
    if (chosen.contains(Trial.spares)) {
      compare(
          trials, EnumSet.of(Variant.PLAIN, Variant.SPARES, Variant.REMOVALS, Variant.CATALOGUE));
    }
    if (chosen.contains(Trial.filters)) {
      compare(trials, EnumSet.range(Variant.PLAIN, Variant.NONE));
    }
    if (json) {
      figures.put("seed", seed);
      figures.put("scale", scale);
      trials.print(new ObjectMapper().writeValueAsString(figures));
    }
    return 0;
  }

  private void removals(Trials trials) {
    trials.print("%,d subscriptions, and as many live posts".formatted(scaled(1_000_000)));
    var features = new Features(trials, Variant.REMOVALS, stepTicks, spareScale);
    double own = features.run(scaled(1_000_000), rounds, scaled(POST_RATE));
    note("posts_per_second_with_removals", own);
    if (!alone) {
      note("vs_lucene_with_removals", own / features.runLucene(scaled(1_000_000), rounds));
    }
  }

  private void compare(Trials trials, Set<Variant> variants) {
    trials.print("%,d subscriptions".formatted(scaled(1_000_000)));
    for (Variant variant : variants) {
      new Features(trials, variant, stepTicks, spareScale)
          .run(scaled(1_000_000), rounds, scaled(POST_RATE));
    }
  }

  private void million(Trials trials, Tuning tuning, Surge surge) {
    Trials.Warm warm = trials.warm(scaled(1_000_000), tuning);
    if (chosen.contains(Trial.million)) {
      race(trials, warm, "1m", !alone);
      note("bytes_per_subscription", (double) warm.engine().bytes() / warm.engine().size());
    }
    if (chosen.contains(Trial.surge)) {
      trials.print(
          "A surge of %,d, then %,d posts in two ticks".formatted(surge.crowd(), surge.posts()));
      int half = Math.ceilDiv(surge.posts(), 2);
      double beside = surge.run("beside %,d others".formatted(warm.engine().size()), warm, half);
      note("surge_seconds", surge.run("alone", surge.empty(tuning), half));
      note("surge_seconds_beside_1m", beside);
    }
  }

  private void race(Trials trials, Trials.Warm warm, String size, boolean rivals) {
    Race race = rivals ? new Race(trials, warm).withRivals() : new Race(trials, warm);
    Map<String, Double> rates = race.run(rounds, scaled(POST_RATE));
    double own = rates.getOrDefault(Race.ENGINE, 0.0);
    rates.forEach(
        (name, rate) ->
            note(
                name.equals(Race.ENGINE) ? "posts_per_second_" + size : keyOf(name) + size,
                name.equals(Race.ENGINE) ? own : own / rate));
  }

  private static String keyOf(String rival) {
    return switch (rival) {
      case Race.FLAT -> "vs_flat_";
      case Race.FLAT_BY_WORD -> "vs_flat_by_word_";
      default -> "vs_lucene_";
    };
  }

  private void note(String name, double value) {
    figures.put(name, Math.rint(value * 100) / 100);
  }

  private int scaled(int count) {
    return (int) Math.ceil(count * scale);
  }

  private WorkloadOptions workload() {
    var workload = new WorkloadOptions();
    workload.seed = seed;
    workload.wordOffset = wordOffset;
    workload.postRate = POST_RATE;
    workload.surgeShape = pin ? WorkloadOptions.SurgeShape.PIN : WorkloadOptions.SurgeShape.SPOT;
    try {
      workload.validate();
      WorkloadOptions.require("--tick-posts", tickPosts, 1, POST_RATE);
      WorkloadOptions.require("--step-ticks", stepTicks, 1, Tick.LONGEST_STRIDE);
      WorkloadOptions.require("--spare-scale", spareScale, 0, 4);
      WorkloadOptions.require("--rounds", rounds, 1, 1000);
      WorkloadOptions.require("--scale", scale, 0.001, 2);
      long heap = Runtime.getRuntime().maxMemory();
      if (chosen.contains(Trial.large) && heap < scale * LARGE_HEAP_BYTES) {
        throw new IllegalArgumentException(
            "the trial 'large' needs %.1f GiB of heap and there are %.1f; leave it out of --trials"
                .formatted(scale * LARGE_HEAP_BYTES / 0x1p30, (double) heap / 0x1p30));
      }
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    return workload;
  }
}
