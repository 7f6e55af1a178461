package org.nearwatch.cli.forward;

import java.io.IOException;
import java.util.List;

/** Where alerts go. */
public interface Recipient {
  /** Returns only once all these events, each a line of JSON, have been taken. */
  void deliver(List<String> events) throws IOException, InterruptedException;

  /** How many threads may deliver at once. */
  default int deliveries() {
    return 1;
  }
}
