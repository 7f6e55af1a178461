package org.nearwatch.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a subscription's matches must lie: a GeoJSON Polygon or MultiPolygon, which Jackson can
 * read into this, or a box. As in GeoJSON, a point is its longitude and then its latitude.
 */
public record SearchArea(
    @Nullable String type, @Nullable List<?> coordinates, @Nullable List<Double> bbox) {

  /** It crosses the antimeridian if its west is greater than its east. */
  public static SearchArea box(double west, double south, double east, double north) {
    return new SearchArea(null, null, List.of(west, south, east, north));
  }

  /** Each ring is an array of points. One inside another is a hole. */
  public static SearchArea polygon(double[][]... rings) {
    return new SearchArea("Polygon", List.of(rings), null);
  }
}
