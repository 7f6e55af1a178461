package org.nearwatch.lab.placement;

import static org.nearwatch.lab.placement.Recording.WINDOW_SECONDS;

import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.nearwatch.lab.placement.Placement.Activity;
import org.nearwatch.lab.placement.SimMatcher.Second;
import org.nearwatch.workload.WorkloadOptions;

/** Prints the figures of runs, from the second at which measuring starts. */
final class Findings {
  /** How long a planner is given to answer a jump of the hotspot, or the end of a surge. */
  private static final int RECOVERY_SECONDS = 30;

  private final PrintWriter out;
  private final WorkloadOptions workload;
  private final int from;

  Findings(PrintWriter out, WorkloadOptions workload, int from) {
    this.out = out;
    this.workload = workload;
    this.from = from;
  }

  /** One line on the window that has just ended. */
  void progress(Recording run) {
    int now = run.end();
    Recording.Moment moment = run.at(now);
    line(
        "%-15s %4d s  busiest %.3f mean %.3f cores, balance %.2f (counted %.2f), fan-out %5.1f,"
            + " most subscriptions %d, groups %d, splits %d, moves %d, in lanes %d, boxes a second"
            + " %d, a router %.2f cores, boxes take %d ms",
        run.strategy.label(),
        now,
        run.busiest(now, Second::cpu),
        run.mean(now, Second::cpu),
        run.balance(now, Second::cpu),
        run.balance(now, Second::counted),
        run.fanOut(now),
        moment.matchers().stream().mapToLong(Second::subscriptions).max().orElse(0),
        moment.groups(),
        moment.activity().splits(),
        moment.activity().moves(),
        moment.dealt(),
        (moment.boxes() - run.at(now - 1).boxes()),
        moment.routerSeconds() - run.at(now - 1).routerSeconds(),
        moment.boxMillis());
  }

  void compare(List<Recording> runs) {
    line(
        "%nIn cores, over windows of %d s. Settled windows end %d s or more after any jump or"
            + " surge.",
        WINDOW_SECONDS, RECOVERY_SECONDS);
    String row = "%-15s %8s %8s %8s %8s %18s %18s %8s";
    line(row, "", "matchers", "busiest", "the same", "", "settled balance", "settled balance", "");
    line(
        row,
        "strategy",
        "run",
        "at worst",
        "no surge",
        "mean",
        "CPU: median worst",
        "work: median worst",
        "fan-out");
    for (Recording run : runs) {
      IntPredicate noSurge = end -> !surgeWithin(end, WINDOW_SECONDS + 5);
      double[] cpu = over(run, this::isSettled, end -> run.balance(end, Second::cpu));
      double[] work = over(run, this::isSettled, end -> run.balance(end, Second::counted));
      line(
          "%-15s %8d %8.3f %8.3f %8.3f %12.2f %5.2f %12.2f %5.2f %8.1f",
          run.strategy.label(),
          run.matchersRun(),
          rank(over(run, _ -> true, end -> run.busiest(end, Second::cpu)), 1),
          rank(over(run, noSurge, end -> run.busiest(end, Second::cpu)), 1),
          mean(over(run, _ -> true, end -> run.mean(end, Second::cpu))),
          rank(cpu, 0.5),
          rank(cpu, 1),
          rank(work, 0.5),
          rank(work, 1),
          mean(over(run, noSurge, run::fanOut)));
    }
    runs.stream().filter(run -> run.strategy.isPlanned()).forEach(this::planning);
  }

  private void planning(Recording run) {
    Activity before = run.at(from).activity();
    Activity after = run.at(run.end()).activity();
    line(
        "%n%s: until %d s, %d splits and %d moves of %d subscriptions; since, %d splits, %d merges"
            + " and %d moves of %d subscriptions, %d of them returns. Longest round %.3f s.",
        run.strategy.label(),
        from,
        before.splits(),
        before.moves(),
        before.movedSubscriptions(),
        after.splits() - before.splits(),
        after.merges() - before.merges(),
        after.moves() - before.moves(),
        after.movedSubscriptions() - before.movedSubscriptions(),
        after.returns() - before.returns(),
        after.longestRoundSeconds());
    error(run, "the cost model", Recording.MODEL);
    error(run, "the last second", Recording.LAST_SECOND);
    error(run, "the last window", Recording.LAST_WINDOW);
  }

  private void error(Recording run, String name, Recording.Forecast forecast) {
    double[] signed = run.errors(forecast, end -> isMeasured(end) && isSettled(end));
    double[] settled = sizes(signed);
    double[] all = sizes(run.errors(forecast, this::isMeasured));
    line(
        "  error of %-16s settled: bias %+5.1f%%, median %4.1f%%, 9 in 10 within %4.1f%%; always:"
            + " %4.1f%%, %4.1f%%",
        name,
        100 * rank(signed, 0.5),
        100 * rank(settled, 0.5),
        100 * rank(settled, 0.9),
        100 * rank(all, 0.5),
        100 * rank(all, 0.9));
  }

  private static double[] sizes(double[] errors) {
    return Arrays.stream(errors).map(Math::abs).sorted().toArray();
  }

  private boolean isMeasured(int end) {
    return end >= from + WINDOW_SECONDS;
  }

  private boolean isSettled(int end) {
    double period = workload.hotspotSeconds;
    boolean jumped = period > 0 && end > period && (end - 1) % period < RECOVERY_SECONDS - 1;
    return !jumped && !surgeWithin(end, RECOVERY_SECONDS);
  }

  private boolean surgeWithin(int end, int seconds) {
    return workload.surge > 0
        && end > workload.surgeAt
        && end < workload.surgeAt + workload.surgeSeconds + seconds;
  }

  private double[] over(Recording run, IntPredicate windows, IntToDoubleFunction figure) {
    return IntStream.rangeClosed(0, run.end())
        .filter(this::isMeasured)
        .filter(windows)
        .mapToDouble(figure)
        .sorted()
        .toArray();
  }

  private static double rank(double[] sorted, double share) {
    return sorted.length == 0 ? Double.NaN : sorted[(int) Math.round(share * (sorted.length - 1))];
  }

  private static double mean(double[] values) {
    return Arrays.stream(values).average().orElse(Double.NaN);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a new dependency.
  private void line(String format, Object... values) {
    out.println(String.format(Locale.ROOT, format, values));
    out.flush();
  }
}
