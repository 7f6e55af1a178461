package org.nearwatch.bench.alerts;

import static java.util.stream.Collectors.joining;

import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.nearwatch.bench.figures.Printout;
import org.nearwatch.bench.report.Latencies;
import org.nearwatch.bench.report.Violations;
import org.nearwatch.bench.report.Violations.Promise;
import org.nearwatch.workload.AlertLoad;
import org.nearwatch.workload.AlertOptions;

/** Checks a finished run, and prints its figures. */
public final class AlertFigures {
  private static final int LEAST_CHECKED_ALERTS = 100;

  /** A late reader has caught up when it is no further behind the live one than this. */
  private static final int CAUGHT_UP_MILLIS = 1000;

  /** Beyond this, the waits include the bench's own. */
  private static final int MOST_LAG_MILLIS = 20;

  private final AlertRun run;
  private final AlertRunOptions options;
  private final AlertOptions sizes;
  private final Violations violations;
  private final PrintWriter out;
  private final Latencies alerts = new Latencies();
  private final Latencies herd = new Latencies();
  private final Latencies results = new Latencies();

  public AlertFigures(AlertRun run, PrintWriter out) {
    this.run = run;
    this.out = out;
    options = run.stage.options();
    sizes = run.stage.load().options();
    violations = run.stage.violations();
  }

  /** Tells whether the gate passed. */
  public boolean conclude() {
    run.writer.writes.puts.stream().filter(put -> put.position() > run.after).forEach(this::time);
    line(
        "seed %d, %,d searches with a middle radius of %,.0f m, loaded in %.1f s; %,d watched",
        sizes.seed,
        sizes.searches,
        run.stage.load().meters(),
        run.searchesLoadedMillis / 1e3,
        run.watched);
    line(
        "%,d puts/s, %,d changes/s, share in place %s, share with an area %s, %d s measured",
        sizes.putRate, sizes.changes, sizes.inPlaceShare, sizes.areaShare, options.measure);
    checkByBruteForce();
    // The herd may hold up other alerts.
    String alertWaits = row("alerts", alerts, sizes.herd == 0);
    String herdWaits = sizes.herd == 0 ? "" : "; herd " + row("the herd's posts", herd, true);
    String resultWaits = row("results", results, true);
    row("acknowledgements", run.writer.acknowledgements, false);
    String catchUp = run.late.isEmpty() ? "" : "; " + catchUp();
    line("cores: %s", run.cores.entrySet().stream().map(AlertFigures::show).collect(joining(", ")));
    var printout = new Printout(out);
    if (measured(run.timetable.lag).p99() > MOST_LAG_MILLIS) {
      printout.printWarning("its writes were sent late by " + measured(run.timetable.lag));
    }
    printout.printViolations(violations.byPromise());
    boolean passed = violations.byPromise().isEmpty();
    double perSecond = (double) measured(alerts).count() / options.measure;
    line(
        "gate %s; %,.0f alerts/s, %.1f a put; alerts %s%s; results %s%s; %.2f cores",
        passed ? "passed" : "FAILED",
        perSecond,
        perSecond / sizes.putRate,
        alertWaits,
        herdWaits,
        resultWaits,
        catchUp,
        run.cores.values().stream().mapToDouble(Double::doubleValue).sum());
    return passed;
  }

  /** All that came for a put on one connection counts as having come with the last. */
  private void time(AcknowledgedWrites.Put put) {
    long position = put.position();
    int due = put.dueMillis();
    int second = (due - run.writer.runMillis) / 1000;
    int count = countFor(position, run.live);
    if (AlertLoad.isOfHerd(put.number())) {
      int last =
          run.live.stream()
              .mapToInt(each -> each.arrivals.lastMillis(position))
              .max()
              .orElseThrow();
      herd.add(second, last - due, 1);
      if (count != sizes.herd || (!run.late.isEmpty() && countFor(position, run.late) != count)) {
        violations.add(Promise.ALERTS, "a post of the herd alerted " + count + " searches");
      }
      return;
    }
    run.live.forEach(each -> add(each.arrivals, put, second, alerts));
    add(run.results, put, second, results);
  }

  private static int countFor(long position, List<AlertFollower> reader) {
    return reader.stream().mapToInt(each -> each.arrivals.count(position)).sum();
  }

  private static void add(
      ArrivalTimes arrivals, AcknowledgedWrites.Put put, int second, Latencies waits) {
    int count = arrivals.count(put.position());
    if (count > 0) {
      waits.add(second, arrivals.lastMillis(put.position()) - put.dueMillis(), count);
    }
  }

  private void checkByBruteForce() {
    var gate =
        new AlertGate(run.stage.load(), run.stage.cast(), run.writer.writes, run.after, violations);
    long owed = gate.check(readingOf("the live reader", run.live));
    if (!run.late.isEmpty()) {
      owed = Math.min(owed, gate.check(readingOf("the late reader", run.late)));
    }
    line(
        "checked %,d searches against every put: %,d alerts were owed",
        gate.checkedSearches(), owed);
    if (owed < LEAST_CHECKED_ALERTS) {
      violations.add(Promise.ENOUGH_CHECKED, "only " + owed + " alerts were checked");
    }
  }

  private static AlertGate.Reading readingOf(String name, List<AlertFollower> reader) {
    return new AlertGate.Reading(
        name,
        reader.stream().flatMap(each -> each.heard.stream()).toList(),
        reader.stream().map(each -> each.progressMillis).toList());
  }

  private String catchUp() {
    AlertGate.Reading live = readingOf("", run.live);
    AlertGate.Reading late = readingOf("", run.late);
    int began = run.measuredFromMillis();
    for (long position : run.live.getFirst().progressMillis.keySet()) {
      int liveMillis = live.passedMillis(position);
      long lateMillis = late.passedMillis(position);
      if (liveMillis >= began && lateMillis - liveMillis <= CAUGHT_UP_MILLIS) {
        return pace("caught up", liveMillis, Math.max(lateMillis, liveMillis));
      }
    }
    long end = run.writer.position;
    return late.passedMillis(end) == Integer.MAX_VALUE
        ? "the late reader never caught up"
        : pace("ended after the traffic,", live.passedMillis(end), late.passedMillis(end));
  }

  private String pace(String how, long readThroughMillis, long atMillis) {
    double took = (atMillis - run.measuredFromMillis()) / 1e3;
    double read = (readThroughMillis - run.writer.runMillis) / 1e3;
    return String.format(
        Locale.ROOT,
        "the late reader %s in %.1f s, at %.1f times the live rate",
        how,
        took,
        read / took);
  }

  private String row(String name, Latencies waits, boolean isBounded) {
    Latencies.Summary summary = measured(waits);
    line(
        "%s: %s as p50/p99/max, p99 of the worst 5 s %d, %,d samples",
        name, summary, summary.worstFiveSecondsP99(), summary.count());
    if (isBounded && summary.max() > options.maxWaitMillis) {
      violations.add(Promise.FRESH, name + " waited up to " + summary.max() + " ms");
    }
    return summary.toString();
  }

  private Latencies.Summary measured(Latencies waits) {
    return waits.summary(options.settle, options.seconds());
  }

  private static String show(Map.Entry<String, Double> role) {
    return String.format(Locale.ROOT, "%s %.2f", role.getKey(), role.getValue());
  }

  @SuppressWarnings("AnnotateFormatMethod") // The bench does not depend on those annotations.
  private void line(String format, Object... values) {
    out.println(String.format(Locale.ROOT, format, values));
    out.flush();
  }
}
