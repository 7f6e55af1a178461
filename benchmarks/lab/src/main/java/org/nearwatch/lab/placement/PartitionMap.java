package org.nearwatch.lab.placement;

import java.util.Objects;
import org.nearwatch.bench.chart.Svg;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.record.Terms;
import org.nearwatch.workload.Location;
import org.nearwatch.workload.Tidewell;
import org.nearwatch.workload.WorkloadOptions;

/** Draws lane 0 of a plan, each group in the colour of a holder: the whole map, and one city. */
final class PartitionMap {
  private static final int TOP = 36;
  private static final int HEIGHT = 360;
  private static final double CITY_DEGREES = 0.4;

  private record Area(double south, double north, double west, double east) {}

  private final Plan plan;
  private final Svg svg;
  private final Area view;
  private final int left;
  private final int width;

  private PartitionMap(Plan plan, Svg svg, Area view, int left, int width) {
    this.plan = plan;
    this.svg = svg;
    this.view = view;
    this.left = left;
    this.width = width;
  }

  static String svg(Plan plan, Tidewell tidewell) {
    WorkloadOptions map = tidewell.options();
    Location city = tidewell.atlas().center(0);
    double across = CITY_DEGREES / Math.cos(Math.toRadians(city.lat()));
    Area whole = new Area(map.south, map.north, map.west, map.east);
    Area near =
        new Area(
            city.lat() - CITY_DEGREES,
            city.lat() + CITY_DEGREES,
            city.lon() - across,
            city.lon() + across);
    Svg svg = new Svg(1090, TOP + HEIGHT + 10);
    svg.text(
        10,
        24,
        "start",
        "#111",
        plan.groups().size()
            + " groups, coloured by matcher; dark ones are cut by keyword or hash");
    svg.text(720, 24, "start", "#111", "The largest city, 90 km across");
    new PartitionMap(plan, svg, whole, 10, 690).draw(plan.lanes().getFirst(), whole);
    new PartitionMap(plan, svg, near, 720, HEIGHT).draw(plan.lanes().getFirst(), near);
    return svg.finish();
  }

  private void draw(Branch branch, Area area) {
    if (area.north() <= area.south() || area.east() <= area.west()) {
      return;
    }
    switch (branch) {
      case Branch.Leaf(int group) -> fill(area, colour(group));
      case Branch.Fork(Split.Latitude(int atE7), Branch low, Branch high) -> {
        double at = Math.clamp(atE7 / 1e7, area.south(), area.north());
        draw(low, new Area(area.south(), at, area.west(), area.east()));
        draw(high, new Area(at, area.north(), area.west(), area.east()));
      }
      case Branch.Fork(Split.Longitude(int atE7), Branch low, Branch high) -> {
        double at = Math.clamp(atE7 / 1e7, area.west(), area.east());
        draw(low, new Area(area.south(), area.north(), area.west(), at));
        draw(high, new Area(area.south(), area.north(), at, area.east()));
      }
      case Branch.Fork _ -> fill(area, "#445");
    }
  }

  private String colour(int group) {
    String holder = Objects.requireNonNull(plan.groups().get(group)).matchers().getFirst();
    long bits = Terms.mix(holder.hashCode()) & 0x7f7f7f;
    return "#" + Long.toHexString(0x808080 + bits);
  }

  private void fill(Area area, String colour) {
    svg.box(x(area.west()), y(area.north()), x(area.east()), y(area.south()), colour);
  }

  private double x(double longitude) {
    return left + width * (longitude - view.west()) / (view.east() - view.west());
  }

  private double y(double latitude) {
    return TOP + HEIGHT * (view.north() - latitude) / (view.north() - view.south());
  }
}
