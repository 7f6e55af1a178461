package org.nearwatch.importer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.nearwatch.values.Cell;
import org.nearwatch.values.JsonSyntax;
import org.nearwatch.values.JsonSyntax.Members;

/** Makes columns of the values that stand inside an object's members. */
final class Nested {
  /** Any other member with a location, such as a seller, may not be where the row is. */
  private static final Pattern PLACE =
      Pattern.compile(
          "(?i)_?(?:(?:geo_?)?(?:loc|location|point)|geo|geom|geometry|position|coords|coordinates)");

  private static final Set<String> OF_A_POINT = Set.of("type", "coordinates");

  /** Its latitude and longitude, and whether the member holds nothing else. */
  private record Place(Cell lat, Cell lon, boolean isAll) {}

  private Nested() {}

  /** Adds the values that {@code --column} names by a path, as in {@code seller.lat}. */
  static void addChosen(Members row, ColumnMapping columns) {
    for (String path : columns.chosenPaths()) {
      if (row.names().stream().noneMatch(path::equalsIgnoreCase)) {
        Members inside = row;
        Cell value = Members.MISSING;
        for (String step : path.split("\\.", -1)) {
          value = inside.getIgnoringCase(step);
          inside = JsonSyntax.members(value);
        }
        if (!value.equals(Members.MISSING)) {
          row.add(path, value);
        }
      }
    }
  }

  /** Gives a row that has no latitude or longitude of its own those of its one nested location. */
  static void addPlace(Members row, ColumnMapping columns, long line) throws IOException {
    List<Place> places = new ArrayList<>();
    int at = -1;
    for (int member = 0; member < row.names().size(); member++) {
      if (PLACE.matcher(row.names().get(member)).matches()) {
        List<Place> found = placesIn(row.cells().get(member), columns, line);
        at = found.isEmpty() ? at : member;
        places.addAll(found);
      }
    }
    if (places.size() > 1) {
      throw new IllegalArgumentException(
          "the row has several locations; keep one, or choose with --column lat=PATH --column"
              + " lon=PATH, as in lat=location.lat");
    } else if (places.isEmpty()) {
      refuseOtherForms(row);
      return;
    }
    if (places.getFirst().isAll()) {
      row.names().remove(at);
      row.cells().remove(at);
    }
    row.add("lat", places.getFirst().lat());
    row.add("lon", places.getFirst().lon());
  }

  private static void refuseOtherForms(Members row) {
    for (String name : row.names()) {
      if (PLACE.matcher(name).matches() && !row.get(name).isBlank()) {
        throw new IllegalArgumentException(
            ("%s must be a GeoJSON Point or an object with lat and lon, which tell the one from the"
                    + " other; got %s")
                .formatted(name, row.get(name).text()));
      }
    }
  }

  private static List<Place> placesIn(Cell cell, ColumnMapping columns, long line)
      throws IOException {
    Members object = JsonSyntax.members(cell);
    if (object.get("type").text().equals("Point")) {
      GeoJson.checkSystem(line, object.get("crs"));
      List<Cell> point = GeoJson.point(object);
      return List.of(new Place(point.get(1), point.get(0), OF_A_POINT.containsAll(object.names())));
    }
    List<Integer> lat = columns.called("lat", object.names());
    List<Integer> lon = columns.called("lon", object.names());
    List<Cell> cells = object.cells();
    if (lat.size() == 1 && lon.size() == 1) {
      return List.of(
          new Place(cells.get(lat.getFirst()), cells.get(lon.getFirst()), cells.size() == 2));
    }
    Stream.Builder<Place> deeper = Stream.builder();
    for (int member = 0; member < cells.size(); member++) {
      if (PLACE.matcher(object.names().get(member)).matches()) {
        for (Place place : placesIn(cells.get(member), columns, line)) {
          deeper.add(new Place(place.lat(), place.lon(), place.isAll() && cells.size() == 1));
        }
      }
    }
    return deeper.build().toList();
  }
}
