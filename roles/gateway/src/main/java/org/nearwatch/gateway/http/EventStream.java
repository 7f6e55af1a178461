package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelOption;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Edition;
import org.nearwatch.delivery.EventSink;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.delivery.client.WatchStream;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.access.Caller;
import org.nearwatch.gateway.access.Right;
import org.nearwatch.gateway.json.Events;
import org.nearwatch.gateway.json.JsonOut;
import org.nearwatch.gateway.json.Results;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one stream's events to its connection, on that connection's event loop. */
final class EventStream implements EventSink {
  /*
   * A stream may have a window of bytes that the kernel has not taken yet, and past that it is not
   * given events. Many slow readers could still add up, so their bytes also count against a shared
   * budget. While that is short every window shrinks, and the outlet cuts off readers that are
   * stuck. While it is overdrawn, so is a reader whose socket does not take a large write at once.
   * Either resumes with the newest state when it returns.
   */

  /** Two of the largest posts. Each watch adds 256 bytes, about one small event. */
  private static final int LEAST_WINDOW_BYTES = 32 << 10;

  /** Bounds what one wide stream can take of the shared budget. */
  private static final int MOST_WINDOW_BYTES = 2 << 20;

  /** Up to this window the socket's buffer is fixed. A wider stream needs the kernel's tuning. */
  private static final int NARROW_BYTES = 128 << 10;

  /** With one more ordinary event, a write is still one that may always wait. */
  private static final int SHRUNK_WINDOW_BYTES = Outlet.SMALL_BYTES / 2;

  /** A narrow socket does not take more at once, so without room it is not worth rendering. */
  private static final int HOPELESS_BYTES = 2 * LEAST_WINDOW_BYTES;

  /** With the time between sweeps, this stays under the 8 s of silence that the clients allow. */
  private static final long QUIET_NANOS = 2_000_000_000;

  private static final Logger LOG = LoggerFactory.getLogger(EventStream.class);
  private static final String COMMENT = ":\n\n";

  /** An EventSource returns after any close, so tell it that there is no hurry. */
  private static final String ENDED = "retry: 86400000\n\n";

  private final Shared shared;
  private final Caller caller;
  private final Results results;
  private final AtomicReference<String> lastRefusal;

  private final JsonOut unflushed;

  private final Channel channel;
  private final Outlet outlet;
  private final boolean forEventSource;
  private final int windowBytes;
  private final ChannelFutureListener onSent = _ -> sent();

  /** The lengths of the writes that the kernel has not taken yet. */
  private final IntArrayFIFOQueue unsent = new IntArrayFIFOQueue(2);

  /** Null once delivery has ceased to count the ids, which a stuck reader must not keep. */
  private @Nullable Events events;

  private long unsentBytes;
  private boolean wasFull;
  private @Nullable Exchange unanswered;
  private @Nullable WatchStream watch;
  private long firstPosition;
  private long newestChange;
  private long movedAtNanos = System.nanoTime();

  EventStream(Shared shared, Exchange exchange, Caller caller, Events events, StreamThread thread) {
    this.shared = shared;
    this.caller = caller;
    this.events = events;
    results = thread.results();
    lastRefusal = thread.lastRefusal();
    unflushed = thread.unflushed();
    unanswered = exchange;
    channel = exchange.channel();
    outlet = exchange.outlet();
    forEventSource = exchange.isForEventSource();
    windowBytes = Math.min(LEAST_WINDOW_BYTES + 256 * events.keys().size(), MOST_WINDOW_BYTES);
  }

  void started(WatchStream started) {
    watch = started;
    if (unanswered != null) {
      if (windowBytes <= NARROW_BYTES) {
        narrowSocket();
      }
      unanswered.stream(new Streaming(caller, Right.SUBSCRIBE, this::sweep, this::onClosed));
      unanswered = null;
    }
    if (forEventSource) {
      write(Exchange.jitteredRetry());
    }
  }

  @Override
  public void result(int index, long position, long[] order, List<SharedPost> matches) {
    if (shared.unsentBytes().isOverdrawn() && bodyBytes(matches) > HOPELESS_BYTES) {
      outlet.cutOff();
      return;
    }
    events().result(unflushed, results, index, position, order, matches);
    if (firstPosition == 0) {
      firstPosition = position;
    }
  }

  @Override
  public void revised(int index, Edition edition) {
    events().revised(index, edition);
  }

  @Override
  public long touch(int index) {
    return events == null ? 0 : events.touch(index);
  }

  @Override
  public void changedAt(long position) {
    if (newestChange <= firstPosition) {
      newestChange = Math.max(newestChange, position);
    }
  }

  @Override
  public void end(int index, long position, Ending reason) {
    events().end(unflushed, index, position, reason);
  }

  @Override
  public void progress(long position) {
    events().flush(unflushed);
    Events.progress(unflushed, position, shared.node().history().run());
  }

  @Override
  public void flush() {
    events().flush(unflushed);
    int length = unflushed.size();
    byte[] bytes = unflushed.array();
    // Now, since the end of the write may render more. The outlet has its copy by then.
    unflushed.clear();
    shared.metrics().sent(length);
    if (newestChange > firstPosition) {
      shared.metrics().shown(newestChange, shared.node().loop());
    }
    newestChange = 0;
    write(bytes, length);
  }

  @Override
  public boolean isWritable() {
    if (events == null || !channel.isOpen()) {
      return false;
    }
    int window = shared.unsentBytes().isShort() ? SHRUNK_WINDOW_BYTES : windowBytes;
    boolean full = unsentBytes + unflushed.size() + events.pendingBytes() >= window;
    wasFull |= full;
    return !full;
  }

  @Override
  public void finished() {
    if (forEventSource) {
      write(ENDED);
    }
    closeWhenSent();
  }

  @Override
  public void refused(String reason) {
    if (unanswered != null) {
      unanswered.fail(Problem.unavailable(reason));
    } else {
      if (!reason.equals(lastRefusal.getAndSet(reason))) {
        LOG.warn("ending streams: {}", reason);
      }
      closeWhenSent();
    }
  }

  /** Every few seconds: keeps proxies from timing out a stream that waits. */
  void sweep() {
    if (System.nanoTime() - movedAtNanos > QUIET_NANOS && unsentBytes == 0) {
      write(COMMENT);
    }
  }

  /** Once the connection has gone, which may be in the middle of a turn. */
  void onClosed() {
    channel.eventLoop().execute(this::release);
  }

  /**
   * The kernel would grow its buffer to megabytes, which is minutes of old results for a slow
   * reader.
   */
  private void narrowSocket() {
    if (channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_SNDBUF, windowBytes);
    }
  }

  private void release() {
    if (watch != null) {
      watch.close();
    }
  }

  private void write(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    write(bytes, bytes.length);
  }

  private void write(byte[] bytes, int length) {
    if (unsentBytes == 0) {
      movedAtNanos = System.nanoTime();
    }
    ChannelFuture written = outlet.writeEvents(bytes, length, !shared.unsentBytes().isOverdrawn());
    // Most leave at once, and keep off the budget, which every loop reads for each event.
    if (!written.isDone() || wasFull) {
      unsentBytes += length;
      unsent.enqueue(length);
      shared.unsentBytes().take(length);
      written.addListener(onSent);
    }
  }

  private void sent() {
    int length = unsent.dequeueInt();
    movedAtNanos = System.nanoTime();
    unsentBytes -= length;
    shared.unsentBytes().give(length);
    if (wasFull && watch != null) {
      wasFull = false;
      watch.wake();
    }
  }

  private Events events() {
    return Objects.requireNonNull(events);
  }

  private static int bodyBytes(List<SharedPost> posts) {
    return posts.stream().mapToInt(post -> post.record().length).sum();
  }

  private void closeWhenSent() {
    events = null;
    watch = null;
    outlet.endEvents().addListener(ChannelFutureListener.CLOSE);
  }
}
