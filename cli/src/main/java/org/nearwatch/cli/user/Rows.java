package org.nearwatch.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import org.apache.commons.io.input.BOMInputStream;

/** The writes in a file. */
interface Rows {
  int PEEK_CHARS = 4096;

  /**
   * One write.
   *
   * @param line the number of its first line
   * @param others the values that it has no field for
   */
  record Row(long line, ObjectNode fields, ObjectNode others) {}

  interface Sink {
    void accept(Row row) throws IOException, InterruptedException;

    void reject(long line, String cause) throws IOException, InterruptedException;
  }

  void readInto(Sink sink) throws IOException, InterruptedException;

  /**
   * Tells the format by the start. It waits for no more than that takes, as a pipe may be slow.
   *
   * @param isPipe the input also ends if its writer dies
   */
  static Rows in(InputStream bytes, boolean isPipe, Columns columns) throws IOException {
    InputStream unmarked = BOMInputStream.builder().setInputStream(WholeGzip.unpacked(bytes)).get();
    BufferedReader in = new BufferedReader(new InputStreamReader(unmarked, UTF_8.newDecoder()));
    in.mark(PEEK_CHARS);
    char[] peeked = new char[PEEK_CHARS];
    String start = "";
    int length = 0;
    while (length < PEEK_CHARS && JsonRows.mayFollow(start)) {
      int more = in.read(peeked, length, PEEK_CHARS - length);
      if (more < 0 && start.isEmpty()) {
        throw new IOException("the file is empty");
      } else if (more < 0) {
        break;
      }
      length += more;
      start = Typed.trim(new String(peeked, 0, length));
    }
    in.reset();
    Rows json = JsonRows.of(start, in, columns);
    // JSON shows whether it is whole. gzip does not, since it ends properly when its input dies.
    return json != null ? json : new CsvRows(in, columns, isPipe);
  }
}
