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
 * @param fanOut the mean of the windows that no surge or burst touches, or 0 if there are none
 * @param modelError nine matchers in ten had a share of the expected load this close to their share
 *     of the CPU time, relative to the latter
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
    double fanOut,
    double modelError,
    List<Window> windows) {
  private static final int WINDOW_SECONDS = 10;
  private static final int AFTERMATH_SECONDS = 30;

  /** Ten seconds, ending at {@code second}. CPU use is the matchers' mean, in cores. */
  public record Window(
      int second,
      double balanceByCpu,
      double balanceByWork,
      double matcherCpuUse,
      double fanOut,
      double modelError) {}

  /** Returns the CPU seconds of all roles together. */
  public double totalCpuSeconds() {
    return cpuSeconds.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  /** Computes them from share 0's samples; {@code posts} has a sample for each post, by second. */
  static ClusterFigures of(Report report, Latencies posts) {
    int from = report.run().settle;
    List<ClusterSample> detailed =
        report.cluster().stream().filter(s -> !s.nodes().isEmpty()).toList();
    var windows = new ArrayList<Window>();
    for (ClusterSample start : detailed) {
      detailed.stream()
          .filter(end -> end.second() == start.second() + WINDOW_SECONDS)
          .forEach(end -> windows.add(window(start, end, posts, report.run().copies)));
    }
    List<Window> measured =
        windows.stream().filter(w -> w.second() - WINDOW_SECONDS >= from).toList();
    List<ClusterSample> samples =
        report.cluster().stream().filter(s -> s.second() >= from).toList();
    return new ClusterFigures(
        detailed.stream().mapToInt(s -> matchersOf(s.nodes()).size()).max().orElse(0),
        samples.stream().mapToLong(ClusterSample::moves).max().orElse(0)
            - (samples.isEmpty() ? 0 : samples.getFirst().moves()),
        (int) samples.stream().filter(s -> !s.healthy()).count(),
        cpuByRole(samples),
        mean(measured, Window::matcherCpuUse),
        quantile(measured, Window::balanceByCpu, 1),
        quantile(measured, Window::balanceByWork, 1),
        quantile(measured, Window::balanceByCpu, 0.5),
        quantile(measured, Window::balanceByWork, 0.5),
        mean(measured.stream().filter(w -> isCalm(w, report.workload())).toList(), Window::fanOut),
        quantile(measured, Window::modelError, 0.5),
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

  private static Map<String, Double> cpuByRole(List<ClusterSample> samples) {
    var byRole = new TreeMap<String, Double>();
    var last = new HashMap<String, NodeSample>();
    for (ClusterSample sample : samples) {
      for (NodeSample node : sample.nodes()) {
        NodeSample before = last.put(node.name(), node);
        byRole.merge(
            node.role(), before == null ? 0 : growth(before, node).cpuSeconds(), Double::sum);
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
        after.cpuSeconds() - before.cpuSeconds(),
        after.work() - before.work(),
        after.postsReceived() - before.postsReceived(),
        (before.expectedLoad() + after.expectedLoad()) / 2);
  }

  private static List<NodeSample> matchersOf(List<NodeSample> nodes) {
    return nodes.stream().filter(node -> node.role().equals("matcher")).toList();
  }

  private static Window window(
      ClusterSample start, ClusterSample end, Latencies posts, int copies) {
    var before = new HashMap<String, NodeSample>();
    start.nodes().forEach(node -> before.put(node.name(), node));
    var grown = new ArrayList<NodeSample>();
    for (NodeSample node : matchersOf(end.nodes())) {
      NodeSample earlier = before.get(node.name());
      if (earlier != null) {
        grown.add(growth(earlier, node));
      }
    }
    double cpu = mean(grown, NodeSample::cpuSeconds);
    double expected = mean(grown, NodeSample::expectedLoad);
    double postCount = (double) posts.summary(start.second(), end.second()).count();
    return new Window(
        end.second(),
        ratio(quantile(grown, NodeSample::cpuSeconds, 1), cpu),
        ratio(quantile(grown, NodeSample::work, 1), mean(grown, NodeSample::work)),
        ratio(cpu, (end.millis() - start.millis()) / 1e3),
        ratio(
            mean(grown, NodeSample::postsReceived) * grown.size(),
            postCount * Math.min(copies, grown.size())),
        quantile(
            grown,
            n -> Math.abs(ratio(ratio(n.expectedLoad(), expected), ratio(n.cpuSeconds(), cpu)) - 1),
            0.9));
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
