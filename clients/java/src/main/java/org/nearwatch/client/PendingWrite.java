package org.nearwatch.client;

import java.util.concurrent.CompletableFuture;

/** A line of a batch, from the call to its outcome. One {@link WriteQueue} has it at a time. */
final class PendingWrite {
  final byte[] json;
  final boolean isUnsubscribe;
  final CompletableFuture<Receipt> outcome = new CompletableFuture<>();

  /** When its patience began. */
  long sinceNanos = System.nanoTime();

  boolean inDoubt;

  PendingWrite(byte[] json, boolean isUnsubscribe) {
    this.json = json;
    this.isUnsubscribe = isUnsubscribe;
  }

  /** For a failure that says nothing of earlier tries. */
  void giveUp(NearwatchException failure) {
    outcome.completeExceptionally(inDoubt ? failure.afterDoubt() : failure);
  }
}
