package org.nearwatch.values;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.nearwatch.client.Json;

/** Takes JSON apart into cells, and says what is wrong with it in the user's terms. */
public final class JsonSyntax {
  /** Python writes NaN for a missing number. */
  public static final ObjectReader READER =
      Json.MAPPER.reader().with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS);

  /** An object's members, in order and with any repeats. */
  public record Members(List<String> names, List<Cell> cells) {
    public static final Cell MISSING = new Cell("none", Cell.Type.ABSENT);

    public Cell get(String name) {
      return names.contains(name) ? cells.get(names.indexOf(name)) : MISSING;
    }

    public Cell getIgnoringCase(String name) {
      return names.stream()
          .filter(name::equalsIgnoreCase)
          .findFirst()
          .map(this::get)
          .orElse(MISSING);
    }

    public void add(String name, Cell cell) {
      names.add(name);
      cells.add(cell);
    }
  }

  private JsonSyntax() {}

  /** Reads the object at which a parser stands. */
  public static Members members(JsonParser parser) throws IOException {
    var members = new Members(new ArrayList<>(), new ArrayList<>());
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      members.add(name, Cell.of(parser));
    }
    return members;
  }

  /** None, unless the cell is an object. */
  public static Members members(Cell cell) {
    return inside(cell, "{}", JsonSyntax::members);
  }

  /** None, unless the cell is an array. */
  public static List<Cell> elements(Cell cell) {
    return inside(cell, "[]", JsonSyntax::elements);
  }

  /** Reads the array at which a parser stands. */
  public static List<Cell> elements(JsonParser parser) throws IOException {
    List<Cell> elements = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      elements.add(Cell.of(parser));
    }
    return elements;
  }

  private static <T> T inside(Cell cell, String empty, Json.ValueReader<T> reader) {
    boolean fits = cell.type() == Cell.Type.NESTED && cell.text().charAt(0) == empty.charAt(0);
    try (JsonParser parser = READER.createParser(fits ? cell.text() : empty)) {
      parser.nextToken();
      return reader.read(parser);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Jackson's own message speaks of its classes and settings. */
  public static String slip(JsonProcessingException e) {
    if (e instanceof StreamConstraintsException) {
      return "a value is far too long, or nested too deep";
    }
    if (e instanceof JsonEOFException || e.getOriginalMessage().contains("end-of-input")) {
      return "it ends too soon";
    }
    return "it is not valid JSON near character %d; check the commas, and that names and texts are in \"plain double quotes\""
        .formatted(e.getLocation().getColumnNr());
  }
}
