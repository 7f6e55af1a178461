package org.nearwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The lines of a streamed body, read with a time limit and a bounded lead. The JDK's own splitter
 * decodes a byte at a time, and hands over each line by itself.
 */
final class StreamLines implements Flow.Subscriber<List<ByteBuffer>>, AutoCloseable {
  /**
   * So many pieces keep the reader busy. Past it, a slow listener slows the sender and fills no
   * heap.
   */
  private static final int LEAD = 8;

  /** An empty one is the end. */
  private final BlockingQueue<Optional<List<ByteBuffer>>> pieces = new LinkedBlockingQueue<>();

  private final CompletableFuture<Flow.Subscription> flow = new CompletableFuture<>();
  private final Runnable check;
  private volatile boolean isWhole;

  // What has been taken from the pieces, and not yet returned.
  private byte[] bytes = new byte[1024];
  private int from;
  private int to;
  private boolean hasEnded;

  private StreamLines(Runnable check) {
    this.check = check;
  }

  /** {@code check} is run while no bytes come, and throws to end the wait. */
  static StreamLines of(Flow.Publisher<List<ByteBuffer>> body, Runnable check) {
    StreamLines lines = new StreamLines(check);
    body.subscribe(lines);
    return lines;
  }

  /**
   * The next line, or null at the end of the body. It may take as long as its bytes keep coming.
   */
  @Nullable String next(Duration silence) throws InterruptedException {
    int length = lineLengthFrom(0);
    while (from + length == to && !hasEnded) {
      takePiece(silence);
      length = lineLengthFrom(length);
    }
    if (from + length == to && (length == 0 || !isWhole)) {
      return null;
    }
    String line = new String(bytes, from, length, UTF_8);
    from = Math.min(from + length + 1, to);
    return line;
  }

  private int lineLengthFrom(int known) {
    int at = from + known;
    while (at < to && bytes[at] != '\n') {
      at++;
    }
    return at - from;
  }

  private void takePiece(Duration silence) throws InterruptedException {
    long askedNanos = System.nanoTime();
    long lookNanos = Math.min(silence.toNanos(), Lookout.QUIET_NANOS);
    Optional<List<ByteBuffer>> piece;
    while ((piece = pieces.poll(lookNanos, TimeUnit.NANOSECONDS)) == null) {
      if (System.nanoTime() - askedNanos >= silence.toNanos()) {
        throw new NearwatchException(0, "the stream was silent for " + silence.toSeconds() + " s");
      }
      check.run();
    }
    flow.thenAccept(subscription -> subscription.request(1));
    hasEnded = piece.isEmpty();
    piece.ifPresent(buffers -> buffers.forEach(this::append));
  }

  private void append(ByteBuffer buffer) {
    int more = buffer.remaining();
    if (to + more > bytes.length) {
      bytes = Arrays.copyOfRange(bytes, from, from + 2 * (to - from + more));
      to -= from;
      from = 0;
    }
    buffer.get(bytes, to, more);
    to += more;
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    flow.complete(subscription);
    subscription.request(LEAD);
  }

  @Override
  public void onNext(List<ByteBuffer> piece) {
    pieces.add(Optional.of(piece));
  }

  @Override
  public void onError(Throwable failure) {
    pieces.add(Optional.empty());
  }

  @Override
  public void onComplete() {
    isWhole = true;
    pieces.add(Optional.empty());
  }

  @Override
  public void close() {
    flow.thenAccept(Flow.Subscription::cancel);
  }
}
