package org.nearwatch.lab.placement;

import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One figure of several runs over time, as SVG, on a scale of powers of two. */
final class LineChart {
  private static final String[] COLOURS = {
    "#0b63ce", "#56b4e9", "#999999", "#009e73", "#e69f00", "#cc79a7", "#d55e00"
  };
  private static final int LEFT = 64;
  private static final int RIGHT = 680;
  private static final int TOP = 44;
  private static final int BOTTOM = 320;

  private final List<Recording> runs;
  private final ToDoubleBiFunction<Recording, Integer> figure;
  private final int from;
  private final int to;
  private final int lowPower;
  private final int highPower;

  LineChart(List<Recording> runs, int from, ToDoubleBiFunction<Recording, Integer> figure) {
    this.runs = runs;
    this.figure = figure;
    this.from = from;
    to = runs.getFirst().end();
    var powers =
        runs.stream()
            .flatMapToDouble(
                run -> IntStream.rangeClosed(from, to).mapToDouble(at -> power(run, at)))
            .summaryStatistics();
    lowPower = (int) Math.floor(powers.getMin());
    highPower = (int) Math.floor(powers.getMax()) + 1;
  }

  String svg(String title) {
    Svg svg = new Svg(830, 364).text(LEFT, 24, "start", "#111", title);
    for (int power = lowPower; power <= highPower; power++) {
      svg.line(LEFT, y(power), RIGHT, y(power), "#ddd");
      String label = String.format(Locale.ROOT, power < 0 ? "%.3f" : "%.0f", Math.pow(2, power));
      svg.text(LEFT - 8, y(power) + 4, "end", "#555", label);
    }
    int step = 10 * Math.ceilDiv(to - from + 1, 100);
    for (int second = Math.ceilDiv(from, step) * step; second <= to; second += step) {
      svg.text(x(second), BOTTOM + 18, "middle", "#555", Integer.toString(second));
    }
    svg.text((LEFT + RIGHT) / 2.0, BOTTOM + 36, "middle", "#555", "seconds after loading");
    for (int i = runs.size() - 1; i >= 0; i--) {
      Recording run = runs.get(i);
      String colour = COLOURS[run.strategy.ordinal()];
      svg.polyline(points(run), colour, run.strategy == Strategy.NEARWATCH ? 3 : 1.5);
      svg.text(RIGHT + 14, TOP + 10 + 20 * i, "start", colour, run.strategy.label());
    }
    return svg.finish();
  }

  private String points(Recording run) {
    return IntStream.rangeClosed(from, to)
        .mapToObj(at -> String.format(Locale.ROOT, "%.0f,%.0f", x(at), y(power(run, at))))
        .collect(Collectors.joining(" "));
  }

  private double power(Recording run, int second) {
    return Math.log(Math.max(1e-3, figure.applyAsDouble(run, second))) / Math.log(2);
  }

  private double x(int second) {
    return LEFT + (RIGHT - LEFT) * (second - from) / (double) Math.max(1, to - from);
  }

  private double y(double power) {
    return BOTTOM - (BOTTOM - TOP) * (power - lowPower) / (highPower - lowPower);
  }
}
