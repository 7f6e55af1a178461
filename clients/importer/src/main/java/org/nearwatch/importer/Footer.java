package org.nearwatch.importer;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.nearwatch.importer.Header.Line;
import org.nearwatch.values.Typed;

/** A line that gives the number of a table's rows, and the next table's titles below it. */
final class Footer {
  private static final int MOST_LINES = 8;

  private static final String ROWS =
      "(?:(?:row|record)(?:s|\\(s\\))?|zeilen?|lignes?|filas?|riga|righe|linhas?|registros?"
          + "|rij(?:en)?|rad(?:er)?|wiersz[ey]?|строк[аи]?|行|行记录)";

  /** As sqlcmd, SQL*Plus, Db2 and MySQL end it, and no seller does. */
  private static final Pattern OF_A_PROGRAM = Pattern.compile("(?i) (?:affected|selected|in set)");

  /** Those, psql's "(200 rows)", or "Total rows: 200". */
  private static final Pattern COUNT =
      Pattern.compile(
          "(?iu)\\(?(\\d{1,18}) %s(?:%s(?: \\(.*\\))?)?[.)]?".formatted(ROWS, OF_A_PROGRAM)
              + "|(?:total|(?:total )?%1$s|%1$s count): ?(\\d{1,18})".formatted(ROWS));

  /** What psql puts below the count when it times a query. */
  private static final Pattern TIMING = Pattern.compile("Time: [\\d.,]++ ms(?: \\([\\d:.]++\\))?");

  final List<Line> lines = new ArrayList<>();
  private long rows;

  void countRow() {
    rows++;
  }

  /** Keeps the line, if it begins a footer or may go on with one. */
  boolean takes(Line line) {
    return line.cells().size() == 1
        && (lines.isEmpty() ? countsTheRows(line) : lines.size() < MOST_LINES)
        && lines.add(line);
  }

  private boolean countsTheRows(Line line) {
    Matcher count = COUNT.matcher(textOf(line));
    return count.matches() && Long.parseLong(count.group(count.start(1) < 0 ? 2 : 1)) == rows;
  }

  /** Titles need a table below them. */
  boolean mayEndTheFile() {
    return lines.stream().skip(1).map(Footer::textOf).allMatch(TIMING.asMatchPredicate());
  }

  /**
   * Whether it could as well end a text, as "(2 rows)" does below "Cinema seats". With bars it is
   * psql's own form, in which such a text has the real count below it.
   */
  boolean mayBeText(String delimiter) {
    return !lines.isEmpty()
        && !(delimiter.equals("|") && textOf(lines.getFirst()).startsWith("("))
        && !OF_A_PROGRAM.matcher(textOf(lines.getFirst())).find()
        && lines.stream().map(Footer::textOf).noneMatch(TIMING.asMatchPredicate());
  }

  private static String textOf(Line line) {
    return Typed.trim(line.cells().getFirst());
  }
}
