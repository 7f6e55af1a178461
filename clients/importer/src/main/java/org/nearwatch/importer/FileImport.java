package org.nearwatch.importer;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.nearwatch.client.Receipt;

/**
 * Sends a file's rows as new posts or subscriptions.
 *
 * <p>A row without an id or key gets one from {@link RowNames}. So a run that stopped, for whatever
 * cause, can be repeated under its name: the log stores what is missing, and answers the rest with
 * their first ids.
 */
final class FileImport extends Import {
  /** It bounds memory. */
  private static final int MOST_HELD = 100_000;

  /** A new row that stands above some of those that the run has sent before. */
  private record Held(long number, Rows.Row row) {}

  private final UUID run;
  private final RowNames names;
  private final Queue<Held> held = new ArrayDeque<>();

  /**
   * @param records the folder with the records of runs, and for a pipe's content
   * @param resumes rows may have been stored under this run's name before
   */
  FileImport(
      Destination destination,
      Rows reader,
      Path records,
      UUID run,
      boolean resumes,
      PrintWriter out,
      PrintWriter err)
      throws IOException {
    super(destination, reader, records, out, err);
    this.run = run;
    names =
        new RowNames(
            destination, reader.columns().kind, records, run, resumes && !isDry, this::tellName);
  }

  @Override
  void finish() throws IOException, InterruptedException {
    try (names) {
      super.finish();
    }
  }

  @Override
  String howToRepeat() {
    return names.howToRepeat();
  }

  private void tellName() {
    err.println("if this run is cut off, its name for resuming is " + run);
    err.flush();
  }

  @Override
  void send(Rows.Row row) throws IOException, InterruptedException {
    Optional<CompletableFuture<Receipt>> sent = names.send(row);
    if (sent.isPresent()) {
      outcomes.add(rows, row, sent.get());
    } else if (held.size() < MOST_HELD) {
      held.add(new Held(rows, row));
    } else {
      refuse(rows, row, "too many new rows stand above those that the run has sent; resume again");
    }
    while (!held.isEmpty() && names.mayBeNew(held.element().row())) {
      Held each = held.remove();
      outcomes.add(each.number(), each.row(), names.send(each.row()).orElseThrow());
    }
  }

  @Override
  void end() throws IOException, InterruptedException {
    if (held.isEmpty()) {
      return;
    }
    for (Held each : held) {
      if (names.mayBeNew(each.row())) {
        outcomes.add(each.number(), each.row(), names.send(each.row()).orElseThrow());
      } else {
        refuse(each.number(), each.row(), "not stored, since it may be an edit of a stored row");
      }
    }
    outcomes.await();
    err.println(
        names.describeMissing()
            + "; undo that and resume, or put the new rows in a file of their own and send it"
            + " without --resume");
  }
}
