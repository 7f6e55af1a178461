package org.nearwatch.cli.user;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.nearwatch.cli.user.Header.Line;

/**
 * A table as a spreadsheet saves it, or several in a row. Where a row's cells may not be under
 * their headings, it is rejected.
 */
final class CsvRows implements Rows {
  /** A write has no room for more. It bounds memory on input that has no delimiters. */
  private static final int MOST_LINES_OF_A_ROW = 8192;

  private static final int MOST_FOOTER_LINES = 8;

  private static final Pattern NO_VALUE =
      Pattern.compile("(?i)#?n/?a|nan|null|nil|none|unknown|missing|\\\\N|[-?]++");

  private final BufferedReader in;
  private final Columns columns;
  private final boolean mayBeCut;

  /** With {@code mayBeCut}, only a line break shows that the last row is whole. */
  CsvRows(BufferedReader in, Columns columns, boolean mayBeCut) {
    this.in = in;
    this.columns = columns;
    this.mayBeCut = mayBeCut;
  }

  @Override
  public void readInto(Sink sink) throws IOException, InterruptedException {
    Header header = Header.find(in, columns);
    var table = new Table(header, sink);
    table.passOver(header);
    var rest = new TableText(in, header.format().getDelimiterString());
    CSVParser parser = header.format().parse(rest);
    Iterator<CSVRecord> records = parser.iterator();
    long line = header.lastLine() + 1;
    try {
      for (; records.hasNext(); line = header.lastLine() + parser.getCurrentLineNumber() + 1) {
        table.take(
            new Line(line, Arrays.asList(records.next().values())), mayBeCut && rest.isCut());
        if (mayBeCut && table.holdsWholeRow() && rest.pauses()) {
          table.release();
        }
      }
      table.end();
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException) {
        table.endBefore(line);
        throw new IOException(
            "line %d: a quote is not closed, or text follows it; inside quotes, write a quote as \"\""
                .formatted(line),
            e);
      }
      throw e.getCause() == null ? new IOException(e) : e.getCause();
    }
  }

  /** The rows under the latest header. */
  private final class Table {
    private final String delimiter;
    private final Sink sink;
    private Layout layout;

    /** A line that may not be all of its row waits for the next. Several are one cut row. */
    private final List<Line> waiting = new ArrayList<>();

    /** How many cells those lines have as one row. */
    private int joinedCells;

    private boolean hasRows;

    /** Whether the last line that was taken for a row by itself had all its cells. */
    private boolean followsWholeRow;

    private RowCount count = new RowCount();

    /**
     * A line that gives the number of rows, and the single cells below it. They are a footer, and
     * the next table's titles, if the table ends with them.
     */
    private final List<Line> footer = new ArrayList<>();

    Table(Header header, Sink sink) throws IOException {
      this.sink = sink;
      delimiter = header.format().getDelimiterString();
      layout = columns.ofTable(header.line(), header.names());
    }

    void passOver(Header header) throws IOException, InterruptedException {
      for (Line line : header.above()) {
        if (degreesIn(line) >= (line.cells().size() < width() ? 2 : 1)) {
          sink.reject(
              line.number(), "the row stands above the header, which is on line " + header.line());
        } else if (!line.isBlank()) {
          columns.note("line " + line.number() + " is taken for a title, and skipped");
        }
      }
    }

    void take(Line line, boolean isCut) throws IOException, InterruptedException {
      if (line.isBlank()) {
        return;
      }
      if (!footer.isEmpty() && isHeader(line)) {
        skipFooter();
      }
      if (!footer.isEmpty()
          && footer.size() < MOST_FOOTER_LINES
          && !isCut
          && line.cells().size() == 1) {
        footer.add(line);
        return;
      }
      takeFooterAsRows();
      if (!isCut && count.isGivenBy(line)) {
        footer.add(line);
      } else {
        takeRow(line, isCut);
      }
    }

    void end() throws IOException, InterruptedException {
      if (!footer.stream().skip(1).allMatch(RowCount::isTiming)) {
        takeFooterAsRows();
      }
      skipFooter();
    }

    private void skipFooter() throws IOException, InterruptedException {
      release();
      for (Line line : footer) {
        columns.note("line " + line.number() + " is taken for a footer or a title, and skipped");
      }
      footer.clear();
    }

    private void takeFooterAsRows() throws IOException, InterruptedException {
      List<Line> lines = List.copyOf(footer);
      footer.clear();
      for (Line line : lines) {
        takeRow(line, false);
      }
    }

    private void takeRow(Line line, boolean isCut) throws IOException, InterruptedException {
      int cells = line.cells().size();
      boolean isPlaced = degreesIn(line) == 2;
      hasRows |= isPlaced;
      count.add(isPlaced);
      boolean goesOn = mayGoOnIn(line);
      if (!goesOn) {
        release();
      }
      if (isCut && !goesOn) {
        sink.reject(
            line.number(),
            "the input ends without a line break, so this row may be cut short; if it is whole,"
                + " add the line break, or give a file in place of the pipe");
      } else if ((!isPlaced || cells > width()) && takeAsHeader(line)) {
        return;
      } else if (cells > width()) {
        sink.reject(line.number(), tooLong(line));
      } else if (hasRowsInAQuote(line)) {
        sink.reject(
            line.number(),
            "a quote in this row seems to enclose the rows below it; put quotes round a value that"
                + " has one, and write that one as \"\"");
      } else if (cells < width() || goesOn || mayHaveMoreLines(line, cells - 1)) {
        joinedCells = goesOn ? joinedCells + cells - 1 : cells;
        waiting.add(line);
      } else {
        send(line);
      }
    }

    /** Whether this line may be more of the waiting row, after a line break outside quotes. */
    private boolean mayGoOnIn(Line line) {
      int cells = line.cells().size();
      boolean isPlaced = degreesIn(line) == 2;
      if (waiting.isEmpty() || cells > width() || waiting.size() == MOST_LINES_OF_A_ROW) {
        return false;
      } else if (cells == width()) {
        // A break in the first column, or in the last, leaves one part with all the cells.
        // So may one in another, if the text has delimiters too.
        Line first = waiting.getFirst();
        int firstCells = first.cells().size();
        boolean isOpen = isScrap(first) && firstCells > 1 && joinedCells < width();
        return isScrap(waiting.getLast())
            && (mayHaveMoreLines(line, 0) || (isOpen && mayHaveMoreLines(first, firstCells - 1)));
      } else if (waiting.getLast().cells().size() == width()) {
        return isScrap(line) && mayHaveMoreLines(waiting.getLast(), width() - 1);
      } else if (isPlaced && layout.placeColumns().contains(0)) {
        // A text's last line may be a number, but in a table of short rows these are two of those.
        return joinedCells + cells - 1 == width() && (cells == 2 || followsWholeRow);
      } else if (degreesIn(waiting.getLast()) < 2) {
        // A text that has line breaks may have delimiters too, so the sum proves nothing.
        return true;
      } else if (layout.placeColumns().contains(waiting.getLast().cells().size() - 1)) {
        // Nor does a number of degrees go on in another line.
        return false;
      }
      int joined = joinedCells + cells - 1;
      return isPlaced ? joined == width() : joined <= width() || isScrap(line);
    }

    /** Whether a line has too little of a row to be a bad one. */
    private boolean isScrap(Line line) {
      int cells = line.cells().size();
      return cells == 1 || (cells < width() && degreesIn(line) == 0);
    }

    private boolean mayHaveMoreLines(Line line, int column) {
      return layout.mayHaveMoreLines(column, line.cells().get(column));
    }

    boolean holdsWholeRow() {
      return footer.isEmpty()
          && waiting.size() == 1
          && waiting.getFirst().cells().size() == width();
    }

    /** Gives every line above one that ends the import its outcome. */
    void endBefore(long unread) throws IOException, InterruptedException {
      takeFooterAsRows();
      if (waiting.size() == 1 && !holdsWholeRow()) {
        sink.reject(
            waiting.removeFirst().number(),
            "the row may go on in line " + unread + ", which cannot be read");
      }
      release();
    }

    /** Many programs write tabs and never quote, so two stray quotes can make one cell of rows. */
    private boolean hasRowsInAQuote(Line line) {
      return delimiter.equals("\t")
          && String.join(delimiter, line.cells())
                  .lines()
                  .filter(text -> degreesIn(new Line(0, List.of(text.split(delimiter)))) == 2)
                  .count()
              > 1;
    }

    void release() throws IOException, InterruptedException {
      for (Line line : waiting) {
        if (waiting.size() == 1) {
          send(line);
        } else if (line.equals(waiting.getFirst())) {
          sink.reject(
              line.number(),
              ("the row seems to go on in line %d; put quotes round a value with a line break in"
                      + " it, or if that line is no row, delete it, or give each row all its"
                      + " delimiters")
                  .formatted(waiting.get(1).number()));
        } else {
          sink.reject(
              line.number(),
              "it seems to be part of the row on line " + waiting.getFirst().number());
        }
      }
      waiting.clear();
    }

    private void send(Line line) throws IOException, InterruptedException {
      followsWholeRow = line.cells().size() == width();
      List<Cell> cells =
          line.cells().stream().map(cell -> new Cell(cell, Cell.Type.TABLE)).toList();
      try {
        sink.accept(layout.read(line.number(), cells));
      } catch (IllegalArgumentException e) {
        sink.reject(line.number(), String.valueOf(e.getMessage()));
      }
    }

    /** Says whether a line that is no row is a header, and throws if it is one that is no use. */
    private boolean takeAsHeader(Line line) throws IOException, InterruptedException {
      List<String> places = wordsForThePlace(line);
      // A header does not give two columns one name, or call them "unknown" and "n/a".
      boolean lacksPlace =
          places.size() == 2
              && (places.getFirst().equals(places.getLast())
                  || places.stream().allMatch(NO_VALUE.asMatchPredicate()));
      if (lacksPlace && line.cells().size() <= width()) {
        return false;
      }
      List<String> names = Header.names(line.cells());
      if (isHeader(line)) {
        release();
        count = new RowCount();
        layout = columns.ofTable(line.number(), names);
        return true;
      }
      List<String> known = layout.names();
      // A ticked box may repeat its own heading, and so may a row of labels.
      boolean ownCount = line.cells().size() > width() || (hasRows && places.size() == 2);
      long headings =
          IntStream.range(0, line.cells().size())
              .filter(
                  i -> ownCount || !Typed.trim(line.cells().get(i)).equalsIgnoreCase(known.get(i)))
              .mapToObj(i -> Typed.trim(line.cells().get(i)))
              .filter(cell -> known.stream().anyMatch(cell::equalsIgnoreCase))
              .distinct()
              .count();
      // A row of units stands right under its header, and a subtotal has gaps or digits.
      boolean isAllNames =
          hasRows
              && !lacksPlace
              && line.cells().size() > 2
              && line.cells().stream().allMatch(cell -> cell.matches("\\D+"));
      boolean endsInTheSame =
          names.size() > width()
              && names
                  .subList(names.size() - width() + 1, names.size())
                  .equals(known.subList(1, width()));
      if ((columns.hasPlace(names) || headings > (isAllNames ? 0 : 1)) && !endsInTheSame) {
        endBefore(line.number());
        throw new IOException(
            ("line %d seems to hold another header, so the rest was not read; give it a line of its"
                    + " own, with the columns lat and lon")
                .formatted(line.number()));
      }
      return false;
    }

    private boolean isHeader(Line line) {
      return degreesIn(line) == 0 && columns.hasPlace(Header.names(line.cells()));
    }

    /** What the cells for the location hold, unless one has degrees. */
    private List<String> wordsForThePlace(Line line) {
      return layout.placeColumns().stream()
          .filter(column -> column < line.cells().size() && degreesIn(line) == 0)
          .map(column -> Typed.trim(line.cells().get(column)))
          .filter(cell -> !cell.isEmpty())
          .toList();
    }

    private String tooLong(Line line) {
      boolean endsEmpty = Typed.trim(line.cells().getLast()).isEmpty();
      return "the row has %d cells and the header %d; put quotes round a value with a \"%s\" in it"
              .formatted(line.cells().size(), width(), delimiter)
          + (endsEmpty ? ", or if all rows end in one, end the header in one too" : "");
    }

    /** How many of the line's two cells for the location hold a number of degrees. */
    private long degreesIn(Line line) {
      return layout.placeColumns().stream()
          .filter(column -> column < line.cells().size())
          .filter(column -> Typed.isDegrees(line.cells().get(column)))
          .count();
    }

    private int width() {
      return layout.names().size();
    }
  }
}
