package org.nearwatch.workload;

/** A point, in degrees times 10^7. */
public record Location(int latE7, int lonE7) {
  static Location ofDegrees(double lat, double lon) {
    double wrapped = lon - 360 * Math.rint(lon / 360);
    return new Location(
        (int) Math.round(Math.clamp(lat, -90, 90) * 1e7), (int) Math.round(wrapped * 1e7));
  }

  /** Returns the latitude in degrees. */
  public double lat() {
    return latE7 / 1e7;
  }

  /** Returns the longitude in degrees. */
  public double lon() {
    return lonE7 / 1e7;
  }
}
