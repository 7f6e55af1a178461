package org.nearwatch.core.geo;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.ToIntFunction;
import org.locationtech.jts.algorithm.RayCrossingCounter;
import org.locationtech.jts.geom.Coordinate;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The part of the Earth in which a search's posts must lie: its {@link Bounds}, or the union of
 * some polygons within them. It is tested as it is encoded, so it can lie anywhere.
 *
 * <pre>
 *   west:4  south:4  east:4  north:4   each polygon:  rings:2   each ring:  points:2   each:  lon:4  lat:4
 * </pre>
 *
 * <p>Edges are straight in degrees, and belong to the area. A polygon goes by the even-odd rule
 * over all its rings. The test is exact: JTS decides the side of an edge in 106 bits, and these
 * whole numbers need 66.
 */
public final class Area {
  /** It bounds the time of one test; see journal/areas-and-lists.md. */
  public static final int MAX_POINTS = 500;

  private static final int BOUNDS_BYTES = 4 * Integer.BYTES;
  private static final int POINT_BYTES = 2 * Integer.BYTES;

  /** In the order of GeoJSON. */
  public record Point(int lonE7, int latE7) {}

  /** A ring's last point is joined to its first. */
  public record Polygon(List<List<Point>> rings) {
    Bounds bounds() {
      IntSummaryStatistics lons = range(Point::lonE7);
      IntSummaryStatistics lats = range(Point::latE7);
      return new Bounds(lons.getMin(), lats.getMin(), lons.getMax(), lats.getMax());
    }

    private IntSummaryStatistics range(ToIntFunction<Point> axis) {
      return rings.stream().flatMap(List::stream).mapToInt(axis).summaryStatistics();
    }
  }

  private final Bounds bounds;
  private final List<Polygon> polygons;

  public Area(Bounds bounds) {
    this.bounds = bounds;
    polygons = List.of();
  }

  /** There must be a polygon, and none of them or their rings may be empty. */
  public Area(List<Polygon> polygons) {
    bounds = Bounds.around(polygons.stream().map(Polygon::bounds).toList());
    this.polygons = polygons;
  }

  /** No less than the rank of any of its locations from a pin. It may be infinity. */
  public double greatestRank(int latE7, int lonE7) {
    double rank = bounds.greatestRank(latE7, lonE7);
    return rank < 4 ? rank : Double.POSITIVE_INFINITY;
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter();
    out.i32(bounds.west()).i32(bounds.south()).i32(bounds.east()).i32(bounds.north());
    for (Polygon polygon : polygons) {
      out.u16(polygon.rings.size());
      for (List<Point> ring : polygon.rings) {
        out.u16(ring.size());
        ring.forEach(point -> out.i32(point.lonE7).i32(point.latE7));
      }
    }
    return out.toBytes();
  }

  /** The bounds of the area at {@code data[at]}. */
  public static Bounds bounds(byte[] data, int at) {
    return new Bounds(
        Bytes.getInt(data, at),
        Bytes.getInt(data, at + Integer.BYTES),
        Bytes.getInt(data, at + 2 * Integer.BYTES),
        Bytes.getInt(data, at + 3 * Integer.BYTES));
  }

  /** Whether the area in a range has a location, in either spelling if that is on the date line. */
  public static boolean contains(byte[] data, int from, int to, int latE7, int lonE7) {
    return has(data, from, to, latE7, lonE7)
        || (Math.abs(lonE7) == Sphere.MAX_LON_E7 && has(data, from, to, latE7, -lonE7));
  }

  private static boolean has(byte[] data, int from, int to, int latE7, int lonE7) {
    if (!bounds(data, from).contains(latE7, lonE7)) {
      return false;
    }
    int at = from + BOUNDS_BYTES;
    boolean isInside = at == to;
    while (at < to && !isInside) {
      var ray = new RayCrossingCounter(new Coordinate(lonE7, latE7));
      int rings = Bytes.getU16(data, at);
      for (at += Short.BYTES; rings > 0; rings--) {
        int first = at + Short.BYTES;
        at = first + POINT_BYTES * Bytes.getU16(data, at);
        countRing(data, first, at, latE7, ray);
      }
      isInside = ray.isPointInPolygon();
    }
    return isInside;
  }

  /** An edge that is wholly above or below the ray cannot count, and most are. */
  private static void countRing(byte[] data, int from, int to, int latE7, RayCrossingCounter ray) {
    int last = to - POINT_BYTES;
    long lastAbove = Bytes.getInt(data, last + Integer.BYTES) - (long) latE7;
    for (int at = from; at < to; last = at, at += POINT_BYTES) {
      long above = Bytes.getInt(data, at + Integer.BYTES) - (long) latE7;
      if (above * lastAbove <= 0) {
        ray.countSegment(coordinate(data, last), coordinate(data, at));
      }
      lastAbove = above;
    }
  }

  private static Coordinate coordinate(byte[] data, int at) {
    return new Coordinate(Bytes.getInt(data, at), Bytes.getInt(data, at + Integer.BYTES));
  }

  /** Throws {@link MalformedException} unless all that is left to read is an area. */
  public static void check(WireReader in) {
    checkPoint(in);
    checkPoint(in);
    int points = 0;
    while (in.hasMore()) {
      for (int rings = in.u16(); rings > 0; rings--) {
        int count = in.u16();
        points += count;
        if (count == 0 || points > MAX_POINTS) {
          throw new MalformedException("an area has an empty ring, or too many points");
        }
        for (; count > 0; count--) {
          checkPoint(in);
        }
      }
    }
  }

  private static void checkPoint(WireReader in) {
    int lonE7 = in.i32();
    if (!Sphere.isPlace(in.i32(), lonE7)) {
      throw new MalformedException("an area has a point that is no place");
    }
  }
}
