package org.nearwatch.importer;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Reads the writes in a file, whatever its format. The whole file is checked first, and a {@link
 * Refusal} comes before the sink has had any row. Only a pipe of JSON objects is read as it comes,
 * since it may never end, and each object shows by itself whether it is whole.
 */
record Rows(ColumnMapping columns, SyntaxMarks marks) {
  static final String NOT_UTF_8 = "is not UTF-8 text; in a spreadsheet, save it as \"CSV UTF-8\"";

  /**
   * One write.
   *
   * @param line the number of its first line
   * @param others the values that it has no field for
   */
  record Row(long line, ObjectNode fields, ObjectNode others) {
    @Nullable String id() {
      return fields.path("id").textValue();
    }
  }

  interface Pass {
    void into(Sink sink) throws IOException, InterruptedException;
  }

  /** A file that nothing refuses. Its rows can be read any number of times. */
  record Checked(FileText text, Ending ending, Pass rows) {}

  interface Sink {
    /** If so, not even a pipe of JSON objects is read as it comes. */
    default boolean needsWholeFile() {
      return false;
    }

    /** Comes once a pipe has shown that it is no live feed, and before the rest is read. */
    default void awaitWholeFile() throws IOException, InterruptedException {}

    /** Whether the row's id and expiry are all that counts of it. */
    default boolean isWithdrawal(Row row) throws InterruptedException {
      return false;
    }

    /** Takes what can be read of a bad row. A sale often blanks the other values. */
    default void takeBad(Row row, IllegalArgumentException cause)
        throws IOException, InterruptedException {
      if (row.id() != null && isWithdrawal(row)) {
        accept(row);
      } else {
        reject(row.line(), row.id(), String.valueOf(cause.getMessage()));
      }
    }

    /** Comes before the first row, unless the rows are read as they come. */
    default void prepare(Checked file) throws IOException, InterruptedException {}

    void accept(Row row) throws IOException, InterruptedException;

    /**
     * The row is bad, but it casts no doubt on any other.
     *
     * @param id its post's, if that can be read
     */
    void reject(long line, @Nullable String id, String cause)
        throws IOException, InterruptedException;
  }

  private static final class RefusingDoubts implements Sink {
    @Override
    public void takeBad(Row row, IllegalArgumentException cause) throws Refusal {
      if (cause instanceof UnusedLimits.Doubt) {
        throw new Refusal(row.line(), String.valueOf(cause.getMessage()));
      }
    }

    @Override
    public void accept(Row row) {}

    @Override
    public void reject(long line, @Nullable String id, String cause) {}
  }

  /** Reads what can be read only once, keeping it in {@code folder} unless it is a live feed. */
  void read(InputStream input, boolean isPipe, Path folder, Sink sink)
      throws IOException, InterruptedException {
    var bytes = new BufferedInputStream(input);
    bytes.mark(Integer.MAX_VALUE);
    if (isPipe && marks.rows == null && !sink.needsWholeFile()) {
      BufferedReader in = FileText.decoded(bytes);
      JsonRows.Form form = JsonRows.formOf(in);
      if (form == JsonRows.Form.LINES || form == JsonRows.Form.SPREAD) {
        bytes.mark(0);
        new JsonRows(in, columns, sink).readLive(form);
        return;
      }
    }
    sink.awaitWholeFile();
    bytes.reset();
    bytes.mark(0);
    try (FileText text = FileText.spooled(bytes, isPipe, folder)) {
      read(text, sink);
    }
  }

  void read(FileText text, Sink sink) throws IOException, InterruptedException {
    Checked file = check(text);
    if (marks.rows != null && marks.rows != file.ending().rows()) {
      throw new Refusal(
          "the file has %,d rows, and --rows says %,d".formatted(file.ending().rows(), marks.rows));
    } else if (file.ending().moreRows() != null) {
      columns.note(
          "the file is one page of a longer list, since it has " + file.ending().moreRows());
    }
    if (columns.hasUnusedColumns()) {
      file.rows().into(new RefusingDoubts());
    }
    text.requireAtRest();
    sink.prepare(file);
    file.rows().into(sink);
  }

  private Checked check(FileText text) throws IOException, InterruptedException {
    try {
      JsonRows.Form form = JsonRows.formOf(text.open());
      return form == null
          ? CsvRows.check(text, columns, marks)
          : new Checked(
              text,
              new JsonRows(text.open(), columns, null).check(form),
              sink -> new JsonRows(text.open(), columns, sink).read(form));
    } catch (CharacterCodingException _) {
      throw new Refusal(text.firstUndecodableLine(), "the file " + NOT_UTF_8);
    }
  }
}
