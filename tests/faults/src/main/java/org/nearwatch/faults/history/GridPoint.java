package org.nearwatch.faults.history;

/** A point, in whole units of 1e-7 degrees. */
public record GridPoint(int latE7, int lonE7) {
  public static GridPoint ofDegrees(double lat, double lon) {
    return new GridPoint((int) Math.round(lat * 1e7), (int) Math.round(lon * 1e7));
  }

  public double lat() {
    return latE7 / 1e7;
  }

  public double lon() {
    return lonE7 / 1e7;
  }
}
