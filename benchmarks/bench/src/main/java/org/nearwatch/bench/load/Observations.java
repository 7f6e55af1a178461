package org.nearwatch.bench.load;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.bench.report.Latencies;
import org.nearwatch.bench.report.Report.Counter;
import org.nearwatch.bench.report.Report.Refusal;
import org.nearwatch.bench.report.Violations;

/** What all the threads of a share have seen so far. */
final class Observations {
  private record Failure(int second, String call, String reason) {}

  final Violations violations = new Violations();
  final Latencies firstResults = new Latencies();
  final Latencies firstResultsWithExisting = new Latencies();
  final Latencies reads = new Latencies();
  final Latencies unwatchedReads = new Latencies();
  final Latencies lateWatches = new Latencies();
  final Latencies loopLag = new Latencies();

  /** By the second since the start, and only for the progress lines. */
  final Latencies recentAcks = new Latencies();

  /** What the cluster said when it last refused a write, until a progress line has shown it. */
  volatile String lastRefusal = "";

  private final RunClock clock;
  private final Map<Counter, LongAdder> counters = new EnumMap<>(Counter.class);
  private final Map<Failure, Long> failures = new ConcurrentHashMap<>();
  private final LongAccumulator highestPosition = new LongAccumulator(Math::max, 0);
  private final CompletableFuture<Integer> beginning = new CompletableFuture<>();
  private volatile int runMillis = Integer.MAX_VALUE;
  private volatile @Nullable RuntimeException crash;

  Observations(RunClock clock) {
    this.clock = clock;
    for (Counter counter : Counter.values()) {
      counters.put(counter, new LongAdder());
    }
  }

  void beginRunAt(int millis) {
    runMillis = millis;
    beginning.complete(millis);
  }

  /** Runs a check as soon as the run's beginning is known, which other shares may hear first. */
  void onceBegun(Consumer<Integer> check) {
    var _ = beginning.thenAccept(check);
  }

  int runMillis() {
    return runMillis;
  }

  /** Records a wait that ends now, unless it began while loading. */
  void waited(Latencies latencies, int sinceMillis) {
    if (sinceMillis >= runMillis) {
      latencies.add((sinceMillis - runMillis) / 1000, clock.millis() - sinceMillis, 1);
    }
  }

  /** Notes a position that was acknowledged or shown. */
  void saw(long position) {
    highestPosition.accumulate(position);
  }

  /** Returns the position that no later write, default read or new stream may be behind. */
  long highestPosition() {
    return highestPosition.get();
  }

  void count(Counter counter, long more) {
    Objects.requireNonNull(counters.get(counter)).add(more);
  }

  long total(Counter counter) {
    return Objects.requireNonNull(counters.get(counter)).sum();
  }

  Map<Counter, Long> totals() {
    var totals = new EnumMap<Counter, Long>(Counter.class);
    counters.forEach((counter, sum) -> totals.put(counter, sum.sum()));
    return totals;
  }

  void refused(String call, String reason) {
    failures.merge(new Failure(clock.millis() / 1000, call, reason), 1L, Long::sum);
  }

  /** Tells whether a status asks the client to try again. */
  static boolean isRefusal(int status) {
    return status == 429 || (status >= 502 && status <= 504);
  }

  List<Refusal> refusals() {
    return failures.entrySet().stream()
        .map(
            e ->
                new Refusal(
                    e.getKey().second(), e.getKey().call(), e.getKey().reason(), e.getValue()))
        .sorted(Comparator.comparingInt(Refusal::second))
        .toList();
  }

  /** Runs a task on an event loop, which would only log its exception, so that it ends the run. */
  void guard(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      crash = e;
    }
  }

  void rethrowCrash() {
    RuntimeException cause = crash;
    if (cause != null) {
      throw new IllegalStateException("the run stopped: " + cause.getMessage(), cause);
    }
  }
}
