package org.nearwatch.bench.figures;

import static org.nearwatch.bench.figures.Printout.format;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/** Lines over time, as SVG. Both axes are linear and start at 0. */
public final class LineChart {
  private static final int WIDTH = 860;
  private static final int HEIGHT = 340;
  private static final int LEFT = 60;
  private static final int RIGHT = 670;
  private static final int TOP = 44;
  private static final int BOTTOM = 290;

  /** Okabe and Ito's colours, which readers with any colour vision can tell apart. */
  private static final List<String> COLORS =
      List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000");

  private final String title;
  private final String timeLabel;
  private final Map<String, NavigableMap<Integer, Double>> lines = new LinkedHashMap<>();

  /** Makes an empty chart. All its labels must be plain text, free of markup. */
  public LineChart(String title, String timeLabel) {
    this.title = title;
    this.timeLabel = timeLabel;
  }

  /** Adds a line of values by time, unless it has none. */
  public void add(String name, NavigableMap<Integer, Double> values) {
    if (!values.isEmpty()) {
      lines.put(name, values);
    }
  }

  /** Returns the SVG document. */
  public String toSvg() {
    double maxX =
        Math.max(1, lines.values().stream().mapToInt(NavigableMap::lastKey).max().orElse(1));
    double highest =
        lines.values().stream().flatMap(line -> line.values().stream()).reduce(1.0, Math::max);
    double stepY = roundStep(highest / 5);
    double maxY = Math.ceil(highest / stepY) * stepY;
    var svg =
        new StringBuilder(
            format(
                "<svg xmlns=\"http://www.w3.org/2000/svg\" viewBox=\"0 0 %d %d\""
                    + " font-family=\"sans-serif\" font-size=\"13\">%n<rect width=\"100%%\""
                    + " height=\"100%%\" fill=\"white\"/>%n",
                WIDTH, HEIGHT));
    svg.append(text(LEFT, 24, "start", "black", title));
    svg.append(text((LEFT + RIGHT) / 2.0, HEIGHT - 10, "middle", "#555", timeLabel));
    for (int i = 0; i * stepY <= maxY * 1.001; i++) {
      double y = BOTTOM - (BOTTOM - TOP) * i * stepY / maxY;
      svg.append(format("<path d=\"M%d %.1fH%d\" stroke=\"#ddd\"/>%n", LEFT, y, RIGHT));
      svg.append(
          text(LEFT - 8, y + 4, "end", "#555", format(stepY < 1 ? "%.1f" : "%.0f", i * stepY)));
    }
    int stepX = (int) Math.max(1, roundStep(maxX / 10));
    for (int x = 0; x <= maxX; x += stepX) {
      svg.append(
          text(LEFT + (RIGHT - LEFT) * x / maxX, BOTTOM + 18, "middle", "#555", String.valueOf(x)));
    }
    int index = 0;
    for (var line : lines.entrySet()) {
      String color = COLORS.get(index % COLORS.size());
      svg.append(
          format("<polyline fill=\"none\" stroke=\"%s\" stroke-width=\"1.5\" points=\"", color));
      line.getValue()
          .forEach(
              (x, y) ->
                  svg.append(
                      format(
                          "%.1f,%.1f ",
                          LEFT + (RIGHT - LEFT) * x / maxX, BOTTOM - (BOTTOM - TOP) * y / maxY)));
      svg.append("\"/>\n")
          .append(text(RIGHT + 14, TOP + 10 + 20 * index++, "start", color, line.getKey()));
    }
    return svg.append("</svg>\n").toString();
  }

  private static String text(double x, double y, String anchor, String color, String text) {
    return format(
        "<text x=\"%.1f\" y=\"%.1f\" text-anchor=\"%s\" fill=\"%s\">%s</text>%n",
        x, y, anchor, color, text);
  }

  /** Returns the least of 1, 2 or 5 times a power of ten that is at least {@code rough}. */
  private static double roundStep(double rough) {
    double power = Math.pow(10, Math.floor(Math.log10(rough)));
    return power * (rough <= power ? 1 : rough <= 2 * power ? 2 : rough <= 5 * power ? 5 : 10);
  }
}
