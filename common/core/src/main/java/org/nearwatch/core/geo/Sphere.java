package org.nearwatch.core.geo;

/**
 * The exact measure of distance, the same to the bit on every machine.
 *
 * <p>Coordinates are whole numbers of 1e-7 degrees. A location becomes a unit vector, and the
 * <em>rank</em> of two locations is the squared chord between them, from 0 to 4. It rises with the
 * great-circle distance, and is good to a few nanometres except next to the antipode.
 */
public final class Sphere {
  public static final double RADIUS_METERS = 6_371_008.8;
  public static final int MAX_LAT_E7 = 900_000_000;
  public static final int MAX_LON_E7 = 1_800_000_000;
  public static final double RADIANS_PER_E7 = Math.PI / MAX_LON_E7;

  private Sphere() {}

  /** Writes x, y and z at {@code out[at]}. Each pole, and longitudes ±180, give one vector. */
  public static void unitVector(int latE7, int lonE7, double[] out, int at) {
    double lat = latE7 * RADIANS_PER_E7;
    double lon = (lonE7 == MAX_LON_E7 ? -MAX_LON_E7 : lonE7) * RADIANS_PER_E7;
    double ring = Math.abs(latE7) == MAX_LAT_E7 ? 0 : StrictMath.cos(lat);
    out[at] = ring * StrictMath.cos(lon);
    out[at + 1] = ring * StrictMath.sin(lon);
    out[at + 2] = StrictMath.sin(lat);
  }

  /** The rank of two unit vectors, given the differences of their components. */
  public static double rank(double dx, double dy, double dz) {
    return dx * dx + dy * dy + dz * dz;
  }

  public static double rank(int latE7, int lonE7, int otherLatE7, int otherLonE7) {
    double[] v = new double[6];
    unitVector(latE7, lonE7, v, 0);
    unitVector(otherLatE7, otherLonE7, v, 3);
    return rank(v[0] - v[3], v[1] - v[4], v[2] - v[5]);
  }

  /** The angle at the centre for a rank. Any rank of 4 or more, infinity included, gives π. */
  public static double radians(double rank) {
    return 2 * StrictMath.asin(Math.min(1, Math.sqrt(rank) / 2));
  }

  public static double meters(double rank) {
    return RADIUS_METERS * radians(rank);
  }

  /** The largest rank whose {@link #meters} are at most these, or infinity if all ranks' are. */
  public static double largestRankWithin(double meters) {
    if (meters(4) <= meters) {
      return Double.POSITIVE_INFINITY;
    }
    long within = 0;
    for (long beyond = Double.doubleToRawLongBits(4); beyond - within > 1; ) {
      long middle = (within + beyond) >>> 1;
      if (meters(Double.longBitsToDouble(middle)) <= meters) {
        within = middle;
      } else {
        beyond = middle;
      }
    }
    return Double.longBitsToDouble(within);
  }

  public static boolean isPlace(int latE7, int lonE7) {
    return Math.abs((long) latE7) <= MAX_LAT_E7 && Math.abs((long) lonE7) <= MAX_LON_E7;
  }
}
