package org.nearwatch.cli.user;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;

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
  record Row(long line, ObjectNode fields, ObjectNode others) {}

  /** A post has a value that its field does not take, but its id could be read. */
  static final class BadPost extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    final String id;

    private BadPost(String id, IllegalArgumentException cause) {
      super(cause.getMessage(), cause);
      this.id = id;
    }

    /** The cause itself, unless the fields that have been read have an id. */
    static IllegalArgumentException of(ObjectNode fields, IllegalArgumentException cause) {
      return fields.has("id") ? new BadPost(fields.get("id").asText(), cause) : cause;
    }
  }

  interface Sink {
    void accept(Row row) throws IOException, InterruptedException;

    /** The row is bad, but it casts no doubt on any other. */
    void reject(long line, String cause) throws IOException, InterruptedException;

    default void reject(long line, BadPost row) throws IOException, InterruptedException {
      reject(line, String.valueOf(row.getMessage()));
    }
  }

  void read(Path file, Sink sink) throws IOException, InterruptedException {
    try (FileText text = FileText.of(file)) {
      read(text, sink);
    }
  }

  /** Reads what can be read only once, keeping it in {@code folder} unless it is a live feed. */
  void read(InputStream input, boolean isPipe, Path folder, Sink sink)
      throws IOException, InterruptedException {
    var bytes = new BufferedInputStream(input);
    bytes.mark(Integer.MAX_VALUE);
    if (isPipe) {
      BufferedReader in = FileText.decoded(bytes);
      JsonRows.Form form = JsonRows.formOf(in);
      if (form == JsonRows.Form.LINES || form == JsonRows.Form.SPREAD) {
        bytes.mark(0);
        new JsonRows(in, columns, sink).read(form);
        return;
      }
    }
    bytes.reset();
    bytes.mark(0);
    try (FileText text = FileText.spooled(bytes, isPipe, folder)) {
      read(text, sink);
    }
  }

  private void read(FileText text, Sink sink) throws IOException, InterruptedException {
    try {
      JsonRows.Form form = JsonRows.formOf(text.open());
      if (form == null) {
        CsvRows.read(text, columns, marks, sink);
      } else {
        new JsonRows(text.open(), columns, null).read(form);
        new JsonRows(text.open(), columns, sink).read(form);
      }
    } catch (CharacterCodingException _) {
      throw new Refusal(text.firstUndecodableLine(), "the file " + NOT_UTF_8);
    }
  }
}
