package org.nearwatch.client;

import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The lines of a streamed body, read with a time limit and a bounded lead. */
final class StreamLines implements Flow.Subscriber<String>, AutoCloseable {
  /**
   * Enough to keep the reader busy. Past it, a slow listener slows the sender and fills no heap.
   */
  private static final int LEAD = 256;

  private final BlockingQueue<Optional<String>> lines = new LinkedBlockingQueue<>();
  private final CompletableFuture<Flow.Subscription> flow = new CompletableFuture<>();
  private final Runnable check;

  private volatile long heardNanos = System.nanoTime();

  private StreamLines(Runnable check) {
    this.check = check;
  }

  /** {@code check} is run while no bytes come, and throws to end the wait. */
  static StreamLines of(Flow.Publisher<List<ByteBuffer>> body, Runnable check) {
    StreamLines lines = new StreamLines(check);
    body.subscribe(
        lines
        .new Bytes(
            HttpResponse.BodySubscribers.fromLineSubscriber(
                lines, self -> self, StandardCharsets.UTF_8, "\n")));
    return lines;
  }

  /**
   * The next line, or null at the end of the body. It may take as long as its bytes keep coming.
   */
  @Nullable String next(Duration silence) throws InterruptedException {
    long askedNanos = System.nanoTime();
    long lookNanos = Math.min(silence.toNanos(), Lookout.QUIET_NANOS);
    Optional<String> line;
    while ((line = lines.poll(lookNanos, TimeUnit.NANOSECONDS)) == null) {
      long now = System.nanoTime();
      long quietNanos = Math.min(now - askedNanos, now - heardNanos);
      if (quietNanos >= silence.toNanos()) {
        throw new NearwatchException(0, "the stream was silent for " + silence.toSeconds() + " s");
      } else if (quietNanos >= Lookout.QUIET_NANOS) {
        check.run();
      }
    }
    flow.thenAccept(subscription -> subscription.request(1));
    return line.orElse(null);
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    flow.complete(subscription);
    subscription.request(LEAD);
  }

  @Override
  public void onNext(String line) {
    lines.add(Optional.of(line));
  }

  @Override
  public void onError(Throwable failure) {
    onComplete();
  }

  @Override
  public void onComplete() {
    lines.add(Optional.empty());
  }

  @Override
  public void close() {
    flow.thenAccept(Flow.Subscription::cancel);
  }

  /** Notes when bytes last came. */
  private final class Bytes implements Flow.Subscriber<List<ByteBuffer>> {
    private final Flow.Subscriber<List<ByteBuffer>> splitter;

    Bytes(Flow.Subscriber<List<ByteBuffer>> splitter) {
      this.splitter = splitter;
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      splitter.onSubscribe(subscription);
    }

    @Override
    public void onNext(List<ByteBuffer> bytes) {
      heardNanos = System.nanoTime();
      splitter.onNext(bytes);
    }

    @Override
    public void onError(Throwable failure) {
      splitter.onError(failure);
    }

    @Override
    public void onComplete() {
      splitter.onComplete();
    }
  }
}
