package org.nearwatch.cli.user;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.zip.ZipException;
import org.nearwatch.client.Json;
import org.nearwatch.client.Receipt;

/**
 * Sends a file's rows. A bad row fails alone.
 *
 * <p>A row without an id or key gets one from {@link RowNames}. So a run that stopped, for whatever
 * cause, can be repeated under its name: the log stores what is missing, and answers the rest with
 * their first ids.
 */
final class FileImport implements Rows.Sink {
  /** If so many rows are displaced, the file is another one, and memory is bounded. */
  private static final int MOST_SET_ASIDE = 100_000;

  private record SetAside(long number, Rows.Row row, RowNames.Displaced cause) {}

  private final Destination destination;
  private final Columns columns;
  private final UUID run;
  private final RowNames names;
  private final Outcomes outcomes;
  private final PrintWriter err;
  private final Queue<SetAside> setAside = new ArrayBlockingQueue<>(MOST_SET_ASIDE);
  private boolean mustTellName;
  private long rows;
  private long lastLine;

  /** With {@code resumes}, rows may have been stored under this run's name before. */
  FileImport(
      Destination destination,
      Columns columns,
      UUID run,
      boolean resumes,
      PrintWriter out,
      PrintWriter err) {
    this.destination = destination;
    this.columns = columns;
    this.run = run;
    this.err = err;
    boolean isDry = destination instanceof Destination.DryRun;
    names = new RowNames(destination, columns.kind, run, resumes);
    outcomes = new Outcomes(isDry, out, err);
    mustTellName = !isDry && !resumes;
  }

  /** Imports a file, or standard input for {@code -}, and returns the exit status. */
  int run(Path file) throws IOException, InterruptedException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a folder, not a file");
    }
    boolean isStandard = file.toString().equals("-");
    boolean isPipe = !Files.isRegularFile(isStandard ? Path.of("/dev/stdin") : file);
    try (InputStream bytes = isStandard ? System.in : Files.newInputStream(file)) {
      Rows.in(bytes, isPipe, columns).readInto(this);
      sendSetAside();
    } catch (CharacterCodingException e) {
      throw new IOException(
          "%s is not UTF-8 text%s; in a spreadsheet, save it as \"CSV UTF-8\""
              .formatted(file, where()),
          e);
    } catch (ZipException | EOFException e) {
      throw new IOException(file + " is a gzip file that is cut short or damaged" + where(), e);
    } finally {
      outcomes.finish();
    }
    if (rows == 0) {
      err.println("the file has no rows");
    }
    return outcomes.rejected() == 0 ? 0 : 1;
  }

  /** For a run that did not end well. Any thread may call. */
  void explainResuming() {
    if (outcomes.mayHaveStored()) {
      err.println("to run the file again and store no row twice, add --resume " + run);
    }
  }

  @Override
  public void accept(Rows.Row row) throws IOException, InterruptedException {
    count(row.line());
    if (row.fields().has(columns.kind.retryField())) {
      outcomes.add(rows, row, destination.send(columns.kind, row.fields()).thenApply(Optional::of));
      return;
    }
    if (mustTellName) {
      mustTellName = false;
      err.println("if this run is cut off, its name for resuming is " + run);
      err.flush();
    }
    sendUnnamed(rows, row);
  }

  private void sendUnnamed(long number, Rows.Row row) throws IOException, InterruptedException {
    CompletableFuture<Optional<Receipt>> receipt = names.send(row).thenApply(Optional::of);
    outcomes.add(
        number,
        row,
        receipt.exceptionallyCompose(
            failure ->
                failure.getCause() instanceof RowNames.Displaced cause
                        && setAside.offer(new SetAside(number, row, cause))
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure)));
  }

  /** A displaced row tries the next seat if its own has found its owner, or else is rejected. */
  private void sendSetAside() throws IOException, InterruptedException {
    for (outcomes.await(); !setAside.isEmpty(); outcomes.await()) {
      List<SetAside> all = new ArrayList<>(setAside);
      setAside.clear();
      all.sort(Comparator.comparingLong(SetAside::number));
      List<Boolean> owned = all.stream().map(each -> names.isOwned(each.cause())).toList();
      boolean anyMoves = owned.contains(true);
      for (int i = 0; i < all.size(); i++) {
        SetAside each = all.get(i);
        if (owned.get(i)) {
          sendUnnamed(each.number(), each.row());
        } else if (anyMoves) {
          setAside.add(each);
        } else {
          outcomes.add(each.number(), each.row(), CompletableFuture.failedFuture(each.cause()));
        }
      }
    }
  }

  @Override
  public void reject(long line, String cause) throws IOException, InterruptedException {
    count(line);
    var row = new Rows.Row(line, Json.MAPPER.createObjectNode(), Json.MAPPER.createObjectNode());
    outcomes.add(rows, row, CompletableFuture.failedFuture(new IllegalArgumentException(cause)));
  }

  private void count(long line) {
    rows++;
    lastLine = line;
  }

  private String where() {
    return lastLine == 0 ? "" : " somewhere after line " + lastLine;
  }
}
