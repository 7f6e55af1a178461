package org.nearwatch.importer;

import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;
import org.nearwatch.importer.Header.Line;
import org.nearwatch.values.Cell;

/**
 * How one pass reads a table's quotes, backslashes and null marks. It notices what could be read
 * otherwise, and has the user asked.
 */
final class Dialect {
  static final String NULL = "NULL";

  /** Databases write it for a missing value, and nobody writes it as a whole text. */
  private static final String ESCAPED_NULL = "\\N";

  private static final Pattern BACKSLASH = Pattern.compile("(?s)\\\\(.?)");
  private static final String ESCAPES = "\\nrtbfv0Z\"'\n";
  private static final Pattern PLAIN_BREAK = Pattern.compile("(?<!\\\\)\n");

  private final CSVFormat base;
  private final SyntaxMarks marks;
  private final boolean quotes;
  private @Nullable String aboutNull;
  private @Nullable String aboutEscape;
  private @Nullable String aboutUnplaced;

  /** Whether there is a backslash or a line break that a program that escapes would not write. */
  private boolean hasUnescaped;

  private boolean hasOpenQuote;
  private boolean opensInLastRow;
  private boolean hasQuotedValue;

  Dialect(CSVFormat base, SyntaxMarks marks, boolean quotes) {
    this.base = base;
    this.marks = marks;
    this.quotes = quotes;
  }

  /** Its records have null for a NULL outside quotes. */
  CSVFormat format() {
    return base.builder()
        .setQuote(quotes ? base.getQuoteCharacter() : null)
        .setEscape(escapes() ? Character.valueOf('\\') : null)
        .setNullString(NULL)
        .setQuoteMode(QuoteMode.ALL_NON_NULL)
        .get();
  }

  Reader filter(Reader in) {
    return escapes() ? new Escapes(in) : in;
  }

  private boolean escapes() {
    return marks.backslashes == SyntaxMarks.Backslashes.ESCAPE;
  }

  static Line lineOf(long number, CSVRecord record) {
    List<String> cells = new ArrayList<>(record.size());
    for (String value : record.values()) {
      cells.add(textOf(value));
    }
    return new Line(number, cells);
  }

  /** A missing value is an empty cell. */
  List<Cell> cellsOf(CSVRecord record, @Nullable List<String> otherMarks) {
    String missing = escapes() ? Escapes.MISSING : ESCAPED_NULL;
    List<Cell> cells = new ArrayList<>(record.size());
    for (String value : record.values()) {
      boolean isMissing =
          value == null
              ? marks.nulls != SyntaxMarks.Null.TEXT
              : (value.equals(missing) || (otherMarks != null && otherMarks.contains(value)));
      cells.add(new Cell(isMissing ? "" : textOf(value), Cell.Type.TABLE));
    }
    return cells;
  }

  private static String textOf(@Nullable String value) {
    return value == null ? NULL : value.replace(Escapes.MISSING, ESCAPED_NULL);
  }

  /** In a table whose program does not quote, two stray quotes join the rows between them. */
  boolean mayEncloseRows(Line line) {
    return quotes
        && marks.quotes == null
        && line.cells().stream().anyMatch(cell -> cell.contains("\n") || cell.contains("\r"));
  }

  /** Programs that write tabs or bars seldom quote, and others mostly do. */
  boolean isSeldomQuoted() {
    return "\t|".contains(base.getDelimiterString());
  }

  /** More of the cure for a row with the wrong number of cells. */
  String hintFor(Line line) {
    return marks.backslashes == null && line.cells().stream().anyMatch(cell -> cell.endsWith("\\"))
        ? "; or if the backslash is an escape, add --backslashes escape"
        : "";
  }

  /** Looks at a whole row. */
  void notice(Line line, CSVRecord record, RowLayout layout) {
    opensInLastRow = false;
    if (aboutUnplaced == null && layout.hasOnlyWords(line.cells())) {
      aboutUnplaced =
          Refusal.at(
              line.number(),
              "the row has only text, so it may be a part of the row beside it; join the two, or if"
                  + " such rows just lack a location, add --unplaced reject");
    }
    List<Integer> place = layout.placeColumns();
    for (int column = 0; column < record.size(); column++) {
      String cell = line.cells().get(column);
      if (record.get(column) == null && aboutNull == null && !place.contains(column)) {
        aboutNull =
            Refusal.at(
                line.number(),
                "NULL may be a missing value or a text; add --null missing or --null text");
      }
      hasUnescaped |= cell.contains("\n") && PLAIN_BREAK.matcher(cell).find();
      if (cell.contains("\\") && !cell.equals(ESCAPED_NULL)) {
        noticeBackslashes(line.number(), cell);
      }
      if (!quotes && cell.contains("\"")) {
        noticeQuotes(cell);
      }
    }
  }

  private void noticeBackslashes(long line, String cell) {
    // JSON has escapes of its own, which a program that escapes would have doubled.
    boolean isJson = cell.startsWith("{") || cell.startsWith("[");
    for (Matcher found = BACKSLASH.matcher(cell); found.find(); ) {
      String next = found.group(1);
      if (next.isEmpty() || !ESCAPES.contains(next)) {
        hasUnescaped = true;
      } else if (aboutEscape == null && (!isJson || next.equals("\\"))) {
        aboutEscape =
            Refusal.at(
                line,
                found.group()
                    + " may be an escape, as PostgreSQL's COPY and MySQL write them, or a text; add"
                    + " --backslashes escape or --backslashes text");
      }
    }
  }

  private void noticeQuotes(String cell) {
    boolean begins = cell.startsWith("\"");
    hasQuotedValue |= cell.endsWith("\"") && (begins || hasOpenQuote);
    if (begins && cell.chars().filter(c -> c == '"').count() % 2 == 1) {
      hasOpenQuote = true;
      opensInLastRow = true;
    }
  }

  /** Whether quotes that were read as text may enclose a value, or one that was cut short. */
  boolean seemsQuoted() {
    return hasQuotedValue || opensInLastRow;
  }

  /** What the user must still say of the rows so far. */
  List<String> questions() {
    List<String> questions = new ArrayList<>();
    if (aboutEscape != null && marks.backslashes == null && !hasUnescaped) {
      questions.add(aboutEscape);
    }
    if (aboutNull != null && marks.nulls == null) {
      questions.add(aboutNull);
    }
    if (aboutUnplaced != null && marks.unplaced == null) {
      questions.add(aboutUnplaced);
    }
    return questions;
  }
}
