package org.nearwatch.importer;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nearwatch.values.Cell;
import org.nearwatch.values.JsonSyntax;
import org.nearwatch.values.JsonSyntax.Members;
import org.nearwatch.values.Typed;

/** GeoJSON's features as rows: the point is the location, and the properties are the columns. */
final class GeoJson {
  /** The names of longitude and latitude on WGS 84, the only system that RFC 7946 allows. */
  private static final Pattern DEGREES = Pattern.compile("CRS:?84|\\b4326\\b");

  /** The members in which ArcGIS, WFS and OGC API servers tell of further pages. */
  static final Set<String> OF_PAGES =
      Set.of("exceededTransferLimit", "properties", "numberMatched", "totalFeatures", "links");

  private GeoJson() {}

  /**
   * Whether the object at which a parser stands holds features. If not, it is read to its end. A
   * listing may have a list called features too, but none of those has a geometry.
   */
  static boolean isCollection(JsonParser parser) throws IOException {
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      JsonToken value = parser.nextToken();
      if (name.equals("type") && parser.getText().equals("FeatureCollection")) {
        return true;
      }
      if (name.equals("features") && value == JsonToken.START_ARRAY) {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          if (isFeature(JsonSyntax.members(Cell.of(parser)))) {
            return true;
          }
        }
      }
      parser.skipChildren();
    }
    return false;
  }

  static boolean isFeature(Members object) {
    return object.names().contains("geometry") && object.get("type").text().equals("Feature");
  }

  /** Older files may name another system, whose numbers are not degrees on the same globe. */
  static void checkSystem(long line, Cell crs) throws Refusal {
    if (!crs.isBlank() && !DEGREES.matcher(crs.text()).find()) {
      throw new Refusal(
          line,
          "the locations must be longitude and latitude; export them as EPSG:4326, got the crs "
              + crs.text());
    }
  }

  /** A feature or its geometry may name a system too, as PostGIS has it. */
  static void checkSystemOf(long line, Members feature) throws Refusal {
    checkSystem(line, feature.get("crs"));
    checkSystem(line, JsonSyntax.members(feature.get("geometry")).get("crs"));
  }

  /** The properties, with the feature's id unless they have their own. */
  static Members columns(Members feature) {
    Members columns = JsonSyntax.members(feature.get("properties"));
    if (!feature.get("id").isBlank()
        && columns.names().stream().noneMatch("id"::equalsIgnoreCase)) {
      columns.names().addFirst("id");
      columns.cells().addFirst(feature.get("id"));
    }
    return columns;
  }

  /** Gives a row the location of its feature's point, which has the longitude first. */
  static void locate(Members feature, Rows.Row row) {
    List<Cell> point = point(JsonSyntax.members(feature.get("geometry")));
    row.fields().put("lat", Typed.degrees("lat", point.get(1).text()));
    row.fields().put("lon", Typed.degrees("lon", point.get(0).text()));
  }

  /** What shows that a collection with these other members is one page of several, if anything. */
  static @Nullable String signOfMoreRows(Members collection, long rows) {
    for (Members each : List.of(collection, JsonSyntax.members(collection.get("properties")))) {
      if (each.get("exceededTransferLimit").text().equals("true")) {
        return "exceededTransferLimit";
      }
    }
    for (String name : List.of("numberMatched", "totalFeatures")) {
      String count = collection.get(name).text();
      if (count.matches("\\d{1,18}")) {
        return Long.parseLong(count) > rows ? name + " " + count : null;
      }
    }
    return JsonSyntax.elements(collection.get("links")).stream()
            .anyMatch(link -> JsonSyntax.members(link).get("rel").text().matches("next|prev"))
        ? "a link to another page"
        : null;
  }

  /** The longitude and the latitude, and perhaps a height. */
  static List<Cell> point(Members geometry) {
    Cell type = geometry.get("type");
    if (!type.text().equals("Point")) {
      throw new IllegalArgumentException("the geometry must be a Point, got " + type.text());
    }
    List<Cell> point = JsonSyntax.elements(geometry.get("coordinates"));
    if (point.size() < 2) {
      throw new IllegalArgumentException(
          "a Point must have [longitude, latitude], got " + geometry.get("coordinates").text());
    }
    return point;
  }
}
