package org.nearwatch.client;

import java.util.concurrent.CompletableFuture;

/** A line of a batch, from the call to its outcome. One {@link WriteQueue} has it at a time. */
final class PendingWrite {
  final byte[] json;
  final boolean isUnsubscribe;

  /** A put or a withdrawal. It never loses its place, or it could undo a later one. */
  final boolean isEdit;

  final CompletableFuture<Receipt> outcome = new CompletableFuture<>();

  /** When its patience began. */
  long sinceNanos = System.nanoTime();

  boolean inDoubt;

  PendingWrite(byte[] json, String op) {
    this.json = json;
    isUnsubscribe = op.equals("unsubscribe");
    isEdit = op.equals("put") || op.equals("withdraw");
  }

  /** For a failure that says nothing of earlier tries. */
  void giveUp(NearwatchException failure) {
    outcome.completeExceptionally(inDoubt ? failure.afterDoubt() : failure);
  }
}
