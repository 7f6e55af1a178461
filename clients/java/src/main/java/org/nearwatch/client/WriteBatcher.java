package org.nearwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;

/**
 * Sends whatever has gathered as one batch, one batch at a time, so that writes keep their order.
 */
final class WriteBatcher {
  /** Four batches: the sender always has a full one, and a fast caller cannot fill the heap. */
  private static final int QUEUED_LINES = 20_000;

  /** Half of what a gateway takes in one batch. Long lines reach {@link #BATCH_BYTES} first. */
  private static final int BATCH_LINES = 5000;

  /** Far over the 16 KiB that a gateway takes. It only keeps one line from sinking its batch. */
  private static final int LINE_BYTES = 64 << 10;

  /** With one more line, a batch is still under the 1 MiB that nginx lets through. */
  private static final int BATCH_BYTES = 768 << 10;

  /**
   * Callers' continuations run here, since they could block the sender. The default executor will
   * not do: on two cores, Java 17's starts a thread for each task.
   */
  private static final Executor CONTINUATIONS = new ForkJoinPool();

  @SuppressWarnings("ArrayRecordComponent") // Lines are never compared.
  private record Line(byte[] json, CompletableFuture<Receipt> receipt) {}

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
  synchronized CompletableFuture<Receipt> add(byte[] json) throws InterruptedException {
    if (closed) {
      throw new IllegalStateException("the client is closed");
    }
    if (json.length > LINE_BYTES) {
      return CompletableFuture.failedFuture(
          new NearwatchException(413, "a write is at most 16 KiB, got " + json.length + " bytes"));
    }
    Line line = new Line(json, new CompletableFuture<>());
    queue.put(line);
    return line.receipt().whenCompleteAsync((receipt, failure) -> {}, CONTINUATIONS);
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
        int bytes = 0;
        for (Line line = queue.poll(50, TimeUnit.MILLISECONDS); line != null; ) {
          batch.add(line);
          bytes += line.json().length + 1;
          line = batch.size() < BATCH_LINES && bytes < BATCH_BYTES ? queue.poll() : null;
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
        var body = new ByteArrayOutputStream();
        for (Line line : batch) {
          body.writeBytes(line.json());
          body.write('\n');
        }
        List<String> answers =
            gateways.call("POST", "/v1/batch", body.toByteArray(), patience).lines().toList();
        NearwatchException passing =
            new NearwatchException(502, "the answer to a batch was incomplete");
        for (int i = 0; i < batch.size() && answers.size() == batch.size(); i++) {
          JsonNode answer = Json.orMissing(answers.get(i));
          JsonNode error = answer.path("error");
          NearwatchException refusal =
              error.isObject() ? NearwatchException.of(error.path("status").asInt(), error) : null;
          if (answer.has("position")) {
            batch.get(i).receipt().complete(receipt(answer));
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

  private static Receipt receipt(JsonNode answer) {
    return new Receipt(
        answer.path("id").asText(),
        answer.path("position").asLong(),
        answer.path("duplicate").asBoolean());
  }
}
