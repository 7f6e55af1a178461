package org.nearwatch.cli.user;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;

/** The writes in a file. */
interface Rows {
  /** Receives each row with the number of its first line. */
  interface Sink {
    void accept(long line, ObjectNode fields) throws InterruptedException;

    void reject(long line, String cause) throws InterruptedException;
  }

  void readInto(Sink sink) throws IOException, InterruptedException;
}
