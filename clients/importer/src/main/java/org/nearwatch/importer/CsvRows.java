package org.nearwatch.importer;

import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;
import org.nearwatch.importer.Header.Line;
import org.nearwatch.values.Cell;
import org.nearwatch.values.Missing;
import org.nearwatch.values.Typed;

/**
 * One pass over a table, or several tables in a row.
 *
 * <p>A row must have its header's cells, and degrees or nothing for its location. Any other line
 * may be a piece of the row beside it, and nothing tells which, so it refuses the whole file. See
 * journal/import-checks-whole-file.md.
 */
final class CsvRows {
  private static final int MOST_FAULTS = 10;

  /** Far more than a write can hold. It bounds memory after a quote that is never closed. */
  private static final int MOST_CHARS_OF_A_ROW = 4 << 20;

  private static final Pattern RULE = Pattern.compile("[-=+:]{3,}+");

  private final FileText text;
  private final BufferedReader in;
  private final ColumnMapping columns;
  private final Header header;
  private final Dialect dialect;
  private final Rows.@Nullable Sink sink;
  private final List<String> faults = new ArrayList<>();
  private RowLayout layout;
  private Footer footer = new Footer();
  private @Nullable Line lastRow;
  private boolean hasStrayQuote;
  private boolean hasSeveralTables;
  private long rows;
  private Ending.Mark lastMark = Ending.Mark.NOTHING;

  /** Without a sink, it only checks. */
  private CsvRows(
      FileText text,
      ColumnMapping columns,
      SyntaxMarks marks,
      boolean quotes,
      Rows.@Nullable Sink sink)
      throws IOException {
    this.text = text;
    this.columns = columns;
    this.sink = sink;
    in = text.open();
    header = Header.find(in, columns);
    dialect = new Dialect(header.format(), marks, quotes);
    layout = columns.ofTable(header.line(), header.names());
  }

  /** Quotes are text if they cannot be read as quoting, and the table is sound without. */
  static Rows.Checked check(FileText text, ColumnMapping columns, SyntaxMarks marks)
      throws IOException, InterruptedException {
    var check = new CsvRows(text, columns, marks, marks.quotes != SyntaxMarks.Quotes.TEXT, null);
    List<String> faults = check.pass();
    boolean quotes =
        marks.quotes == null ? !check.hasStrayQuote : marks.quotes != SyntaxMarks.Quotes.TEXT;
    if (check.hasStrayQuote && marks.quotes == null) {
      check = new CsvRows(text, columns, marks, quotes, null);
      List<String> plainFaults = check.pass();
      // Its only faults may be questions of its own, which are then the ones to ask.
      faults = check.faults.isEmpty() && !check.dialect.seemsQuoted() ? plainFaults : faults;
    }
    if (!faults.isEmpty()) {
      throw new Refusal(faults);
    }
    return new Rows.Checked(
        text,
        new Ending(check.lastMark, check.rows, null),
        sink -> new CsvRows(text, columns, marks, quotes, sink).pass());
  }

  /** Returns what refuses the file. */
  private List<String> pass() throws IOException, InterruptedException {
    passOverTitles();
    var rest = new Rest(dialect.filter(in));
    CSVFormat format = dialect.format();
    CSVParser parser = format.parse(rest);
    Iterator<CSVRecord> records = parser.iterator();
    long line = header.lastLine() + 1;
    try {
      for (long last = line; ; line = header.lastLine() + parser.getCurrentLineNumber() + 1) {
        if (faults.size() >= MOST_FAULTS) {
          faults.add("the lines from " + line + " on were not checked");
          return faults;
        } else if (!records.hasNext()) {
          end(last, rest);
          break;
        }
        last = line;
        rest.charsOfRow = 0;
        take(line, records.next());
      }
    } catch (UncheckedIOException e) {
      if (!(e.getCause() instanceof CSVException)) {
        throw e.getCause() == null ? new IOException(e) : e.getCause();
      }
      hasStrayQuote = true;
      fault(
          line,
          (rest.charsOfRow > MOST_CHARS_OF_A_ROW ? "the row is far too long, or " : "")
              + "a quote is not closed, or text follows it; inside quotes, write a quote as \"\"."
              + " If the file has \\\" for that, add --backslashes escape, and if it quotes no"
              + " value, --quotes text");
    }
    List<String> all = new ArrayList<>(faults);
    all.addAll(dialect.questions());
    return all;
  }

  private void passOverTitles() {
    for (Line line : header.above()) {
      if (degreesIn(line) >= (line.cells().size() < width() ? 2 : 1)) {
        fault(
            line.number(),
            "the row stands above the header, which is on line %d; move the header to the top"
                .formatted(header.line()));
      } else if (!line.isBlank()) {
        columns.note("line " + line.number() + " is taken for a title, and skipped");
      }
    }
  }

  private void take(long number, CSVRecord record) throws IOException, InterruptedException {
    Line line = Dialect.lineOf(number, record);
    if (line.isBlank()) {
      return;
    }
    String misfit = misfitOf(line);
    if ((misfit != null || Typed.trim(latitudeIn(line)).isEmpty()) && isHeader(line)) {
      skipFooter();
      footer = new Footer();
      hasSeveralTables = true;
      lastRow = null;
      layout = columns.ofTable(number, Header.names(line.cells()));
    } else if (!footer.takes(line)) {
      refuseFooter();
      footer.countRow();
      rows++;
      lastRow = line;
      if (misfit != null) {
        fault(number, misfit);
      } else if (dialect.mayEncloseRows(line) && enclosesRows(line)) {
        fault(
            number,
            "a quote in this row seems to enclose the rows below it; if the file quotes no value,"
                + " add --quotes text, and if this is one value, --quotes enclose");
      } else if (sink == null) {
        dialect.notice(line, record, layout);
      } else {
        send(number, dialect.cellsOf(record, columns.notation.missing), sink);
      }
    }
  }

  private void send(long line, List<Cell> cells, Rows.Sink to)
      throws IOException, InterruptedException {
    try {
      to.accept(layout.read(line, cells));
    } catch (IllegalArgumentException e) {
      to.takeBad(columns.readableOf(line, layout.names(), cells), e);
    }
  }

  /** Why the line is not a whole row, or null if it is one. */
  private @Nullable String misfitOf(Line line) {
    List<String> cells = line.cells();
    if (lastRow == null && RULE.matcher(String.join("", cells)).matches()) {
      return "a rule shows a table that is laid out for reading, whose values may be wrapped or"
          + " cut; export it as CSV, or if they are whole, delete this line";
    } else if (cells.size() != width()) {
      String cure =
          cells.size() < width()
              ? "give a row all its \"%s\", put quotes round a value with a line break in it, and"
                  + " delete a line that is no row"
              : "put quotes round a value with a \"%s\" in it"
                  + (Typed.trim(cells.getLast()).isEmpty()
                      ? ", or if all rows end in one, end the header in one too"
                      : "");
      return "the row has %d %s and the header %d; %s%s"
          .formatted(
              cells.size(),
              cells.size() == 1 ? "cell" : "cells",
              width(),
              cure.formatted(delimiter().replace("\t", "tab")),
              dialect.hintFor(line));
    }
    try {
      checkDegrees("lat", latitudeIn(line), 90);
      checkDegrees("lon", cells.get(layout.placeColumns().getLast()), 180);
      return null;
    } catch (IllegalArgumentException e) {
      String cause = String.valueOf(e.getMessage());
      return cause
          + (cause.endsWith("?") ? " If not," : ";")
          + " mend or delete the line, or if it goes on from the line above, put quotes round that"
          + " value";
    }
  }

  private String latitudeIn(Line line) {
    return line.cells().get(layout.placeColumns().getFirst());
  }

  private static void checkDegrees(String field, String cell, int most) {
    if ((Typed.isBareDecimal(cell) || !isNoValue(Typed.trim(cell)))
        && Math.abs(Typed.degrees(field, cell).doubleValue()) > most) {
      throw new IllegalArgumentException(
          "%s must be from -%d to %2$d, got %s%s"
              .formatted(field, most, cell, most == 90 ? "; are lat and lon swapped?" : ""));
    }
  }

  private static boolean isNoValue(String cell) {
    return Missing.isMark(cell) || Missing.isError(cell);
  }

  /** A row without a location may have the words "lat" and "long" for its text and keyword. */
  private boolean isHeader(Line line) {
    return placeIn(line).stream()
            .map(Typed::trim)
            .noneMatch(cell -> Typed.isDegrees(cell) || (!cell.isEmpty() && isNoValue(cell)))
        && columns.hasPlace(Header.names(line.cells()));
  }

  /** A text may well have a line of whole numbers, such as sizes, but degrees have decimals. */
  private boolean enclosesRows(Line line) {
    return String.join(delimiter(), line.cells())
            .lines()
            .map(part -> new Line(0, List.of(part.split(Pattern.quote(delimiter())))))
            .filter(part -> degreesIn(part) == 2)
            .filter(
                part ->
                    dialect.isSeldomQuoted()
                        || placeIn(part).stream().allMatch(cell -> cell.matches(".*\\d[.,]\\d.*")))
            .count()
        > 1;
  }

  private void end(long lastLine, Rest rest) {
    if (!footer.mayEndTheFile()) {
      refuseFooter();
    }
    skipFooter();
    if (!footer.lines.isEmpty()) {
      lastMark = hasSeveralTables ? Ending.Mark.LATER_FOOTER : Ending.Mark.FOOTER;
    } else if (rest.endsLine) {
      lastMark = Ending.Mark.END_OF_ROW;
    }
    if (rest.endsInZero) {
      fault(lastLine, "the file ends in zero bytes, as when its writer's machine has crashed");
    }
    // gzip is no proof of a whole input, since it ends properly when its own input dies.
    if (text.mayBeCut && !rest.endsLine) {
      fault(
          lastLine,
          "the input ends without a line break, so it may be cut short; if it is whole, add the"
              + " line break, or give a file in place of the pipe");
    }
  }

  private void skipFooter() {
    if (footer.mayBeText(delimiter())
        && lastRow != null
        && lastRow.cells().size() == width()
        && layout.mayHaveMoreLines(width() - 1, lastRow.cells().getLast())) {
      fault(
          footer.lines.getFirst().number(),
          "this may count the rows, or be more of the text above it; delete the line, or put"
              + " quotes round the whole text");
    } else {
      for (Line line : footer.lines) {
        columns.note("line " + line.number() + " is taken for a footer or a title, and skipped");
      }
    }
  }

  /** The table goes on, so what looked like its footer was none. */
  private void refuseFooter() {
    if (!footer.lines.isEmpty()) {
      Line first = footer.lines.getFirst();
      fault(first.number(), String.valueOf(misfitOf(first)));
      footer.lines.clear();
    }
  }

  private void fault(long line, String cause) {
    faults.add(Refusal.at(line, cause));
  }

  private int degreesIn(Line line) {
    int count = 0;
    for (String cell : placeIn(line)) {
      count += Typed.isDegrees(cell) ? 1 : 0;
    }
    return count;
  }

  private List<String> placeIn(Line line) {
    return layout.placeColumns().stream()
        .filter(column -> column < line.cells().size())
        .map(line.cells()::get)
        .toList();
  }

  private String delimiter() {
    return header.format().getDelimiterString();
  }

  private int width() {
    return layout.names().size();
  }

  /** The text under the first header, which the parser reads in blocks. */
  private static final class Rest extends FilterReader {
    int charsOfRow;
    boolean endsLine = true;
    boolean endsInZero;

    Rest(Reader in) {
      super(in);
    }

    @Override
    public int read(char[] into, int offset, int length) throws IOException {
      int count = super.read(into, offset, length);
      if (count > 0) {
        char last = into[offset + count - 1];
        endsLine = last == '\n' || last == '\r';
        endsInZero = last == 0;
        charsOfRow += count;
      }
      if (charsOfRow > MOST_CHARS_OF_A_ROW) {
        throw new CSVException("the row is too long");
      }
      return count;
    }
  }
}
