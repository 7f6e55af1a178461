package org.nearwatch.importer;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Json;
import org.nearwatch.client.NearwatchException;
import org.nearwatch.client.Receipt;
import org.nearwatch.values.Typed;

/**
 * Reports what became of a file's rows, in the order that they were added, with progress and a
 * tally. A thread of its own does so, since the reader may be waiting for its input.
 */
public final class Outcomes {
  /** Three of the client's batches, so that the next is full when one is answered. */
  private static final int MOST_UNSETTLED = 15_000;

  /** A small file then prints no progress, and a large one does not flood the terminal. */
  private static final long PROGRESS_NANOS = 2_000_000_000L;

  /** The token or the certificate is refused, so no other row would fare better. */
  private static final Set<Integer> NO_ACCESS = Set.of(401, 403, 495);

  /** It keeps only what is printed of a row, since many are under way. */
  private record Pending(long line, ObjectNode label, CompletableFuture<Receipt> receipt) {
    boolean isWithdrawal() {
      return label.has("op");
    }

    boolean isOfPreviousExport() {
      return isWithdrawal() && !label.has("row");
    }

    String place() {
      return isOfPreviousExport() ? "the withdrawal of " + label.get("id") : "line " + line;
    }
  }

  private final WriteKind kind;
  private final boolean isDry;
  private final PrintWriter out;
  private final PrintWriter err;
  private final ExecutorService reporter =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
  private final Semaphore room = new Semaphore(MOST_UNSETTLED);
  private final AtomicInteger unreported = new AtomicInteger();
  private volatile @Nullable Exception failure;
  private boolean unflushed;
  private long stored;
  private long replaced;
  private long withdrawn;
  private long repeated;
  private long rejected;
  private @Nullable Instant firstLifeEnd;
  private boolean inDoubt;
  private boolean hasWithdrawnAll = true;
  private long reportedAtNanos = System.nanoTime();
  private volatile boolean mayHaveStored;
  private volatile boolean isFenced;

  /** A dry run prints each good row's write, in place of its id. */
  Outcomes(WriteKind kind, boolean isDry, PrintWriter out, PrintWriter err) {
    this.kind = kind;
    this.isDry = isDry;
    this.out = out;
    this.err = err;
  }

  /** Waits while too many rows are under way, and throws if the import cannot go on. */
  void add(long number, Rows.Row row, CompletableFuture<Receipt> receipt)
      throws IOException, InterruptedException {
    ObjectNode label = Json.MAPPER.createObjectNode();
    // The fields are still being read by the thread that sends them, so they must not change.
    if (isDry) {
      label.setAll(row.fields());
    } else {
      label.put("row", number);
    }
    if (row.fields().has("key")) {
      label.set("key", row.fields().get("key"));
    }
    if (!row.others().isEmpty()) {
      label.set("columns", row.others());
    }
    add(new Pending(row.line(), label, receipt));
  }

  /** The same, for an id that only an earlier export has, and that so has no line. */
  void addWithdrawal(String id, CompletableFuture<Receipt> receipt)
      throws IOException, InterruptedException {
    add(new Pending(0, withdrawal(id), receipt));
  }

  /** The same, for a row that has expired. */
  void addExpired(long number, long line, String id, CompletableFuture<Receipt> receipt)
      throws IOException, InterruptedException {
    ObjectNode label = Json.MAPPER.createObjectNode().put("row", number);
    add(new Pending(line, label.setAll(withdrawal(id)), receipt));
  }

  private static ObjectNode withdrawal(String id) {
    return Json.MAPPER.createObjectNode().put("op", "withdraw").put("id", id);
  }

  private void add(Pending pending) throws IOException, InterruptedException {
    mayHaveStored = !isDry;
    room.acquire();
    unreported.incrementAndGet();
    reporter.execute(() -> report(pending));
    throwFailure();
  }

  /** Waits for the rows so far. */
  void await() throws IOException, InterruptedException {
    room.acquire(MOST_UNSETTLED);
    room.release(MOST_UNSETTLED);
    throwFailure();
  }

  /** Waits for all rows. */
  void finish() throws IOException, InterruptedException {
    try {
      await();
    } finally {
      reporter.shutdown();
      mayHaveStored = !isDry && (stored + repeated > 0 || inDoubt);
      if (stored + repeated + withdrawn + rejected > 0) {
        err.println(tally());
      }
      if (firstLifeEnd != null) {
        err.println(
            "unchanged rows leave from %s on, by post_lifetime_seconds".formatted(firstLifeEnd));
      }
    }
  }

  /** Any thread may ask. */
  boolean mayHaveStored() {
    return mayHaveStored;
  }

  /** Any thread may ask. */
  boolean isFenced() {
    return isFenced;
  }

  boolean hasWithdrawnAll() {
    return hasWithdrawnAll;
  }

  long rejected() {
    return rejected;
  }

  private void throwFailure() throws IOException {
    switch (failure) {
      case IOException e -> throw e;
      case RuntimeException e -> throw e;
      case null, default -> {}
    }
  }

  private void report(Pending row) {
    try {
      if (failure == null) {
        settle(row);
      }
    } catch (IOException | RuntimeException e) {
      out.flush();
      failure = e;
    } finally {
      room.release();
    }
  }

  private void settle(Pending row) throws IOException {
    if (!row.receipt().isDone()) {
      flush();
    }
    try {
      count(row, row.receipt().join());
    } catch (CompletionException e) {
      hasWithdrawnAll &= !row.isOfPreviousExport();
      countFailure(row.place(), e.getCause() == null ? e : e.getCause());
    }
    if (System.nanoTime() - reportedAtNanos > PROGRESS_NANOS) {
      reportedAtNanos = System.nanoTime();
      err.println("at " + row.place() + ": " + tally());
    }
    if (unreported.decrementAndGet() == 0) {
      flush();
    }
  }

  private void flush() throws IOException {
    if (unflushed && out.checkError()) {
      throw new IOException("the ids cannot be written: the output is closed, or its disk is full");
    }
    unflushed = false;
  }

  private void count(Pending row, Receipt receipt) {
    if (row.isWithdrawal()) {
      withdrawn += receipt.removed() ? 1 : 0;
      repeated += (receipt.removed() || row.isOfPreviousExport()) ? 0 : 1;
    } else if (receipt.duplicate()) {
      repeated++;
      Instant end = receipt.lifetimeExpiresAt();
      if (end != null && (firstLifeEnd == null || end.isBefore(firstLifeEnd))) {
        firstLifeEnd = end;
      }
    } else {
      stored++;
      replaced += receipt.replaced() == 0 ? 0 : 1;
    }
    unflushed = true;
    ObjectNode printed = Json.MAPPER.createObjectNode();
    if (!isDry) {
      printed.put("line", row.line()).put("id", receipt.id()).put("position", receipt.position());
    }
    out.print(Json.escape(Json.line(printed.setAll(row.label())), Typed.UNPRINTABLE) + "\n");
  }

  /** Whether a refusal is no fault of its write. */
  public static boolean isGeneral(NearwatchException refusal) {
    return refusal.isPassing() || NO_ACCESS.contains(refusal.status());
  }

  private void countFailure(String place, Throwable cause) throws IOException {
    if (cause instanceof IOException unrecorded) {
      throw unrecorded;
    }
    if (cause instanceof NearwatchException refusal && refusal.isFenced()) {
      isFenced = true;
      throw new IOException(
          "stopped at %s, since a later load has begun, or the cluster was restored; to load different exports at once, give each its own --source"
              .formatted(place),
          refusal);
    }
    if (cause instanceof NearwatchException refusal && isGeneral(refusal)) {
      inDoubt = refusal.isPassing();
      err.println("stopped at " + place + "; it and later lines may not be stored");
      throw refusal;
    }
    rejected++;
    err.println(Typed.printable(place + ": " + cause.getMessage()));
  }

  private String tally() {
    if (isDry) {
      return "%,d good, %s%,d rejected; nothing was sent"
          .formatted(
              stored + repeated,
              withdrawn == 0 ? "" : "%,d to withdraw, ".formatted(withdrawn),
              rejected);
    } else if (kind == WriteKind.PUT) {
      return "%,d new, %,d changed, %,d unchanged, %,d withdrawn, %,d rejected"
          .formatted(stored - replaced, replaced, repeated, withdrawn, rejected);
    }
    return "%,d stored, %,d there already, %,d rejected".formatted(stored, repeated, rejected);
  }
}
