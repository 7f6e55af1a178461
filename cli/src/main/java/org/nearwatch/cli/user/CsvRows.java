package org.nearwatch.cli.user;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * A table as a spreadsheet saves it. The header is the first line that names a latitude and a
 * longitude column, and it also shows which delimiter is in use.
 */
final class CsvRows implements Rows {
  /** Room for an export's titles, without reading all of a file that has no header. */
  private static final int HEADER_WITHIN_LINES = 30;

  private final BufferedReader in;
  private final Columns columns;
  private CSVFormat format = CSVFormat.RFC4180;
  private List<String> header = List.of();
  private long headerLine;

  CsvRows(BufferedReader in, Columns columns) {
    this.in = in;
    this.columns = columns;
  }

  @Override
  public void readInto(Sink sink) throws IOException, InterruptedException {
    findHeader();
    Layout layout = columns.ofTable(headerLine, header);
    CSVParser parser = format.parse(in);
    Iterator<CSVRecord> records = parser.iterator();
    long line = headerLine + 1;
    try {
      for (; records.hasNext(); line = headerLine + parser.getCurrentLineNumber() + 1) {
        take(layout, line, Arrays.asList(records.next().values()), sink);
      }
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException) {
        throw new IOException(
            "line %d: a quote is not closed, or text follows it; inside quotes, write a quote as \"\""
                .formatted(line),
            e);
      }
      throw e.getCause() == null ? new IOException(e) : e.getCause();
    }
  }

  private void take(Layout layout, long line, List<String> cells, Sink sink)
      throws IOException, InterruptedException {
    if (cells.stream().allMatch(cell -> Typed.trim(cell).isEmpty()) || repeatsHeader(cells)) {
      return;
    }
    try {
      sink.accept(layout.read(line, fitting(cells)));
    } catch (IllegalArgumentException e) {
      sink.reject(line, String.valueOf(e.getMessage()));
    }
  }

  private boolean repeatsHeader(List<String> cells) {
    return cells.size() == header.size()
        && IntStream.range(0, cells.size())
            .allMatch(
                i ->
                    Typed.trim(cells.get(i)).equalsIgnoreCase(header.get(i))
                        || (cells.get(i).isEmpty() && Layout.isUnnamed(header.get(i))));
  }

  private void findHeader() throws IOException {
    for (String line = in.readLine();
        line != null && ++headerLine <= HEADER_WITHIN_LINES;
        line = in.readLine()) {
      for (char delimiter : ",;\t|".toCharArray()) {
        format =
            CSVFormat.RFC4180
                .builder()
                .setDelimiter(delimiter)
                .setIgnoreSurroundingSpaces(true)
                .get();
        CSVFormat lenient = format.builder().setLenientEof(true).setTrailingData(true).get();
        for (CSVRecord cells : CSVParser.parse(Typed.trim(line).isEmpty() ? "" : line, lenient)) {
          header = names(cells.toList());
          if (columns.hasPlace(header)) {
            return;
          }
        }
      }
    }
    throw new IOException(
        "found neither JSON objects nor a header row with lat and lon; name the columns "
            + String.join(", ", columns.kind.fields())
            + ", or give their names with --column lat=NAME --column lon=NAME");
  }

  private static List<String> names(List<String> cells) {
    List<String> names = new ArrayList<>();
    for (String cell : cells) {
      names.add(Typed.trim(cell).isEmpty() ? Layout.unnamed(names.size()) : Typed.trim(cell));
    }
    return names;
  }

  private List<Cell> fitting(List<String> cells) {
    if (!cells.stream().skip(header.size()).allMatch(cell -> Typed.trim(cell).isEmpty())) {
      throw new IllegalArgumentException(
          "the row has %d cells and the header %d; put quotes round a value with a \"%s\" in it"
              .formatted(cells.size(), header.size(), format.getDelimiterString()));
    }
    return cells.stream().map(cell -> new Cell(cell, Cell.Type.TABLE)).toList();
  }
}
