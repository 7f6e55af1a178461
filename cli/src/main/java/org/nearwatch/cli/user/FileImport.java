package org.nearwatch.cli.user;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.zip.ZipException;
import org.nearwatch.client.Json;
import org.nearwatch.client.Receipt;

/**
 * Sends a file's rows, once {@link Rows} has checked it. A bad row then fails alone.
 *
 * <p>A row without an id or key gets one from {@link RowNames}. So a run that stopped, for whatever
 * cause, can be repeated under its name: the log stores what is missing, and answers the rest with
 * their first ids.
 */
final class FileImport implements Rows.Sink {
  /** It bounds memory. */
  private static final int MOST_HELD = 100_000;

  /** A new row that stands above some of those that the run has sent before. */
  private record Held(long number, Rows.Row row) {}

  private final Rows reader;
  private final Path records;
  private final UUID run;
  private final RowNames names;
  private final Outcomes outcomes;
  private final PrintWriter err;
  private final Queue<Held> held = new ArrayDeque<>();
  private long rows;
  private long lastLine;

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
    this.reader = reader;
    this.records = records;
    this.run = run;
    this.err = err;
    boolean isDry = destination instanceof Destination.DryRun;
    names =
        new RowNames(
            destination, reader.columns().kind, records, run, resumes && !isDry, this::tellName);
    outcomes = new Outcomes(isDry, out, err);
  }

  /** Imports a file, or standard input for {@code -}, and returns the exit status. */
  int run(Path file) throws IOException, InterruptedException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a folder, not a file");
    }
    boolean isStandard = file.toString().equals("-");
    boolean isPipe = !Files.isRegularFile(isStandard ? Path.of("/dev/stdin") : file);
    try {
      if (isStandard || isPipe) {
        try (InputStream bytes = isStandard ? System.in : Files.newInputStream(file)) {
          reader.read(bytes, isPipe, records, this);
        }
      } else {
        reader.read(file, this);
      }
      refuseHeld();
    } catch (Refusal e) {
      outcomes.await();
      err.println(e.getMessage());
      err.println(
          rows == 0 ? "the file is refused, and nothing was sent" : "the rest was not read");
      return 1;
    } catch (CharacterCodingException e) {
      throw new IOException("the input" + where() + " " + Rows.NOT_UTF_8, e);
    } catch (ZipException | EOFException e) {
      throw new IOException(file + " is a gzip file that is cut short or damaged" + where(), e);
    } finally {
      try (names) {
        outcomes.finish();
      }
    }
    if (rows == 0) {
      err.println("the file has no rows");
    }
    return outcomes.rejected() == 0 ? 0 : 1;
  }

  /** For a run that did not end well. Any thread may call. */
  void explainResuming() {
    if (outcomes.mayHaveStored()) {
      err.println(names.howToRepeat());
    }
  }

  private void tellName() {
    err.println("if this run is cut off, its name for resuming is " + run);
    err.flush();
  }

  @Override
  public void accept(Rows.Row row) throws IOException, InterruptedException {
    count(row.line());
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

  private void refuseHeld() throws IOException, InterruptedException {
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

  private void refuse(long number, Rows.Row row, String cause)
      throws IOException, InterruptedException {
    outcomes.add(number, row, CompletableFuture.failedFuture(new IllegalArgumentException(cause)));
  }

  @Override
  public void reject(long line, String cause) throws IOException, InterruptedException {
    count(line);
    var row = new Rows.Row(line, Json.MAPPER.createObjectNode(), Json.MAPPER.createObjectNode());
    refuse(rows, row, cause);
  }

  private void count(long line) {
    rows++;
    lastLine = line;
  }

  private String where() {
    return lastLine == 0 ? "" : " somewhere after line " + lastLine;
  }
}
