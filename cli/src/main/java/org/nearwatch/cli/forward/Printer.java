package org.nearwatch.cli.forward;

import java.io.Flushable;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import org.nearwatch.client.Json;
import org.nearwatch.values.Typed;

/**
 * Prints each event as a line.
 *
 * @param disk makes what was printed outlast a power cut, as the place after it will
 */
public record Printer(PrintWriter out, Flushable disk) implements Recipient {
  /**
   * For an output that is a file. It ends any line that a full disk or a power cut has cut short.
   */
  public static Printer appendingTo(Path file, PrintWriter out, Flushable disk) throws IOException {
    try (var written = new RandomAccessFile(file.toFile(), "r")) {
      written.seek(Math.max(0, written.length() - 1));
      if (written.length() > 0 && written.read() != '\n') {
        out.append('\n');
      }
    }
    return new Printer(out, disk);
  }

  @Override
  public void deliver(List<String> events) throws IOException {
    events.forEach(event -> out.append(Json.escape(event, Typed.UNPRINTABLE)).append('\n'));
    if (out.checkError()) {
      throw new IOException("the output is closed, or its disk is full");
    }
    disk.flush();
  }
}
