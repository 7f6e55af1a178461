package org.nearwatch.bench.check;

/**
 * A location as a unit vector. The checker's own geometry, so that a bug in the product's shows.
 */
public record Point(double x, double y, double z) {
  private static final double EARTH_RADIUS_METERS = 6_371_008.8;

  /** Returns the point at a latitude and longitude given in degrees times 10^7. */
  public static Point at(int latE7, int lonE7) {
    double lat = Math.toRadians(latE7 / 1e7);
    double lon = Math.toRadians(lonE7 / 1e7);
    return new Point(Math.cos(lat) * Math.cos(lon), Math.cos(lat) * Math.sin(lon), Math.sin(lat));
  }

  /** Returns the great-circle distance to another point. */
  public double metersTo(Point other) {
    return meters(squaredChordTo(other.x, other.y, other.z));
  }

  double squaredChordTo(double otherX, double otherY, double otherZ) {
    return (x - otherX) * (x - otherX) + (y - otherY) * (y - otherY) + (z - otherZ) * (z - otherZ);
  }

  static double squaredChord(double meters) {
    return Math.pow(2 * Math.sin(meters / (2 * EARTH_RADIUS_METERS)), 2);
  }

  static double meters(double squaredChord) {
    return 2 * EARTH_RADIUS_METERS * Math.asin(Math.min(1, Math.sqrt(squaredChord) / 2));
  }
}
