package org.nearwatch.bench.load;

import io.netty.channel.EventLoop;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.nearwatch.bench.report.Report.Counter;
import org.nearwatch.bench.report.Report.Effort;
import org.nearwatch.bench.report.Report.Refusal;

/** Watches the load generator itself, and prints its progress lines. One thread calls it. */
final class Gauges {
  /** Often enough to follow a run, and seldom enough to read. */
  private static final int LINE_MILLIS = 5_000;

  /** As short as the lateness that is complained of. */
  private static final int PROBE_MILLIS = 20;

  private final RunClock clock;
  private final Observations seen;
  private final PrintWriter out;
  private Map<Counter, Long> printed;
  private int printedMillis;
  private int sampledMillis;
  private long sampledBytes;
  private double peakMegabytesPerSecond;
  private Duration cpuAtStart = Duration.ZERO;
  private int startMillis;
  private double cpuUse;

  Gauges(RunClock clock, Observations seen, PrintWriter out) {
    this.clock = clock;
    this.seen = seen;
    this.out = out;
    printed = seen.totals();
  }

  /** Records how late a loop runs a timer: that much was added here to every wait that it timed. */
  void probe(EventLoop loop) {
    int dueMillis = clock.millis() + PROBE_MILLIS;
    loop.schedule(
        () -> {
          seen.waited(seen.loopLag, dueMillis);
          probe(loop);
        },
        clock.nanosUntil(dueMillis),
        TimeUnit.NANOSECONDS);
  }

  void beginMeasuring() {
    startMillis = clock.millis();
    cpuAtStart = cpu();
  }

  void endMeasuring() {
    double available =
        Math.max(1.0, clock.millis() - startMillis) * Runtime.getRuntime().availableProcessors();
    cpuUse = cpu().minus(cpuAtStart).toMillis() / available;
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }

  /** Samples the streams' bytes, and tells whether a progress line is due. */
  boolean tick() {
    int nowMillis = clock.millis();
    if (nowMillis - sampledMillis >= 1000) {
      long bytes = seen.total(Counter.STREAM_BYTES);
      peakMegabytesPerSecond =
          Math.max(
              peakMegabytesPerSecond, (bytes - sampledBytes) / 1e3 / (nowMillis - sampledMillis));
      sampledBytes = bytes;
      sampledMillis = nowMillis;
    }
    return nowMillis - printedMillis >= LINE_MILLIS;
  }

  void print(String phase, String state) {
    int nowMillis = clock.millis();
    out.printf(
        "%4d s %s: %,d posts/s, %,d subscribes/s, ack %s, %,d results/s, %,d reads/s, %s, %,d"
            + " refusals%n",
        nowMillis / 1000,
        phase,
        rate(Counter.ACKNOWLEDGED_POSTS, nowMillis),
        rate(Counter.ACKNOWLEDGED_SUBSCRIBES, nowMillis),
        seen.recentAcks.summary(printedMillis / 1000, nowMillis / 1000 + 1),
        rate(Counter.RESULT_EVENTS, nowMillis),
        rate(Counter.READS, nowMillis),
        state,
        seen.refusals().stream().mapToLong(Refusal::count).sum());
    if (!seen.lastRefusal.isEmpty()) {
      out.println("       last refusal: " + seen.lastRefusal);
      seen.lastRefusal = "";
    }
    seen.violations
        .byPromise()
        .forEach(
            (promise, broken) ->
                out.printf(
                    "       broken so far: %s, %,d times: %s%n",
                    promise, broken.count(), broken.examples().getFirst()));
    out.flush();
    printed = seen.totals();
    printedMillis = nowMillis;
  }

  private long rate(Counter counter, int nowMillis) {
    return (seen.total(counter) - printed.getOrDefault(counter, 0L))
        * 1000
        / (nowMillis - printedMillis);
  }

  Effort effort() {
    return new Effort(cpuUse, peakMegabytesPerSecond, seen.loopLag, seen.totals());
  }
}
