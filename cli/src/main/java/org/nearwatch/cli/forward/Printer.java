package org.nearwatch.cli.forward;

import java.io.Flushable;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import org.nearwatch.client.Json;
import org.nearwatch.values.Typed;

/**
 * Prints each event as a line.
 *
 * @param disk makes what was printed outlast a power cut, as the place after it will
 */
public record Printer(PrintWriter out, Flushable disk) implements Recipient {
  @Override
  public void deliver(List<String> events) throws IOException {
    events.forEach(event -> out.append(Json.escape(event, Typed.UNPRINTABLE)).append('\n'));
    if (out.checkError()) {
      throw new IOException("the output is closed, or its disk is full");
    }
    disk.flush();
  }
}
