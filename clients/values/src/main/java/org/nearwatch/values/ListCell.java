package org.nearwatch.values;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/** A list that a program has written into one text. */
public final class ListCell {
  /** JSON's and Python's lists, Python's sets and tuples, and R's vectors. */
  private static final Pattern OF_STRINGS =
      Pattern.compile("(?s)(?:\\[\\s*+){1,2}+[\"'].*]|\\{'.*'}|c?\\([\"'].*[\"'],?\\)");

  /** PostgreSQL's arrays and DuckDB's lists, but not "[new] sofa [red]". */
  private static final Pattern OF_WORDS = Pattern.compile("(?s)\\{.*}|\\[[^\\[\\]]*+]");

  private static final CSVFormat WORDS =
      CSVFormat.DEFAULT
          .builder()
          .setEscape('\\')
          .setIgnoreSurroundingSpaces(true)
          .setNullString("NULL")
          .setQuoteMode(QuoteMode.ALL_NON_NULL)
          .get();

  private ListCell() {}

  public static boolean isList(String text) {
    return OF_STRINGS.matcher(text).matches() || OF_WORDS.matcher(text).matches();
  }

  /**
   * The elements, or null if the text is no list.
   *
   * @throws IllegalArgumentException if it looks like a list, and cannot be read as one
   */
  public static @Nullable List<Cell> elements(String name, String text) {
    if (!isList(text)) {
      return null;
    }
    boolean hasStrings = OF_STRINGS.matcher(text).matches();
    String inside = text.substring(text.startsWith("c") ? 2 : 1, text.length() - 1);
    try {
      return hasStrings ? strings(inside) : words(inside);
    } catch (IOException | UncheckedIOException e) {
      throw new IllegalArgumentException(
          "%s looks like a list but cannot be read as one; write it as bike, coffee table; got %s"
              .formatted(name, text),
          e);
    }
  }

  /**
   * The values of a cell that is known to hold a list. Plain text has {@code ;} or {@code |}
   * between them, or else commas, and a line break parts them too. Those that are not JSON's are
   * typed as a table's cells are.
   */
  static List<Cell> values(String name, Cell cell) {
    String text = Typed.trim(cell.text());
    if (cell.type() == Cell.Type.SCALAR) {
      return List.of(cell);
    } else if (cell.type() == Cell.Type.NESTED) {
      if (!text.startsWith("[")) {
        throw new IllegalArgumentException(name + " must be a list, got " + text);
      }
      return JsonSyntax.elements(cell);
    }
    List<Cell> written = elements(name, text);
    if (written != null && OF_STRINGS.matcher(text).matches()) {
      return written;
    }
    Stream<String> words =
        written != null
            ? written.stream().map(Cell::text)
            : Stream.of(
                text.split(text.contains(";") || text.contains("|") ? "[;|]|\\R" : ",|\\R", -1));
    return words.map(word -> new Cell(word, Cell.Type.TABLE)).toList();
  }

  private static List<Cell> strings(String inside) throws IOException {
    try (JsonParser parser =
        JsonSyntax.READER
            .withFeatures(JsonReadFeature.ALLOW_SINGLE_QUOTES, JsonReadFeature.ALLOW_TRAILING_COMMA)
            .createParser("[" + inside + "]")) {
      parser.nextToken();
      List<Cell> elements = JsonSyntax.elements(parser);
      if (parser.nextToken() != null) {
        throw new IOException("text follows the list");
      }
      return elements;
    }
  }

  private static List<Cell> words(String inside) throws IOException {
    try (CSVParser parser = CSVParser.parse(inside, WORDS)) {
      return parser.stream()
          .flatMap(CSVRecord::stream)
          .filter(Objects::nonNull)
          .map(word -> new Cell(word, Cell.Type.STRING))
          .toList();
    }
  }
}
