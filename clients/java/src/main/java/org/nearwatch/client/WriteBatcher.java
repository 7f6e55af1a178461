package org.nearwatch.client;

import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;

/** Takes a client's writes, and tells their outcomes. */
final class WriteBatcher {
  /** Far over the 16 KiB that a gateway takes. It only keeps one line from sinking its batch. */
  private static final int LINE_BYTES = 64 << 10;

  /**
   * Callers' continuations run here, since they could block the sender. The default executor will
   * not do: on two cores, Java 17's starts a thread for each task.
   */
  private static final ForkJoinPool CONTINUATIONS = new ForkJoinPool();

  /** A caller's future, and one that is done when its continuations have run too. */
  private record Telling(
      CompletableFuture<Receipt> receipt, CompletableFuture<Receipt> continued) {}

  private final WriteQueue ordered;

  /** It has its own sender and choice of gateway, so that its tries hold up no other write. */
  private final WriteQueue refused;

  private final Map<PendingWrite, Telling> untold = new ConcurrentHashMap<>();

  WriteBatcher(Gateways gateways) {
    refused = new WriteQueue("nearwatch-refused-writes", gateways.fromNext(), null);
    ordered = new WriteQueue("nearwatch-writes", gateways, refused);
  }

  /** Blocks while the queue is full. */
  CompletableFuture<Receipt> add(byte[] json, String op) throws InterruptedException {
    if (json.length > LINE_BYTES) {
      return CompletableFuture.failedFuture(
          new NearwatchException(413, "a write is at most 16 KiB, got " + json.length + " bytes")
              .ofOneWrite());
    }
    var write = new PendingWrite(json, op);
    var receipt = new CompletableFuture<Receipt>();
    CompletableFuture<Receipt> continued =
        write.outcome.whenCompleteAsync(
            (stored, failure) -> {
              if (failure == null) {
                receipt.complete(stored);
              } else {
                receipt.completeExceptionally(new CompletionException(failure));
              }
              untold.remove(write);
            },
            CONTINUATIONS);
    untold.put(write, new Telling(receipt, continued));
    try {
      ordered.put(write);
    } catch (InterruptedException | IllegalStateException notTaken) {
      write.outcome.completeExceptionally(notTaken);
      throw notTaken;
    }
    return receipt;
  }

  /**
   * Waits until every future is done, and its continuations have run. A continuation that closes
   * cannot wait for itself, so it waits only for the futures.
   */
  @SuppressWarnings("ReferenceEquality") // It asks for this very pool.
  void close() throws InterruptedException {
    ordered.close();
    refused.close();
    boolean inContinuation = ForkJoinTask.getPool() == CONTINUATIONS;
    for (Telling each : untold.values()) {
      try {
        (inContinuation ? each.receipt() : each.continued()).get();
      } catch (ExecutionException | CancellationException e) {
        // The write's caller has this from the future.
      }
    }
  }
}
