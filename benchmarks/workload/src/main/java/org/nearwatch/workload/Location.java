package org.nearwatch.workload;

import java.math.BigDecimal;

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

  String fields() {
    return "\"lat\":" + decimal(latE7) + ",\"lon\":" + decimal(lonE7);
  }

  /** As GeoJSON has it. */
  String pair() {
    return "[" + decimal(lonE7) + "," + decimal(latE7) + "]";
  }

  private static String decimal(int e7) {
    return BigDecimal.valueOf(e7, 7).toPlainString();
  }
}
