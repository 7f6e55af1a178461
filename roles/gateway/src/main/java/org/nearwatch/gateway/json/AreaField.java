package org.nearwatch.gateway.json;

import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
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
 * @param json as reads show it, which is as it was given but for spaces and the members' order
 */
record AreaField(Area area, String json) {
  private static final String RULE = "a GeoJSON Polygon or MultiPolygon, or an object with bbox";
  private static final String BBOX_RULE = "[west, south, east, north], in degrees";
  private static final String POINT_RULE = "[lon, lat], in degrees";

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

  /** GeoJSON lets a polygon have its bbox beside it, which then says nothing more. */
  static AreaField read(ObjectReader value) throws IOException {
    SortedMap<String, String> json = new TreeMap<>();
    SortedMap<String, Nest> arrays = new TreeMap<>();
    value.forEachAttribute(
        Integer.MAX_VALUE,
        name -> {
          if (name.equals("type")) {
            value.requireString();
            if (!List.of("Polygon", "MultiPolygon").contains(value.parser.getText())) {
              throw value.broken("Polygon or MultiPolygon");
            }
            json.put(name, '"' + value.parser.getText() + '"');
          } else if (name.equals("coordinates") || name.equals("bbox")) {
            Nest nest = Nest.read(value);
            arrays.put(name, nest);
            json.put(name, nest.json());
          } else {
            throw Problem.invalid("area", RULE, "one with " + Problem.quote(name));
          }
        });
    String type = json.get("type");
    Nest coordinates = arrays.get("coordinates");
    Nest bbox = arrays.get("bbox");
    String shown = FilterFields.object(json, "{", "}");
    if (type != null && coordinates != null) {
      return new AreaField(new Area(polygons(coordinates, type.contains("Multi"))), shown);
    } else if (bbox != null && json.size() == 1) {
      return new AreaField(new Area(bounds(bbox)), shown);
    }
    throw Problem.invalid("area", RULE, "one with no " + (type == null ? "type" : "coordinates"));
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
