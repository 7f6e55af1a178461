package org.nearwatch.importer;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Json;

/** Sends a file's rows, once {@link Rows} has checked it. A bad row then fails alone. */
public abstract sealed class Import implements Rows.Sink permits FileImport, ReplacingImport {
  final Outcomes outcomes;
  final PrintWriter err;
  final Rows reader;
  final Path folder;
  final boolean isDry;

  /** How many have been read, good or bad. */
  long rows;

  private long lastLine;

  /** A pipe's content is kept in {@code folder} while it is checked. */
  Import(Destination destination, Rows reader, Path folder, PrintWriter out, PrintWriter err) {
    this.reader = reader;
    this.folder = folder;
    this.err = err;
    isDry = destination instanceof Destination.DryRun;
    outcomes = new Outcomes(reader.columns().kind, isDry, out, err);
  }

  FileText open(Path file) throws IOException {
    return FileText.of(file);
  }

  /** Sends the row that was counted last. */
  abstract void send(Rows.Row row) throws IOException, InterruptedException;

  /** The whole file has been read. */
  abstract void end() throws IOException, InterruptedException;

  /** Waits for what has been sent, whether or not the file was read to its end. */
  void finish() throws IOException, InterruptedException {
    outcomes.finish();
  }

  abstract String howToRepeat();

  /** Imports a file, or standard input for {@code -}, and returns the exit status. */
  public int run(Path file) throws IOException, InterruptedException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a folder, not a file");
    }
    boolean isStandard = file.toString().equals("-");
    boolean isPipe = isPipe(file);
    boolean isRead = false;
    try {
      if (isStandard || isPipe) {
        try (InputStream bytes = isStandard ? System.in : Files.newInputStream(file)) {
          reader.read(bytes, isPipe, folder, this);
        }
      } else {
        try (FileText text = open(file)) {
          reader.read(text, this);
        }
      }
      isRead = true;
      end();
    } catch (Refusal e) {
      outcomes.await();
      err.println(e.getMessage());
      err.println(
          (rows == 0 || isRead)
              ? "the file is refused, and nothing was sent"
              : "the rest was not read");
      return 1;
    } catch (CharacterCodingException e) {
      throw new IOException("the input" + where() + " " + Rows.NOT_UTF_8, e);
    } catch (ZipException | EOFException e) {
      throw new IOException(file + " " + WholeGzip.DAMAGED + where(), e);
    } finally {
      finish();
    }
    if (rows == 0) {
      err.println("the file has no rows");
    }
    return outcomes.rejected() == 0 ? 0 : 1;
  }

  static boolean isPipe(Path file) {
    return !Files.isRegularFile(file.toString().equals("-") ? Path.of("/dev/stdin") : file);
  }

  /** For a run that did not end well. Any thread may call. */
  public void explainResuming() {
    if (outcomes.mayHaveStored()) {
      err.println(howToRepeat());
    }
  }

  @Override
  public void accept(Rows.Row row) throws IOException, InterruptedException {
    count(row.line());
    send(row);
  }

  @Override
  public void reject(long line, @Nullable String id, String cause)
      throws IOException, InterruptedException {
    count(line);
    var row = new Rows.Row(line, Json.MAPPER.createObjectNode(), Json.MAPPER.createObjectNode());
    refuse(rows, row, cause);
  }

  void refuse(long number, Rows.Row row, String cause) throws IOException, InterruptedException {
    outcomes.add(number, row, CompletableFuture.failedFuture(new IllegalArgumentException(cause)));
  }

  private void count(long line) {
    rows++;
    lastLine = line;
  }

  private String where() {
    return lastLine == 0 ? "" : " somewhere after line " + lastLine;
  }
}
