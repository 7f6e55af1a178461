package org.nearwatch.bench.load;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nearwatch.bench.http.EventSplitter;
import org.nearwatch.bench.http.TargetGateways.Gateway;
import org.nearwatch.bench.report.Report.Counter;
import org.nearwatch.bench.report.Report.StreamTrace;
import org.nearwatch.bench.report.Violations.Promise;

/**
 * Keeps one {@code POST /v1/watch} open, and resumes it on another gateway when it is lost. Any
 * thread may call its methods; the work is done on the stream's own loop.
 */
final class ResumingStream {
  /** As often as the Java client looks at a silent stream. */
  private static final int LOOK_MILLIS = 250;

  private static final int SLOW_TICK_MILLIS = 500;

  /** A slow reader takes 8 KiB a second, like a phone on a bad link. */
  private static final int SLOW_BYTES_PER_TICK = 4_096;

  /** Twice the longest gap that the API allows between events. */
  private static final int SILENCE_MILLIS = 10_000;

  /** As the Java client takes: a look, a probe that is not answered, and one that is elsewhere. */
  private static final int LEAVE_DOWN_GATEWAY_MILLIS = 1_000;

  /** It spreads the streams that return together, and counts in their waits. */
  private static final int MAX_BACKOFF_MILLIS = 1_000;

  /** Completes when every subscription has had its first event. */
  final CompletableFuture<Void> current = new CompletableFuture<>();

  /** Completes when the stream was closed, or all its subscriptions have ended. */
  final CompletableFuture<StreamTrace> finished = new CompletableFuture<>();

  final boolean slow;

  private final Context context;
  private final Observations seen;
  private final EventLoop loop;
  private final StreamRecord record;
  private @Nullable Connection connection;
  private boolean dawdling;
  private int failures;
  private long lastPosition = Long.MAX_VALUE;

  ResumingStream(
      Context context, Observations seen, EventLoop loop, List<Issued> members, boolean slow) {
    this.context = context;
    this.seen = seen;
    this.loop = loop;
    this.slow = slow;
    dawdling = slow;
    record = new StreamRecord(context, seen, members, slow);
  }

  void open() {
    loop.execute(
        () -> {
          seen.guard(this::connect);
          tick();
        });
  }

  /** Returns the position of the latest progress event, or 0. */
  long progress() {
    return record.progress();
  }

  /** Makes a slow reader read at full speed, so that all it was sent can be checked. */
  void hurry() {
    loop.execute(
        () -> {
          if (dawdling && connection != null) {
            connection.hurry();
          }
          dawdling = false;
        });
  }

  void close() {
    loop.execute(this::finish);
  }

  /** Closes it once a progress event has reached a position. */
  void closeAt(long position) {
    loop.execute(() -> lastPosition = position);
  }

  private void finish() {
    disconnect();
    current.complete(null);
    if (!finished.isDone()) {
      finished.complete(record.trace());
    }
  }

  private void disconnect() {
    Connection old = connection;
    connection = null;
    if (old != null && old.channel != null) {
      old.channel.close();
    }
  }

  private void connect() {
    if (!finished.isDone()) {
      connection = new Connection(context.gateways().pick());
      connection.open();
    }
  }

  private void tick() {
    if (!finished.isDone()) {
      loop.schedule(this::tick, dawdling ? SLOW_TICK_MILLIS : LOOK_MILLIS, TimeUnit.MILLISECONDS);
      if (connection != null) {
        connection.tick();
      }
    }
  }

  private final class Connection extends SimpleChannelInboundHandler<HttpObject> {
    private final Gateway gateway;
    private final EventSplitter events = new EventSplitter(record);
    private int heardMillis = context.clock().millis();
    private @Nullable Channel channel;

    Connection(Gateway gateway) {
      this.gateway = gateway;
    }

    void open() {
      byte[] body;
      try {
        body = record.begin();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      Bootstrap bootstrap = new Bootstrap().group(loop);
      if (dawdling) {
        bootstrap
            .option(ChannelOption.AUTO_READ, false)
            .option(ChannelOption.SO_RCVBUF, 16 * SLOW_BYTES_PER_TICK)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new FixedRecvByteBufAllocator(SLOW_BYTES_PER_TICK));
      }
      ChannelFuture connecting = context.gateways().connect(gateway, bootstrap, this);
      channel = connecting.channel();
      String path = "/v1/watch?progress_ms=" + context.options().progressMillis;
      connecting.addListener(
          _ -> {
            if (connecting.isSuccess()) {
              connecting
                  .channel()
                  .writeAndFlush(
                      context.gateways().request(gateway, path, Unpooled.wrappedBuffer(body)));
            } else {
              lose("unreachable");
            }
          });
    }

    void tick() {
      int quietMillis = context.clock().millis() - heardMillis;
      if (quietMillis > SILENCE_MILLIS
          || (quietMillis > LEAVE_DOWN_GATEWAY_MILLIS
              && context.gateways().isDown(gateway, LEAVE_DOWN_GATEWAY_MILLIS))) {
        lose("silent");
      } else if (context.gateways().isBehind(gateway)) {
        // Its waits count on, from when each write was due.
        disconnect();
        seen.count(Counter.MOVED_STREAMS, 1);
        record.lost(heardMillis);
        seen.guard(ResumingStream.this::connect);
      } else if (dawdling && channel != null && channel.isActive()) {
        channel.read();
      }
    }

    void hurry() {
      if (channel != null) {
        channel.config().setAutoRead(true);
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext handler, HttpObject message) {
      if (!isInUse()) {
        return;
      }
      if (message instanceof HttpResponse response && response.status().code() != 200) {
        int status = response.status().code();
        if (!Observations.isRefusal(status)) {
          seen.violations.add(Promise.SHAPE, "a watch was answered with " + response.status());
        }
        lose(String.valueOf(status));
      } else if (message instanceof HttpContent content) {
        seen.guard(() -> take(content));
      }
    }

    private void take(HttpContent content) {
      seen.count(Counter.STREAM_BYTES, content.content().readableBytes());
      try {
        events.add(content.content());
      } catch (IOException e) {
        seen.violations.add(Promise.SHAPE, "a stream: " + e.getMessage());
        finish();
        return;
      }
      if (record.allEnded() || record.progress() >= lastPosition) {
        finish();
      } else if (content instanceof LastHttpContent) {
        lose("closed");
      } else {
        heardMillis = context.clock().millis();
        if (record.isCurrent()) {
          failures = 0;
          current.complete(null);
        }
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext handler) {
      lose("closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext handler, Throwable cause) {
      lose("closed");
    }

    private boolean isInUse() {
      return equals(connection);
    }

    private void lose(String reason) {
      if (!isInUse() || loop.isShuttingDown()) {
        return;
      }
      disconnect();
      seen.refused(slow ? "slow watch" : "watch", reason);
      record.lost(heardMillis);
      int mostMillis = Math.min(MAX_BACKOFF_MILLIS, 100 * ++failures);
      loop.schedule(
          () -> seen.guard(ResumingStream.this::connect),
          ThreadLocalRandom.current().nextInt(mostMillis),
          TimeUnit.MILLISECONDS);
    }
  }
}
