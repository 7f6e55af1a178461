package org.nearwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A line of a batch, from the call to its outcome. One {@link WriteQueue} has it at a time. */
final class PendingWrite {
  final byte[] json;

  /**
   * The id of a post, or of a subscription that it changes. The writes to one id never change
   * places.
   */
  final @Nullable String target;

  /** An unsubscribe or a withdrawal, which a full cluster still takes. */
  final boolean freesRoom;

  /** Its own source and epoch, in place of the client's. */
  final @Nullable String fence;

  final @Nullable Claim claim;
  final CompletableFuture<Receipt> outcome = new CompletableFuture<>();

  /** When its patience began. */
  long sinceNanos = System.nanoTime();

  /** Some try may have stored it, or may yet. */
  boolean inDoubt;

  /** The latest position by which a try may be dated. */
  long latestDate = Long.MAX_VALUE;

  PendingWrite(ObjectNode line, @Nullable Claim claim) {
    this.claim = claim;
    String op = line.path("op").asText();
    json = Json.encodable(Json.line(line)).getBytes(UTF_8);
    target = op.equals("subscribe") || op.equals("unsubscribe") ? null : line.path("id").asText();
    freesRoom = op.equals("unsubscribe") || op.equals("withdraw");
    fence = line.path("fence").textValue();
  }

  /** Notes a try of unknown outcome, which was sent when the feed had reached this position. */
  void doubt(long seen) {
    inDoubt = true;
    boolean isHarmlessTwice = freesRoom && target == null;
    latestDate = isHarmlessTwice ? latestDate : Math.min(latestDate, seen);
  }
}
