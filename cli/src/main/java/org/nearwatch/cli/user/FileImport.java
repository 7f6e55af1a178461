package org.nearwatch.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.nearwatch.client.Nearwatch;

/**
 * Sends a file's rows. A bad row fails alone.
 *
 * <p>A row without an id or key gets one made of the run's random name and the row's number. So a
 * run that stopped, for whatever cause, can be repeated under its name: the log stores what is
 * missing, and answers the rest with their first ids.
 */
final class FileImport implements Rows.Sink {
  private final Nearwatch client;
  private final WriteKind kind;
  private final UUID run;
  private final Outcomes outcomes;
  private final PrintWriter err;
  private long rows;
  private long lastLine;

  FileImport(Nearwatch client, WriteKind kind, UUID run, PrintWriter out, PrintWriter err) {
    this.client = client;
    this.kind = kind;
    this.run = run;
    this.err = err;
    outcomes = new Outcomes(out, err);
  }

  /** Imports a file, or standard input for {@code -}, and returns the exit status. */
  int run(Path file) throws IOException, InterruptedException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a folder, not a file");
    }
    try (InputStream bytes = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      Rows.in(bytes, kind, err).readInto(this);
    } catch (CharacterCodingException e) {
      throw new IOException(
          "%s is not UTF-8 text%s; in a spreadsheet, save it as \"CSV UTF-8\""
              .formatted(file, lastLine == 0 ? "" : " somewhere after line " + lastLine),
          e);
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
  public void accept(long line, ObjectNode fields) throws IOException, InterruptedException {
    count(line);
    if (!fields.hasNonNull(kind.retryField())) {
      byte[] name = (run + " " + rows).getBytes(UTF_8);
      fields.put(kind.retryField(), UUID.nameUUIDFromBytes(name).toString());
    }
    outcomes.add(line, kind.send(client, fields));
  }

  @Override
  public void reject(long line, String cause) throws IOException, InterruptedException {
    count(line);
    outcomes.add(line, CompletableFuture.failedFuture(new IllegalArgumentException(cause)));
  }

  private void count(long line) {
    rows++;
    lastLine = line;
  }
}
