package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.gateway.HistoryGuard;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.access.Caller;
import org.nearwatch.gateway.access.Right;
import org.nearwatch.gateway.json.Events;
import org.nearwatch.gateway.json.JsonOut;

/**
 * The unwritten events of a stream of changes or of alerts, on its connection's event loop. It
 * renders them one at a time, and each when the last has left, so that others get their turns.
 */
final class EventQueue {
  private static final byte[] COMMENT = ":\n\n".getBytes(UTF_8);

  private static final ThreadLocal<JsonOut> SCRATCH = ThreadLocal.withInitial(JsonOut::new);

  /** Between a gateway's questions to a log that has no leader. */
  private static final long ASK_AGAIN_MILLIS = 100;

  private record Item(
      long position, BiConsumer<JsonOut, @Nullable String> render, Runnable taken) {}

  private final Shared shared;
  private final Exchange exchange;
  private final Channel channel;
  private final HistoryGuard history;
  private final boolean forEventSource;
  private boolean hasBegun;

  /** The stream's window bounds it. */
  private final ArrayDeque<Item> unwritten = new ArrayDeque<>();

  EventQueue(Shared shared, Exchange exchange) {
    this.shared = shared;
    this.exchange = exchange;
    channel = exchange.channel();
    history = shared.node().history();
    forEventSource = exchange.isForEventSource();
  }

  /** Answers the request. {@code closed} runs once the connection has gone. */
  void begin(Caller caller, long after, Runnable closed) {
    hasBegun = true;
    exchange.headers.set("Nearwatch-After", after);
    exchange.stream(
        new Streaming(caller, Right.CHANGES, this::sweep, () -> exchange.onEventLoop(closed)));
  }

  /** Fails the request, or ends the stream if that has begun. */
  void fail(Problem problem) {
    if (hasBegun) {
      exchange.onEventLoop(exchange.outlet()::endEventsNow);
    } else {
      exchange.fail(problem);
    }
  }

  void progress(long position, Runnable taken) {
    add(
        position,
        (out, run) -> {
          Events.progress(out, position, run);
          out.raw(bookmark(position, run));
        },
        taken);
  }

  byte[] bookmark(long position, @Nullable String run) {
    boolean isWanted =
        forEventSource && shared.threadOf(channel).streamer().level() >= Bookmark.LEVEL;
    return (isWanted && run != null ? Bookmark.block(position, run) : "").getBytes(UTF_8);
  }

  /**
   * Queues some events.
   *
   * @param position they are rendered once the runs are known through it
   * @param render is given the run
   * @param taken runs once they have left
   */
  void add(long position, BiConsumer<JsonOut, @Nullable String> render, Runnable taken) {
    exchange.onEventLoop(
        () -> {
          unwritten.add(new Item(position, render, taken));
          if (unwritten.size() == 1) {
            writeNext();
          }
        });
  }

  private void writeNext() {
    // A subscription's id has its run in it, and a run that is too old would cost a reader
    // everything.
    if (!history.knowsThrough(unwritten.getFirst().position())) {
      history.ask(this::writeAfter);
      return;
    }
    JsonOut out = SCRATCH.get().clear();
    try {
      unwritten.getFirst().render().accept(out, history.run());
    } catch (RuntimeException e) {
      // Nothing may follow a page that is lost, least of all a progress.
      channel.pipeline().fireExceptionCaught(e);
      return;
    }
    int length = out.size();
    shared.metrics().sent(length);
    Budget unsent = shared.unsentBytes();
    boolean hasRoom = !unsent.isOverdrawnTwice();
    unsent.take(length);
    exchange
        .outlet()
        .writeEvents(out.array(), length, hasRoom)
        .addListener(_ -> unsent.give(length))
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
        // As a timer, so that the loop first serves its sockets.
        .addListener(_ -> channel.eventLoop().schedule(this::onWritten, 0, NANOSECONDS));
  }

  private void writeAfter(HistoryGuard.Asked asked) {
    if (channel.isActive()) {
      long millis = asked == HistoryGuard.Asked.ANSWERED ? 0 : ASK_AGAIN_MILLIS;
      exchange.onEventLoop(
          () -> channel.eventLoop().schedule(this::writeNext, millis, MILLISECONDS));
    }
  }

  private void onWritten() {
    if (channel.isActive()) {
      Item written = unwritten.removeFirst();
      if (!unwritten.isEmpty()) {
        writeNext();
      }
      written.taken().run();
    }
  }

  /** Every few seconds: keeps proxies from timing out a stream that waits. */
  private void sweep() {
    boolean waits = unwritten.isEmpty() || !history.knowsThrough(unwritten.getFirst().position());
    if (waits && channel.isWritable()) {
      exchange.outlet().writeEvents(COMMENT, COMMENT.length, /* hasRoom= */ true);
    }
  }
}
