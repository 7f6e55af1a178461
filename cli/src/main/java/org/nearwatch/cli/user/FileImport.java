package org.nearwatch.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.nearwatch.client.Json;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.client.NearwatchException;
import org.nearwatch.client.Receipt;

/** Sends a file's rows, and reports on each in the file's order. A bad row fails alone. */
final class FileImport implements Rows.Sink {
  private static final int MOST_UNSETTLED = 15_000;
  private static final int PEEK_CHARS = 4096;
  private static final long PROGRESS_NANOS = 2_000_000_000L;

  private record Pending(long line, CompletableFuture<Receipt> receipt) {}

  private final Nearwatch client;
  private final WriteKind kind;
  private final PrintWriter out;
  private final PrintWriter err;
  private final Queue<Pending> pending = new ArrayDeque<>();
  private long stored;
  private long repeated;
  private long rejected;
  private long reportedAtNanos = System.nanoTime();

  FileImport(Nearwatch client, WriteKind kind, PrintWriter out, PrintWriter err) {
    this.client = client;
    this.kind = kind;
    this.out = out;
    this.err = err;
  }

  /** Imports a file, or standard input for {@code -}, and returns the exit status. */
  int run(Path file) throws IOException, InterruptedException {
    try (InputStream bytes = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      rows(bytes, kind, err).readInto(this);
    } catch (UncheckedIOException e) {
      throw explained(file, e.getCause() == null ? new IOException(e) : e.getCause());
    } catch (CharacterCodingException e) {
      throw explained(file, e);
    } finally {
      settle(0);
      out.flush();
      if (stored + repeated + rejected > 0) {
        err.println(tally());
      }
    }
    if (stored + repeated + rejected == 0) {
      err.println("the file has no rows");
    }
    return rejected == 0 ? 0 : 1;
  }

  static Rows rows(InputStream bytes, WriteKind kind, PrintWriter notes) throws IOException {
    InputStream unmarked = BOMInputStream.builder().setInputStream(bytes).get();
    BufferedReader in = new BufferedReader(new InputStreamReader(unmarked, UTF_8.newDecoder()));
    char[] start = new char[PEEK_CHARS];
    in.mark(PEEK_CHARS);
    int length = IOUtils.read(in, start);
    in.reset();
    String peeked = Typed.trim(new String(start, 0, length));
    if (peeked.isEmpty() && length < PEEK_CHARS) {
      throw new IOException("the file is empty");
    }
    Rows json = JsonRows.of(peeked, in, kind);
    return json != null ? json : new CsvRows(in, kind, notes);
  }

  private static IOException explained(Path file, IOException cause) {
    return new IOException(
        cause instanceof CharacterCodingException
            ? file + " is not UTF-8 text; in a spreadsheet, save it as \"CSV UTF-8\""
            : file + " has a stray quote; lines count from the header: " + cause.getMessage(),
        cause);
  }

  @Override
  public void accept(long line, ObjectNode fields) throws InterruptedException {
    pending.add(new Pending(line, kind.send(client, fields)));
    settle(MOST_UNSETTLED);
  }

  @Override
  public void reject(long line, String cause) throws InterruptedException {
    pending.add(
        new Pending(line, CompletableFuture.failedFuture(new IllegalArgumentException(cause))));
    settle(MOST_UNSETTLED);
  }

  private void settle(int leave) throws InterruptedException {
    while (pending.size() > leave || (!pending.isEmpty() && pending.element().receipt().isDone())) {
      Pending next = pending.remove();
      try {
        count(next.line(), next.receipt().get());
      } catch (ExecutionException e) {
        countFailure(next.line(), e.getCause() == null ? e : e.getCause());
      }
      if (System.nanoTime() - reportedAtNanos > PROGRESS_NANOS) {
        reportedAtNanos = System.nanoTime();
        err.println("at line " + next.line() + ": " + tally());
      }
    }
  }

  private void count(long line, Receipt receipt) {
    if (receipt.duplicate()) {
      repeated++;
    } else {
      stored++;
    }
    ObjectNode report = Json.MAPPER.createObjectNode().put("line", line);
    out.print(report.put("id", receipt.id()).put("position", receipt.position()) + "\n");
  }

  private void countFailure(long line, Throwable cause) {
    if (cause instanceof NearwatchException refusal
        && (refusal.isPassing()
            || refusal.status() == 401
            || refusal.status() == 403
            || refusal.status() == 495)) {
      pending.clear();
      err.println("stopped at line " + line + "; it and later lines may not be stored");
      throw refusal;
    }
    rejected++;
    err.println(Typed.printable("line " + line + ": " + cause.getMessage()));
  }

  private String tally() {
    return "%,d stored, %,d there already, %,d rejected".formatted(stored, repeated, rejected);
  }
}
