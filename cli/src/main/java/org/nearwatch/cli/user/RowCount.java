package org.nearwatch.cli.user;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.nearwatch.cli.user.Header.Line;

/**
 * Counts a table's rows, to know a footer that does so too. Its words alone would not tell it from
 * the last line of a text, as in "Cinema seats" above "(2 rows)".
 */
final class RowCount {
  private static final String ROWS =
      "(?:(?:row|record)(?:s|\\(s\\))?|zeilen?|lignes?|filas?|riga|righe|linhas?|registros?"
          + "|rij(?:en)?|rad(?:er)?|wiersz[ey]?|строк[аи]?|行|行记录)";

  /** As psql, sqlcmd, SQL*Plus, Db2 and MySQL write it, or "Total rows: 200". */
  private static final Pattern FOOTER =
      Pattern.compile(
          "(?iu)\\(?(\\d{1,18}) %1$s(?: affected| selected| in set(?: \\(.*\\))?)?[.)]?"
                  .formatted(ROWS)
              + "|(?:total|(?:total )?%1$s|%1$s count): ?(\\d{1,18})".formatted(ROWS));

  /** A line without a location may be a bad row, or no row. */
  private long least;

  private long most;

  void add(boolean isPlaced) {
    least += isPlaced ? 1 : 0;
    most++;
  }

  /** Whether this is what psql puts below the count when it times a query. */
  static boolean isTiming(Line line) {
    return line.cells().getFirst().matches("Time: [\\d.,]++ ms(?: \\([\\d:.]++\\))?");
  }

  /** Whether the line says nothing but the number of rows above it. */
  boolean isGivenBy(Line line) {
    if (line.cells().size() != 1) {
      return false;
    }
    Matcher footer = FOOTER.matcher(Typed.trim(line.cells().getFirst()));
    if (!footer.matches()) {
      return false;
    }
    long count = Long.parseLong(footer.group(footer.start(1) < 0 ? 2 : 1));
    return least <= count && count <= most;
  }
}
