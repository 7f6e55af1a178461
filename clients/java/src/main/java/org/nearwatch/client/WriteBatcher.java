package org.nearwatch.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import org.jspecify.annotations.Nullable;

/** Takes a client's writes, and tells their outcomes. */
final class WriteBatcher {
  /** Over the 64 KiB that a gateway takes. It only keeps one line from sinking its batch. */
  private static final int LINE_BYTES = 66 << 10;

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

  CompletableFuture<Receipt> withdraw(String postId, @Nullable String key, @Nullable Claim claim)
      throws InterruptedException {
    ObjectNode fields = Json.MAPPER.createObjectNode().put("id", postId).put("key", key);
    return add("withdraw", "key", fields, claim);
  }

  /**
   * Blocks while the queue is full.
   *
   * @param retryField gets a random value if it has none
   */
  CompletableFuture<Receipt> add(
      String op, String retryField, ObjectNode fields, @Nullable Claim claim)
      throws InterruptedException {
    ObjectNode line = Json.MAPPER.createObjectNode().<ObjectNode>setAll(fields).put("op", op);
    if (!line.hasNonNull(retryField)) {
      line.put(retryField, UUID.randomUUID().toString());
    }
    if (claim != null) {
      line.put("fence", claim.fence);
    }
    try {
      return enqueue(checked(line, claim));
    } catch (NearwatchException bad) {
      return CompletableFuture.failedFuture(bad.ofOneWrite());
    }
  }

  static PendingWrite checked(ObjectNode line, @Nullable Claim claim) {
    Json.requireFinite("", line);
    var write = new PendingWrite(line, claim);
    if (write.json.length > LINE_BYTES) {
      throw new NearwatchException(
          413,
          "a write is at most 16 KiB, or 64 KiB for a subscription, got "
              + write.json.length
              + " bytes");
    }
    return write;
  }

  private CompletableFuture<Receipt> enqueue(PendingWrite write) throws InterruptedException {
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
