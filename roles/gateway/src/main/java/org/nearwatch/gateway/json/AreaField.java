package org.nearwatch.gateway.json;

import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Area;
import org.nearwatch.core.geo.Area.Point;
import org.nearwatch.core.geo.Area.Polygon;
import org.nearwatch.core.geo.Bounds;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.gateway.Problem;

/**
 * A subscribe's {@code area}.
 *
 * @param json as reads show it, which is the geometry as it was given, but for spaces, the members'
 *     order, and members that say nothing
 */
record AreaField(Area area, String json) {
  private static final String RULE = "a GeoJSON Polygon or MultiPolygon, or an object with bbox";
  private static final String BBOX_RULE = "[west, south, east, north], in degrees";
  private static final String POINT_RULE = "[lon, lat], in degrees";

  private static final Pattern WGS_84 =
      Pattern.compile("(?i)^null$|CRS:?84\"|EPSG[^\"]*[:/]4326\"");

  /** A number, or an array of these. The type may follow the coordinates whose depth it gives. */
  private record Nest(@Nullable String number, List<Nest> parts) {
    static Nest read(ObjectReader value) throws IOException {
      if (Double.isFinite(value.number())) {
        return new Nest(value.parser.getText(), List.of());
      } else if (value.parser.currentToken() != JsonToken.START_ARRAY) {
        throw value.broken("made of arrays and finite numbers");
      }
      List<Nest> parts = new ArrayList<>();
      while (value.parser.nextToken() != JsonToken.END_ARRAY) {
        parts.add(read(value));
      }
      return new Nest(null, parts);
    }

    String json() {
      return number != null
          ? number
          : parts.stream().map(Nest::json).collect(Collectors.joining(",", "[", "]"));
    }

    Problem broken(String field, String rule) {
      return Problem.invalid(field, rule, Problem.shorten(json()));
    }

    /** The parts of an array that has some, all of them arrays. */
    List<Nest> arrays(String field, String what) {
      if (parts.isEmpty() || parts.stream().anyMatch(part -> part.number != null)) {
        throw broken(field, "an array of " + what);
      }
      return parts;
    }

    /** The point at a place in an array of numbers. */
    Point point(int at, String field) {
      double lon = Double.parseDouble(parts.get(at).json());
      double lat = Double.parseDouble(parts.get(at + 1).json());
      if (Math.abs(lon) > 180 || Math.abs(lat) > 90) {
        throw broken(field, "a longitude from -180 to 180, and then a latitude from -90 to 90");
      }
      return new Point(WriteParser.e7(lon), WriteParser.e7(lat));
    }

    boolean hasNumbers(int least, int most) {
      return parts.size() >= least
          && parts.size() <= most
          && parts.stream().allMatch(part -> part.number != null);
    }
  }

  /** The members of one GeoJSON object that count. Its type may come after the others. */
  private static final class Members {
    final SortedMap<String, String> json = new TreeMap<>();
    final Map<String, Nest> arrays = new HashMap<>();
    @Nullable String type;
    @Nullable String foreign;
    @Nullable AreaField geometry;

    void read(String name, ObjectReader value, boolean mayBeFeature) throws IOException {
      switch (name) {
        case "type" -> {
          value.requireString();
          type = value.parser.getText();
          if (!type.matches(mayBeFeature ? "(Multi)?Polygon|Feature" : "(Multi)?Polygon")) {
            throw value.broken("Polygon or MultiPolygon");
          }
          json.put(name, '"' + type + '"');
        }
        case "coordinates", "bbox" -> {
          Nest nest = Nest.read(value);
          arrays.put(name, nest);
          json.put(name, nest.json());
        }
        case "crs" -> requireDegrees(value);
        case "geometry" -> {
          if (!mayBeFeature) {
            throw value.broken("left out, since a geometry has none of its own");
          }
          geometry = AreaField.read(value, /* mayBeFeature= */ false);
        }
        default -> {
          foreign = name;
          value.parser.skipChildren();
        }
      }
    }
  }

  /** GeoJSON lets a polygon have its bbox and other members beside it, which say nothing more. */
  static AreaField read(ObjectReader value) throws IOException {
    return read(value, /* mayBeFeature= */ true);
  }

  private static AreaField read(ObjectReader value, boolean mayBeFeature) throws IOException {
    var given = new Members();
    value.forEachAttribute(Integer.MAX_VALUE, name -> given.read(name, value, mayBeFeature));
    Nest coordinates = given.arrays.get("coordinates");
    Nest bbox = given.arrays.get("bbox");
    String shown = FilterFields.object(given.json, "{", "}");
    if (given.type == null && given.foreign != null) {
      throw Problem.invalid("area", RULE, "one with " + Problem.quote(given.foreign));
    } else if (given.type == null) {
      if (bbox == null || coordinates != null || given.geometry != null) {
        throw Problem.invalid("area", RULE, "one with no type");
      }
      return new AreaField(new Area(bounds(bbox)), shown);
    } else if (given.type.equals("Feature")) {
      if (given.geometry == null) {
        throw Problem.invalid("area", RULE, "a Feature with no geometry");
      }
      return given.geometry;
    } else if (coordinates == null) {
      throw Problem.invalid("area", RULE, "one with no coordinates");
    }
    return new AreaField(new Area(polygons(coordinates, given.type.contains("Multi"))), shown);
  }

  /**
   * The older GeoJSON names its system of coordinates. In any other, the numbers mean elsewhere.
   */
  private static void requireDegrees(ObjectReader value) throws IOException {
    var crs = new JsonOut();
    value.copyTo(crs);
    if (!WGS_84.matcher(crs.toString()).find()) {
      throw Problem.invalid(
          "area.crs",
          "WGS 84 (convert the coordinates to EPSG:4326)",
          Problem.shorten(crs.toString()));
    }
  }

  private static Bounds bounds(Nest bbox) {
    if (!bbox.hasNumbers(4, 4)) {
      throw bbox.broken("area.bbox", BBOX_RULE);
    }
    Point southWest = bbox.point(0, "area.bbox");
    Point northEast = bbox.point(2, "area.bbox");
    if (southWest.latE7() > northEast.latE7()) {
      throw bbox.broken("area.bbox", BBOX_RULE + ", with south at most north");
    }
    return new Bounds(southWest.lonE7(), southWest.latE7(), northEast.lonE7(), northEast.latE7());
  }

  private static List<Polygon> polygons(Nest coordinates, boolean isMulti) {
    String field = "area.coordinates";
    List<Polygon> polygons = new ArrayList<>();
    int points = 0;
    for (Nest polygon : isMulti ? coordinates.arrays(field, "polygons") : List.of(coordinates)) {
      String place = isMulti ? field + "[" + polygons.size() + "]" : field;
      List<List<Point>> rings = new ArrayList<>();
      for (Nest ring : polygon.arrays(place, "rings")) {
        rings.add(ring(ring, place + "[" + rings.size() + "]"));
        points += rings.getLast().size();
      }
      polygons.add(new Polygon(rings));
    }
    if (points > Area.MAX_POINTS) {
      throw Problem.invalid(
          "area", "of at most " + Area.MAX_POINTS + " points in all", String.valueOf(points));
    }
    return polygons;
  }

  /** Without a last point that repeats the first. A third number is a height, and plays no part. */
  private static List<Point> ring(Nest ring, String field) {
    List<Point> points = new ArrayList<>();
    for (Nest point : ring.arrays(field, "points, each " + POINT_RULE)) {
      String place = field + "[" + points.size() + "]";
      if (!point.hasNumbers(2, 3)) {
        throw point.broken(place, POINT_RULE);
      }
      points.add(point.point(0, place));
    }
    if (new HashSet<>(points).size() < 3) {
      throw ring.broken(field, "a ring of at least three distinct points");
    }
    Point last = points.getLast();
    for (Point point : points) {
      long span = Math.abs((long) point.lonE7() - last.lonE7());
      if (span > Sphere.MAX_LON_E7) {
        throw Problem.invalid(
            field,
            "a ring whose edges span at most 180 degrees of longitude (to cross the antimeridian,"
                + " cut it there into a MultiPolygon)",
            "an edge of " + BigDecimal.valueOf(span, 7).stripTrailingZeros().toPlainString());
      }
      last = point;
    }
    return last.equals(points.getFirst()) ? points.subList(0, points.size() - 1) : points;
  }
}
