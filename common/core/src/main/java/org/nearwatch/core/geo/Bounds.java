package org.nearwatch.core.geo;

import java.util.Comparator;
import java.util.List;

/**
 * An exact range of latitude and longitude, in 1e-7 degrees, with its edges. It crosses the date
 * line if its west is greater than its east.
 */
public record Bounds(int west, int south, int east, int north) {
  private static final long TURN = 2L * Sphere.MAX_LON_E7;

  /** A hundred times what a cosine here may be rounded by. It adds at most 3 m to a distance. */
  private static final double MARGIN = 1e-13;

  /** The narrowest round some others, none of which crosses the date line. */
  static Bounds around(List<Bounds> parts) {
    List<Bounds> sorted = parts.stream().sorted(Comparator.comparingInt(Bounds::west)).toList();
    int west = sorted.getFirst().west;
    int east = parts.stream().mapToInt(Bounds::east).max().orElseThrow();
    long widestGap = TURN + west - east;
    int covered = west;
    for (Bounds part : sorted) {
      if ((long) part.west - covered > widestGap) {
        widestGap = (long) part.west - covered;
        west = part.west;
        east = covered;
      }
      covered = Math.max(covered, part.east);
    }
    return new Bounds(
        west,
        parts.stream().mapToInt(Bounds::south).min().orElseThrow(),
        east,
        parts.stream().mapToInt(Bounds::north).max().orElseThrow());
  }

  boolean contains(int latE7, int lonE7) {
    return latE7 >= south && latE7 <= north && spans(lonE7);
  }

  private boolean spans(long lonE7) {
    return west <= east ? lonE7 >= west && lonE7 <= east : lonE7 >= west || lonE7 <= east;
  }

  /** The {@link Box} round it. */
  public long box() {
    return Box.ofRange(south, north, west, west <= east ? east : east + TURN);
  }

  /** No less than the rank of any of its locations from this one. */
  double greatestRank(int latE7, int lonE7) {
    return 2 - 2 * leastCosine(latE7, lonE7);
  }

  /** The least and the greatest x, y and z of its unit vectors, rounded outward. */
  public double[] extent() {
    int quarter = Sphere.MAX_LAT_E7;
    return new double[] {
      leastCosine(0, 0), -leastCosine(0, 2 * quarter),
      leastCosine(0, quarter), -leastCosine(0, -quarter),
      leastCosine(quarter, 0), -leastCosine(-quarter, 0)
    };
  }

  /*
   * At every latitude the furthest longitude is the same: the opposite one, or else an edge. Along
   * that meridian the cosine is a sine wave, whose least is at an end or in its trough.
   */
  private double leastCosine(int latE7, int lonE7) {
    long opposite = lonE7 > 0 ? lonE7 - TURN / 2 : lonE7 + TURN / 2;
    double across =
        spans(opposite) ? -1 : Math.min(cos((long) west - lonE7), cos((long) east - lonE7));
    double up = sin(latE7);
    double out = cos(latE7) * across;
    double trough = StrictMath.atan2(-up, -out) / Sphere.RADIANS_PER_E7;
    double least =
        trough >= south && trough <= north
            ? -StrictMath.hypot(up, out)
            : Math.min(up * sin(south) + out * cos(south), up * sin(north) + out * cos(north));
    return least - MARGIN;
  }

  private static double sin(long e7) {
    return StrictMath.sin(e7 * Sphere.RADIANS_PER_E7);
  }

  private static double cos(long e7) {
    return StrictMath.cos(e7 * Sphere.RADIANS_PER_E7);
  }
}
