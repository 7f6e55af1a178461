package org.nearwatch.bench.figures;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.nearwatch.bench.chart.LineChart;
import org.nearwatch.bench.chart.LineChart.Scale;
import org.nearwatch.bench.check.ChangeWaits.Kind;
import org.nearwatch.bench.figures.ClusterFigures.Window;
import org.nearwatch.bench.figures.RunFigures.Second;
import org.nearwatch.bench.report.Latencies.Summary;

/**
 * Writes {@code figures.json}, {@code timeline.csv}, {@code freshness.svg} and {@code balance.svg}.
 */
public final class FigureFiles {
  private static final String TIME_LABEL = "seconds since loading ended";
  private static final List<Kind> CHARTED =
      List.of(Kind.ORDINARY, Kind.HOTSPOT, Kind.SURGE, Kind.RECONNECTED);

  private FigureFiles() {}

  /** Writes the four files into a directory that exists. */
  public static void write(RunFigures figures, Path directory) throws IOException {
    var json = new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
    ObjectNode tree = json.valueToTree(figures);
    tree.put("version", 1).remove("timeline");
    Files.writeString(directory.resolve("figures.json"), tree.toPrettyString() + "\n");
    Files.writeString(directory.resolve("timeline.csv"), timeline(figures));
    Files.writeString(directory.resolve("freshness.svg"), freshnessChart(figures));
    Files.writeString(directory.resolve("balance.svg"), balanceChart(figures.cluster().windows()));
  }

  private static String timeline(RunFigures figures) {
    var csv = new StringBuilder("second,writes,ack_p99_ms,ack_max_ms");
    for (Kind kind : Kind.values()) {
      csv.append(
          ",%1$s_samples,%1$s_p99_ms,%1$s_max_ms"
              .formatted(Printout.label(kind).replace(' ', '_')));
    }
    for (Second second : figures.timeline()) {
      csv.append('\n').append(second.second()).append(cells(second.acknowledgement()));
      second.freshness().values().forEach(summary -> csv.append(cells(summary)));
    }
    return csv.append('\n').toString();
  }

  private static String cells(Summary summary) {
    return "," + summary.count() + "," + summary.p99() + "," + summary.max();
  }

  private static String freshnessChart(RunFigures figures) {
    var chart =
        new LineChart(
            "Freshness: p99 of each second, in milliseconds", TIME_LABEL, Scale.FROM_ZERO);
    for (Kind kind : CHARTED) {
      var line = new TreeMap<Integer, Double>();
      for (Second second : figures.timeline()) {
        Summary summary = Objects.requireNonNull(second.freshness().get(kind));
        if (summary.count() > 0) {
          line.put(second.second(), (double) summary.p99());
        }
      }
      chart.add(Printout.label(kind), line);
    }
    var acks = new TreeMap<Integer, Double>();
    figures
        .timeline()
        .forEach(second -> acks.put(second.second(), (double) second.acknowledgement().p99()));
    chart.add("acknowledgement", acks);
    return chart.toSvg();
  }

  private static String balanceChart(List<Window> windows) {
    var chart =
        new LineChart(
            "Balance: the busiest matcher over the mean, in the 10 s before",
            TIME_LABEL,
            Scale.FROM_ZERO);
    addLine(chart, "by CPU time", windows, Window::balanceByCpu);
    addLine(chart, "by counted work", windows, Window::balanceByWork);
    if (windows.stream().anyMatch(window -> window.machines() > 1)) {
      addLine(chart, "machines, by CPU time", windows, Window::machineBalanceByCpu);
    }
    addLine(chart, "mean CPU use, in cores", windows, Window::matcherCpuUse);
    return chart.toSvg();
  }

  private static void addLine(
      LineChart chart, String name, List<Window> windows, ToDoubleFunction<Window> value) {
    var line = new TreeMap<Integer, Double>();
    windows.forEach(window -> line.put(window.second(), value.applyAsDouble(window)));
    chart.add(name, line);
  }
}
