package org.nearwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Sends whatever has gathered as one batch, one batch at a time, so that writes keep their order.
 */
final class WriteBatcher {
  private static final int QUEUED_LINES = 20_000;
  private static final int BATCH_LINES = 5000;

  /** A char is at most three bytes, so a batch stays under the 1 MiB that nginx lets through. */
  private static final int BATCH_CHARS = 256 << 10;

  private static final int LINE_CHARS = 64 << 10;

  private record Line(String json, CompletableFuture<Receipt> receipt) {}

  private final Gateways gateways;
  private final BlockingQueue<Line> queue = new ArrayBlockingQueue<>(QUEUED_LINES);
  private final Thread sender = new Thread(this::run, "nearwatch-writes");
  private volatile boolean closed;

  WriteBatcher(Gateways gateways) {
    this.gateways = gateways;
    sender.setDaemon(true);
    sender.start();
  }

  /** Blocks while the queue is full. */
  synchronized CompletableFuture<Receipt> add(String json) throws InterruptedException {
    if (closed) {
      throw new IllegalStateException("the client is closed");
    }
    if (json.length() > LINE_CHARS) {
      return CompletableFuture.failedFuture(
          new NearwatchException(
              413, "a write is at most 16 KiB, got " + json.length() + " characters"));
    }
    Line line = new Line(json, new CompletableFuture<>());
    queue.put(line);
    // The caller's continuations must not run on the sender, where they could block it.
    return line.receipt().whenCompleteAsync((receipt, failure) -> {});
  }

  /** Waits until every queued write has its outcome. */
  void close() throws InterruptedException {
    synchronized (this) {
      closed = true;
    }
    sender.join();
  }

  private void run() {
    try {
      while (!closed || !queue.isEmpty()) {
        List<Line> batch = new ArrayList<>();
        int chars = 0;
        for (Line line = queue.poll(50, TimeUnit.MILLISECONDS); line != null; ) {
          batch.add(line);
          chars += line.json().length();
          line = batch.size() < BATCH_LINES && chars < BATCH_CHARS ? queue.poll() : null;
        }
        send(batch);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void send(List<Line> batch) throws InterruptedException {
    Patience patience = gateways.patience();
    try {
      while (!batch.isEmpty()) {
        String body = batch.stream().map(Line::json).collect(Collectors.joining("\n"));
        List<String> answers = gateways.call("POST", "/v1/batch", body, patience).lines().toList();
        NearwatchException passing =
            new NearwatchException(502, "the answer to a batch was incomplete");
        for (int i = 0; i < batch.size() && answers.size() == batch.size(); i++) {
          JsonNode answer = Json.orMissing(answers.get(i));
          JsonNode error = answer.path("error");
          NearwatchException refusal =
              error.isObject() ? NearwatchException.of(error.path("status").asInt(), error) : null;
          if (answer.has("position")) {
            batch.get(i).receipt().complete(Json.MAPPER.convertValue(answer, Receipt.class));
          } else if (refusal != null && refusal.isPassing()) {
            passing = refusal;
          } else if (refusal != null) {
            batch.get(i).receipt().completeExceptionally(refusal);
          }
        }
        batch.removeIf(line -> line.receipt().isDone());
        if (!batch.isEmpty()) {
          patience.waitOut(passing);
        }
      }
    } catch (RuntimeException failure) {
      batch.forEach(line -> line.receipt().completeExceptionally(failure));
    }
  }
}
