package org.nearwatch.bench.figures;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.nearwatch.bench.report.Latencies;
import org.nearwatch.bench.report.Report;
import org.nearwatch.bench.report.Report.ClusterSample;
import org.nearwatch.bench.report.Report.NodeSample;
import org.nearwatch.workload.WorkloadOptions;

/**
 * What the nodes' own running totals say about the measured time.
 *
 * @param cpuSeconds by role, over the measured time
 * @param balanceByCpu the worst 10 s of the busiest matcher's CPU time over the mean
 * @param machines the same among the machines that hold matchers, with all their roles
 * @param fanOut the mean of the windows that no surge or burst touches, or 0 if there are none
 * @param modelError nine matchers in ten had a share of the expected load this close to their share
 *     of the CPU time, relative to the latter
 * @param fillsPerSecond how many subscriptions got an answer of the store
 * @param windows all windows of 10 s since loading, one every 5 s
 */
public record ClusterFigures(
    int matchers,
    long moves,
    int unhealthySeconds,
    Map<String, Double> cpuSeconds,
    double matcherCpuUse,
    double balanceByCpu,
    double balanceByWork,
    double medianBalanceByCpu,
    double medianBalanceByWork,
    Machines machines,
    double fanOut,
    double modelError,
    double fillsPerSecond,
    List<Window> windows) {
  /** Nodes report twice a second, which moves a window of this length by at most 5%. */
  private static final int WINDOW_SECONDS = 10;

  /** A surge's results are still filling this long, so fan-out is not yet the usual one. */
  private static final int AFTERMATH_SECONDS = 30;

  /**
   * The busiest machine over the mean, in the worst window and in the median one.
   *
   * @param cpuUse the mean machine's, in cores
   */
  public record Machines(
      int count,
      double balanceByCpu,
      double medianBalanceByCpu,
      double balanceByWork,
      double medianBalanceByWork,
      double cpuUse) {}

  /** Ten seconds, ending at {@code second}. CPU use is the matchers' mean, in cores. */
  public record Window(
      int second,
      double balanceByCpu,
      double balanceByWork,
      double matcherCpuUse,
      double fanOut,
      double modelError,
      int machines,
      double machineBalanceByCpu,
      double machineBalanceByWork,
      double machineCpuUse) {}

  /** Returns the CPU seconds of all roles together. */
  public double totalCpuSeconds() {
    return cpuSeconds.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  /** Computes them from share 0's samples; {@code posts} has a sample for each post, by second. */
  static ClusterFigures of(Report report, Latencies posts) {
    int from = report.run().settle;
    int to = report.run().measuredUntil();
    List<ClusterSample> detailed =
        report.cluster().stream().filter(s -> !s.nodes().isEmpty()).toList();
    var windows = new ArrayList<Window>();
    for (ClusterSample start : detailed) {
      detailed.stream()
          .filter(end -> end.second() == start.second() + WINDOW_SECONDS)
          .forEach(end -> windows.add(window(start, end, posts, report.run().copies)));
    }
    List<Window> measured =
        windows.stream()
            .filter(w -> w.second() - WINDOW_SECONDS >= from && w.second() <= to)
            .toList();
    List<ClusterSample> samples =
        report.cluster().stream().filter(s -> s.second() >= from && s.second() <= to).toList();
    return new ClusterFigures(
        detailed.stream().mapToInt(s -> matchersOf(s.nodes()).size()).max().orElse(0),
        samples.stream().mapToLong(ClusterSample::moves).max().orElse(0)
            - (samples.isEmpty() ? 0 : samples.getFirst().moves()),
        (int) samples.stream().filter(s -> !s.healthy()).count(),
        byRole(samples, NodeSample::cpuSeconds),
        mean(measured, Window::matcherCpuUse),
        quantile(measured, Window::balanceByCpu, 1),
        quantile(measured, Window::balanceByWork, 1),
        quantile(measured, Window::balanceByCpu, 0.5),
        quantile(measured, Window::balanceByWork, 0.5),
        new Machines(
            (int) quantile(measured, Window::machines, 1),
            quantile(measured, Window::machineBalanceByCpu, 1),
            quantile(measured, Window::machineBalanceByCpu, 0.5),
            quantile(measured, Window::machineBalanceByWork, 1),
            quantile(measured, Window::machineBalanceByWork, 0.5),
            mean(measured, Window::machineCpuUse)),
        mean(measured.stream().filter(w -> isCalm(w, report.workload())).toList(), Window::fanOut),
        quantile(measured, Window::modelError, 0.5),
        byRole(samples, NodeSample::fills).getOrDefault("matcher", 0.0) / report.run().measure,
        windows);
  }

  private static boolean isCalm(Window window, WorkloadOptions workload) {
    return !(workload.surge > 0 && touches(window, workload.surgeAt, workload.surgeSeconds))
        && !(workload.burstRate > 0 && touches(window, workload.burstAt, workload.burstSeconds));
  }

  private static boolean touches(Window window, double start, double seconds) {
    return window.second() > start
        && window.second() - WINDOW_SECONDS < start + seconds + AFTERMATH_SECONDS;
  }

  private static Map<String, Double> byRole(
      List<ClusterSample> samples, ToDoubleFunction<NodeSample> figure) {
    var byRole = new TreeMap<String, Double>();
    var last = new HashMap<String, NodeSample>();
    for (ClusterSample sample : samples) {
      for (NodeSample node : sample.nodes()) {
        NodeSample before = last.put(node.name(), node);
        byRole.merge(
            node.role(),
            before == null ? 0 : figure.applyAsDouble(growth(before, node)),
            Double::sum);
      }
    }
    return byRole;
  }

  /** Subtracts the totals, unless the node restarted in between and so began again from 0. */
  private static NodeSample growth(NodeSample before, NodeSample after) {
    if (after.cpuSeconds() < before.cpuSeconds()) {
      return after;
    }
    return new NodeSample(
        after.name(),
        after.role(),
        after.host(),
        after.cpuSeconds() - before.cpuSeconds(),
        after.work() - before.work(),
        after.postsReceived() - before.postsReceived(),
        after.fills() - before.fills(),
        (before.expectedLoad() + after.expectedLoad()) / 2);
  }

  private static List<NodeSample> matchersOf(List<NodeSample> nodes) {
    return nodes.stream().filter(node -> node.role().equals("matcher")).toList();
  }

  private static Window window(
      ClusterSample start, ClusterSample end, Latencies posts, int copies) {
    var before = new HashMap<String, NodeSample>();
    start.nodes().forEach(node -> before.put(node.name(), node));
    var all = new ArrayList<NodeSample>();
    for (NodeSample node : end.nodes()) {
      NodeSample earlier = before.get(node.name());
      if (earlier != null) {
        all.add(growth(earlier, node));
      }
    }
    List<NodeSample> grown = matchersOf(all);
    List<Double> cpuByMachine = byMachine(all, NodeSample::cpuSeconds);
    double seconds = (end.millis() - start.millis()) / 1e3;
    double cpu = mean(grown, NodeSample::cpuSeconds);
    double expected = mean(grown, NodeSample::expectedLoad);
    double postCount = (double) posts.summary(start.second(), end.second()).count();
    return new Window(
        end.second(),
        ratio(quantile(grown, NodeSample::cpuSeconds, 1), cpu),
        ratio(quantile(grown, NodeSample::work, 1), mean(grown, NodeSample::work)),
        ratio(cpu, seconds),
        ratio(
            mean(grown, NodeSample::postsReceived) * grown.size(),
            postCount * Math.min(copies, grown.size())),
        quantile(
            grown,
            n -> Math.abs(ratio(ratio(n.expectedLoad(), expected), ratio(n.cpuSeconds(), cpu)) - 1),
            0.9),
        cpuByMachine.size(),
        balance(cpuByMachine),
        balance(byMachine(grown, NodeSample::work)),
        ratio(mean(cpuByMachine, each -> each), seconds));
  }

  /** Sums a figure over the nodes of each machine that holds a matcher. */
  private static List<Double> byMachine(
      List<NodeSample> nodes, ToDoubleFunction<NodeSample> figure) {
    var sums = new TreeMap<String, Double>();
    matchersOf(nodes).forEach(matcher -> sums.put(matcher.host(), 0.0));
    for (NodeSample node : nodes) {
      sums.computeIfPresent(node.host(), (_, sum) -> sum + figure.applyAsDouble(node));
    }
    return List.copyOf(sums.values());
  }

  private static double balance(List<Double> values) {
    return ratio(quantile(values, each -> each, 1), mean(values, each -> each));
  }

  private static double ratio(double above, double below) {
    return below > 0 ? above / below : 0;
  }

  private static <T> double mean(List<T> items, ToDoubleFunction<T> value) {
    return items.stream().mapToDouble(value).average().orElse(0);
  }

  private static <T> double quantile(List<T> items, ToDoubleFunction<T> value, double share) {
    double[] values = items.stream().mapToDouble(value).toArray();
    Arrays.sort(values);
    return values.length == 0 ? 0 : values[(int) Math.ceil(share * values.length) - 1];
  }
}
