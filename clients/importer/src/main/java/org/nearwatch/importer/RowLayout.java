package org.nearwatch.importer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nearwatch.client.Json;
import org.nearwatch.values.Cell;
import org.nearwatch.values.JsonSyntax;
import org.nearwatch.values.ListCell;
import org.nearwatch.values.Missing;
import org.nearwatch.values.Typed;

/**
 * Makes writes of the rows that have these columns, whatever the file's format.
 *
 * @param sources for each field, the columns that give it
 * @param others the columns that go into a post's data, or are printed with a subscription's id
 * @param placeColumns those of the latitude and the longitude
 * @param compasses for each of those fields, any column with its compass letter
 */
record RowLayout(
    ColumnMapping columns,
    List<String> names,
    Map<String, List<Integer>> sources,
    List<Integer> others,
    List<Integer> placeColumns,
    Map<String, Integer> compasses) {
  private static final String UNNAMED = "column ";
  private static final Set<String> OF_WORDS = Set.of("text", "keywords", "all", "none");
  private static final Set<String> WITHOUT_TEXTS =
      Set.of(
          "expires_at",
          "within_m",
          "area",
          "where",
          "existing",
          "k",
          "alert",
          "paused",
          "language");

  /** The name of a column whose header is empty. */
  static String unnamed(int column) {
    return UNNAMED + (column + 1);
  }

  static boolean isUnnamed(String name) {
    return name.matches(UNNAMED + "\\d+");
  }

  /** Whether a cell may be only one line of its value: a text's may, and any other's with words. */
  boolean mayHaveMoreLines(int column, String cell) {
    return givesWords(column)
        || ((others.contains(column) || gives("data", column))
            && cell.codePoints().anyMatch(Character::isLetter));
  }

  /** A table that is laid out for reading wraps a long text onto such rows. */
  boolean hasOnlyWords(List<String> cells) {
    for (int column = 0; column < cells.size(); column++) {
      if (!Typed.trim(cells.get(column)).isEmpty() && !givesWords(column)) {
        return false;
      }
    }
    return true;
  }

  private boolean givesWords(int column) {
    return gives("text", column) || gives("keywords", column);
  }

  private boolean gives(String field, int column) {
    return sources.getOrDefault(field, List.of()).contains(column);
  }

  /**
   * Reads a row.
   *
   * @throws IllegalArgumentException if a value is not what its field takes
   */
  Rows.Row read(long line, List<Cell> cells) {
    ObjectNode fields = Json.MAPPER.createObjectNode();
    for (String field : columns.kind.fields()) {
      for (int column : sources.getOrDefault(field, List.of())) {
        put(fields, field, names.get(column), cells.get(column));
      }
    }
    compasses.forEach(
        (field, column) -> {
          if (fields.has(field) && !cells.get(column).isBlank()) {
            String degrees = cells.get(sources.getOrDefault(field, List.of()).getFirst()).text();
            fields.put(field, Typed.degrees(field, degrees, cells.get(column).text()));
          }
        });
    ObjectNode rest = Json.MAPPER.createObjectNode();
    for (int column : others) {
      if (!columns.kind.isPost()) {
        UnusedLimits.check(names.get(column), cells.get(column), fields, columns::isWaived);
      }
      if (!isEmptyInATable(cells.get(column))) {
        rest.set(names.get(column), cells.get(column).json());
      }
    }
    if (fields.has("owner")) {
      // It is printed too, to tell whose id it is.
      int column = sources.getOrDefault("owner", List.of()).getFirst();
      rest.set(names.get(column), cells.get(column).json());
    }
    if (columns.kind.isPost() && !rest.isEmpty()) {
      fields.set("data", fields.hasNonNull("data") ? merged(fields.get("data"), rest) : rest);
      return new Rows.Row(line, fields, Json.MAPPER.createObjectNode());
    }
    return new Rows.Row(line, fields, rest);
  }

  private void put(ObjectNode fields, String field, String name, Cell cell) {
    boolean isNumber = cell.type() == Cell.Type.SCALAR;
    boolean isPlace = field.equals("lat") || field.equals("lon");
    if (field.equals("data") ? isEmptyInATable(cell) : cell.isBlank()) {
      if (isPlace && cell.type() == Cell.Type.ABSENT) {
        throw Typed.notDegrees(field, cell.text());
      }
      return;
    }
    if (cell.type() != Cell.Type.NESTED
        && isMissing(field, name, Typed.trim(cell.text()), cell.type() == Cell.Type.TABLE)) {
      return;
    }
    switch (field) {
      case "lat", "lon" ->
          fields.set(
              field,
              isNumber ? cell.json() : fields.numberNode(Typed.degrees(field, cell.single(name))));
      case "k" ->
          fields.set(
              field,
              isNumber ? cell.json() : fields.numberNode(Typed.whole(field, cell.single(name))));
      case "attributes" -> columns.attributes.add(fields.withObjectProperty(field), name, cell);
      case "expires_at" -> putExpiry(fields, name, cell);
      case "within_m" -> {
        BigDecimal metres = isNumber ? null : columns.notation.amountOf(name, cell.single(name));
        fields.set(field, metres == null ? cell.json() : fields.numberNode(metres));
      }
      case "where" -> fields.set(field, cell.object(name).json());
      case "area" ->
          fields.set(field, cell.object(name + ", unless you add --column area=,").json());
      case "alert" -> putAlert(fields, name, cell);
      case "existing", "paused" -> fields.put(field, Typed.truth(name, cell.single(name)));
      case "keywords", "all", "none" ->
          addKeywords(fields.withArrayProperty(field), name, cell, field.equals("all"));
      case "data" ->
          fields.set(field, cell.type() == Cell.Type.TABLE ? jsonOrText(cell) : cell.json());
      case "text" ->
          fields.put(
              field,
              (fields.has(field) ? fields.get(field).asText() + "\n" : "") + cell.single(name));
      default -> fields.put(field, columns.idOf(name, cell));
    }
  }

  /** A mark such as NA is no value where no text could stand, and elsewhere may be either. */
  private boolean isMissing(String field, String name, String text, boolean isInTable) {
    if (WITHOUT_TEXTS.contains(field)) {
      return Missing.isMark(text) && !Missing.isError(text);
    } else if (isInTable
        && OF_WORDS.contains(field)
        && columns.notation.missing == null
        && !text.equals(Dialect.NULL)
        && (Missing.isMark(text) || Missing.isError(text))) {
      String cure = "add --missing '%s' if that marks a missing value".formatted(text);
      if (!columns.kind.isPost()) {
        // A word too many only adds to a post's matches, but it may leave a search with none.
        throw new IllegalArgumentException(
            "%s is %s; %s, or --missing '' if it is a word".formatted(name, text, cure));
      }
      columns.note("%s is taken for a word in %s; %s".formatted(text, name, cure));
    }
    return false;
  }

  /** A site's table says whether a search alerts, and the API takes an object. */
  private static void putAlert(ObjectNode fields, String name, Cell cell) {
    if (Typed.trim(cell.text()).startsWith("{")) {
      fields.set("alert", cell.object(name).json());
    } else if (Typed.truth(name + ", unless it is a JSON object,", cell.single(name))) {
      fields.putObject("alert");
    }
  }

  private void putExpiry(ObjectNode fields, String name, Cell cell) {
    Cell value = cell;
    for (String wrapper : List.of("$date", "$numberLong")) {
      // As MongoDB exports it.
      if (value.type() == Cell.Type.NESTED && JsonSyntax.members(value).names().contains(wrapper)) {
        value = JsonSyntax.members(value).get(wrapper);
      }
    }
    String time = columns.notation.timeOf(name, value.single(name));
    if (time == null) {
      columns.note("%s is taken to mean never in %s".formatted(value.text(), name));
    } else {
      fields.put("expires_at", time);
    }
  }

  /** Only in {@code all} may an entry be a list of its own. */
  private void addKeywords(ArrayNode into, String name, Cell cell, boolean takesLists) {
    boolean isNested = cell.type() == Cell.Type.NESTED;
    if (isNested && !cell.text().startsWith("[")) {
      throw new IllegalArgumentException(name + " must be a list or a text, got " + cell.text());
    }
    List<Cell> list =
        isNested ? JsonSyntax.elements(cell) : ListCell.elements(name, Typed.trim(cell.text()));
    if (list == null) {
      List<String> keywords = Keywords.in(cell.text());
      if (keywords.stream().anyMatch(keyword -> keyword.contains(","))) {
        columns.note(
            "a comma inside a number, as in 2,5, stays in its keyword; to separate two keywords,"
                + " put a space after it");
      }
      keywords.forEach(into::add);
      return;
    }
    for (Cell each : list) {
      if (takesLists && each.type() == Cell.Type.NESTED) {
        addKeywords(into.addArray(), "each of " + name, each, /* takesLists= */ false);
      } else if (each.type() != Cell.Type.ABSENT) {
        into.add(each.single("each of " + name));
      }
    }
  }

  /** The row's own data keeps its spelling, and the other columns follow its members. */
  private static JsonNode merged(JsonNode data, ObjectNode rest) {
    var own = new Cell(data.toString(), Cell.Type.NESTED);
    List<String> names = rest.properties().stream().map(Map.Entry::getKey).toList();
    if (!own.text().startsWith("{")
        || JsonSyntax.members(own).names().stream().anyMatch(names::contains)) {
      throw new IllegalArgumentException(
          "%s would go into data, so data must be an object without those names".formatted(names));
    }
    String members = own.text().substring(1, own.text().length() - 1);
    String both = "{" + members + (members.isEmpty() ? "" : ",") + rest.toString().substring(1);
    return new Cell(both, Cell.Type.NESTED).json();
  }

  private static boolean isEmptyInATable(Cell cell) {
    return cell.type() == Cell.Type.TABLE && cell.isBlank();
  }

  private static JsonNode jsonOrText(Cell cell) {
    try {
      return Json.verbatim(cell.text());
    } catch (IOException e) {
      return cell.json();
    }
  }
}
