package org.nearwatch.cli.user;

import static java.util.stream.Collectors.joining;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/** The text under a table's header. The parser gets one line at a time, so it never reads ahead. */
final class TableText extends Reader {
  /** As in {@code "Like new" sofa}. A table with quoting has that nowhere, in or out of quotes. */
  private static final Pattern QUOTE_IS_TEXT = Pattern.compile("(?s)\"[^\"]++\"[^\"].*");

  /**
   * Beside inches, the quoted part must read as words: {@code "27" wide, 12"} may be one value of a
   * program that quotes and does not escape. Nor may a backslash escape its end.
   */
  private static final Pattern QUOTES_WORDS =
      Pattern.compile("(?s)\"[^\"]++(?<![\\d\\s\\\\])\"\\s.*");

  private static final Pattern ENDS_IN_INCHES = Pattern.compile("(?s).*\\d\"");

  /** A program that is writing a row goes on sooner, and a live feed's rows are still fresh. */
  private static final Duration PAUSE = Duration.ofMillis(250);

  private final BufferedReader in;
  private final String delimiter;
  private String line = "";
  private int given;
  private boolean isCut;

  TableText(BufferedReader in, String delimiter) {
    this.in = in;
    this.delimiter = delimiter;
  }

  /** Whether the input has ended in the middle of the line that was last read. */
  boolean isCut() {
    return isCut;
  }

  /** Waits a moment for more input, and says whether none came. */
  boolean pauses() throws IOException, InterruptedException {
    long began = System.nanoTime();
    while (!in.ready()) {
      if (System.nanoTime() - began > PAUSE.toNanos()) {
        return true;
      }
      Thread.sleep(1);
    }
    return false;
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    if (given == line.length() && !nextLine()) {
      isCut = !line.isEmpty() && !endsLine(line.charAt(line.length() - 1));
      return -1;
    }
    int count = Math.min(length, line.length() - given);
    line.getChars(given, given + count, into, offset);
    given += count;
    return count;
  }

  private boolean nextLine() throws IOException {
    var text = new StringBuilder();
    int next = in.read();
    for (; next >= 0 && !endsLine(next); next = in.read()) {
      text.append((char) next);
    }
    if (next < 0 && text.isEmpty()) {
      return false;
    }
    line = withQuotesAsText(text.toString()) + (next < 0 ? "" : Character.toString(next));
    given = 0;
    return true;
  }

  /** Quotes the values of a line that was plainly written without quoting. */
  private String withQuotesAsText(String text) {
    if (!text.contains("\"")) {
      return text;
    }
    List<String> cells = List.of(text.split(Pattern.quote(delimiter), -1));
    List<String> values = cells.stream().map(String::strip).toList();
    Pattern isText =
        values.stream().anyMatch(ENDS_IN_INCHES.asMatchPredicate()) ? QUOTES_WORDS : QUOTE_IS_TEXT;
    boolean mayBeQuoted =
        values.stream()
            .anyMatch(
                value ->
                    (value.endsWith("\"") && !ENDS_IN_INCHES.matcher(value).matches())
                        || (value.startsWith("\"") && !isText.matcher(value).matches()));
    return mayBeQuoted ? text : cells.stream().map(TableText::quoted).collect(joining(delimiter));
  }

  private static String quoted(String cell) {
    String value = cell.strip();
    return value.startsWith("\"") ? '"' + value.replace("\"", "\"\"") + '"' : cell;
  }

  private static boolean endsLine(int c) {
    return c == '\n' || c == '\r';
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
