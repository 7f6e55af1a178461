package org.nearwatch.importer;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;
import org.nearwatch.values.Typed;

/**
 * A table's first record that names a latitude and a longitude column. It also shows which
 * delimiter is in use.
 *
 * @param line where it begins
 * @param lastLine where it ends, since a heading may have line breaks
 * @param above the records before it
 */
record Header(CSVFormat format, long line, long lastLine, List<String> names, List<Line> above) {
  /** Room for an export's titles, without reading all of a file that has no header. */
  private static final int WITHIN_RECORDS = 30;

  /** The same, after a quote that is never closed. */
  private static final int WITHIN_LINES = 1000;

  /** A record, and the number of the line on which it begins. */
  record Line(long number, List<String> cells) {
    boolean isBlank() {
      return cells.stream().allMatch(cell -> Typed.trim(cell).isEmpty());
    }
  }

  /** Reads through the header, and no further. */
  static Header find(BufferedReader in, ColumnMapping columns) throws IOException {
    List<Search> searches =
        new ArrayList<>(Stream.of(',', ';', '\t', '|').map(Search::new).toList());
    for (long number = 1; number <= WITHIN_LINES && !searches.isEmpty(); number++) {
      String text = in.readLine();
      if (text == null) {
        break;
      }
      for (Search search : searches) {
        Header found = search.take(number, text, columns);
        if (found != null) {
          return found;
        }
      }
      searches.removeIf(search -> search.above.size() == WITHIN_RECORDS);
    }
    throw new Refusal(
        "found neither JSON objects nor a header row with lat and lon; name the columns "
            + String.join(", ", columns.kind.fields())
            + ", or give their names with --column lat=NAME --column lon=NAME");
  }

  static List<String> names(List<String> cells) {
    List<String> names = new ArrayList<>();
    for (String cell : cells) {
      // Where two files were joined, a byte-order mark hides the first quote from the parser.
      String name = Typed.trim(cell.replaceFirst("(?s)^\uFEFF\"(.*)\"$", "$1"));
      names.add(name.isEmpty() ? RowLayout.unnamed(names.size()) : name);
    }
    return names;
  }

  /** The file's start, as it reads with one delimiter. */
  private static final class Search {
    final List<Line> above = new ArrayList<>();
    private final CSVFormat format;
    private final List<String> lines = new ArrayList<>();

    Search(char delimiter) {
      format =
          CSVFormat.RFC4180
              .builder()
              .setDelimiter(delimiter)
              .setIgnoreSurroundingSpaces(true)
              .get();
    }

    @Nullable Header take(long number, String text, ColumnMapping columns) throws IOException {
      lines.add(text);
      CSVFormat lenient = format.builder().setTrailingData(true).get();
      List<CSVRecord> records;
      try (CSVParser parser = CSVParser.parse(String.join("\n", lines), lenient)) {
        records = parser.getRecords();
      } catch (UncheckedIOException _) {
        // A quote is still open.
        return null;
      }
      List<String> cells = records.isEmpty() ? List.of() : records.getFirst().toList();
      long first = number + 1 - lines.size();
      lines.clear();
      if (columns.hasPlace(names(cells))) {
        return new Header(format, first, number, names(cells), above);
      }
      above.add(new Line(first, cells));
      return null;
    }
  }
}
