package org.nearwatch.faults.check;

import org.nearwatch.faults.history.GridPoint;

/** A location as the unit vector that the API's manual ranks by. */
record Geometry(double x, double y, double z) {
  private static final double EARTH_METERS = 6_371_008.8;
  private static final double RADIANS_PER_UNIT = Math.PI / 1.8e9;

  static Geometry of(GridPoint location) {
    double lat = location.latE7() * RADIANS_PER_UNIT;
    double lon = (location.lon() == 180 ? -location.lonE7() : location.lonE7()) * RADIANS_PER_UNIT;
    double cos = Math.abs(location.lat()) == 90 ? 0 : StrictMath.cos(lat);
    return new Geometry(cos * StrictMath.cos(lon), cos * StrictMath.sin(lon), StrictMath.sin(lat));
  }

  double chordSquared(Geometry other) {
    double dx = x - other.x;
    double dy = y - other.y;
    double dz = z - other.z;
    return dx * dx + dy * dy + dz * dz;
  }

  /** By the arctangent, which shares no step with the chord and is good at every distance. */
  double meters(Geometry other) {
    double cx = y * other.z - z * other.y;
    double cy = z * other.x - x * other.z;
    double cz = x * other.y - y * other.x;
    double cross = Math.sqrt(cx * cx + cy * cy + cz * cz);
    return EARTH_METERS * Math.atan2(cross, x * other.x + y * other.y + z * other.z);
  }
}
