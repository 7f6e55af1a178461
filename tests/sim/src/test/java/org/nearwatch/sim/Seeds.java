package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs a range of seeds on several threads, each seed on one, and sums up what they did. */
final class Seeds {
  /** What only the matchers can count: copies that became inexact, and asks that were moved. */
  static final List<String> FIGURES = List.of("copies_withdrawn_total", "ticks_dealt_again_total");

  /** These too, which only one seed in some hundreds has. */
  private static final List<String> RARE_FIGURES =
      List.of("copies_unloaded_total", "copies_unloaded_live_total", "copies_rebuilt_total");

  private static final List<String> STORE_FIGURES =
      List.of(
          "sleeps_total",
          "wakes_total",
          "dormant_reads_total",
          "widens_total",
          "fills_total",
          "fills_short_total",
          "fill_questions_total",
          "refill_failures_total",
          "bodies_borrowed_total",
          "bodies_gone_total");

  private static final int FAILURES_SHOWN = 20;

  private final SortedMap<String, Long> counts = new ConcurrentSkipListMap<>();
  private final SortedMap<Long, String> failures = new ConcurrentSkipListMap<>();

  private final Offering offering;

  private final boolean sleeps;

  private Seeds(Offering offering, boolean sleeps, long first, long count, int threads) {
    this.offering = offering;
    this.sleeps = sleeps;
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      LongStream.range(first, first + count).forEach(seed -> pool.execute(() -> run(seed)));
    }
  }

  /**
   * Runs the first so many seeds, or those that {@code sim.first} and {@code sim.seeds} name.
   *
   * @param mustHappen so that the seeds cannot pass by doing too little
   */
  static void require(Offering offering, long quickShare, List<String> mustHappen) {
    require(offering, /* sleeps= */ false, quickShare, mustHappen);
  }

  /** The same, perhaps with the default of {@code awake_seconds} in place of 0. */
  static void require(Offering offering, boolean sleeps, long quickShare, List<String> mustHappen) {
    long count = Long.getLong("sim.seeds", quickShare);
    int threads = Integer.getInteger("sim.threads", 2);
    Seeds seeds = new Seeds(offering, sleeps, Long.getLong("sim.first", 1), count, threads);

    seeds.counts.forEach((kind, times) -> System.out.printf("%,12d  %s%n", times, kind));
    assertThat(seeds.failures.values().stream().limit(FAILURES_SHOWN).toList()).isEmpty();
    assertThat(seeds.counts).containsEntry("seeds passed", count);
    if (count >= quickShare) {
      assertThat(seeds.counts.keySet()).containsAll(mustHappen);
    }
  }

  private void run(long seed) {
    Simulation simulation =
        new Simulation(seed, offering, sleeps ? Cluster::withDefaultSleep : drawn -> drawn);
    try {
      simulation.run();
      simulation.trace.count("seeds passed");
    } catch (RuntimeException | AssertionError e) {
      String where = "seed " + seed + " failed " + simulation.trace.whereabouts();
      System.err.println(where + ": " + e.toString().lines().findFirst().orElseThrow());
      StringWriter stack = new StringWriter();
      e.printStackTrace(new PrintWriter(stack));
      failures.put(seed, "%s. Replay it with%n  %s%n%s".formatted(where, replay(seed), stack));
    }
    for (String figure :
        Stream.of(FIGURES, RARE_FIGURES, STORE_FIGURES).flatMap(List::stream).toList()) {
      long total = simulation.cluster.total(figure);
      if (total > 0) {
        counts.merge(figure, total, Long::sum);
      }
    }
    counts.merge("simulated seconds", simulation.world.nowMillis() / 1000, Long::sum);
    simulation.trace.counts().forEach((kind, count) -> counts.merge(kind, count, Long::sum));
  }

  private String replay(long seed) {
    String test =
        switch (offering) {
          case PLAIN -> "SeedsTest";
          case FILTERS -> "'StoreSeedsTest#*Filters*'";
          case STORE -> sleeps ? "SleepingSeedsTest" : "'StoreSeedsTest#*ComeAndGo'";
        };
    return "mvn -Dquick -pl tests/sim -am test -Dtest=%s -Dsim.first=%d -Dsim.seeds=1 -Dtest.log=debug"
        .formatted(test, seed);
  }
}
