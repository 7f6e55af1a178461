package org.nearwatch.gateway.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.json.Limits;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's connection, which serves its requests one at a time. Confined to its event loop. */
final class Connection extends ChannelInboundHandlerAdapter {
  /*
   * An exchange is over when its request has been read and its answer has left. Until then whatever
   * else arrives waits in the decoder and reading stops, so a client that pipelines or does not read
   * holds one answer and one read's worth of requests. The body of a refused request is read and
   * dropped: closing on a sender would reset the connection and lose the refusal.
   */

  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  /** Coarse, since each of very many connections has a timer of its own. */
  private static final int SWEEP_SECONDS = 5;

  /** It outlasts a bad moment on a phone's link, and then frees the memory that the body holds. */
  private static final int STALLED_BODY_SECONDS = 15;

  /** For an idle connection to bring a request, and then for the whole of that exchange. */
  private static final int PATIENCE_SECONDS = 120;

  /**
   * A refused body is read and dropped up to here, since closing on its sender would lose the
   * answer.
   */
  private static final long DROPPED_BYTES = 4L * Limits.BODY_BYTES;

  /** For a request that is on its way when its connection retires. Several distant round trips. */
  static final int GRACE_SECONDS = 1;

  final Outlet outlet;

  private final Channel channel;
  private final Shared shared;
  private final Consumer<Exchange> dispatcher;
  private final boolean admitted;
  private final Future<?> sweeper;
  private @Nullable Future<?> expiry;
  private @Nullable Exchange exchange;
  private @Nullable Streaming stream;
  private boolean requestRead;
  private boolean answerSent;
  private boolean keepAlive;
  private boolean awaitsContinue;
  private boolean aborted;
  private boolean retiring;
  private boolean stopping;
  private long droppedBytes;
  private long idleSinceNanos;
  private int ageSeconds;
  private int quietSeconds;

  Connection(Channel channel, Shared shared, Consumer<Exchange> dispatcher) {
    this.channel = channel;
    this.shared = shared;
    this.dispatcher = dispatcher;
    outlet = new Outlet(channel, shared.threadOf(channel).waiting());
    admitted = Door.hasAdmitted(channel);
    idleSinceNanos = Door.acceptedNanos(channel);
    sweeper =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(this::sweep, SWEEP_SECONDS, SWEEP_SECONDS, SECONDS);
  }

  Channel channel() {
    return channel;
  }

  /** False for one past the limit, which is kept only long enough to be told so. */
  boolean isAdmitted() {
    return admitted;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (stream != null || requestRead || !channel.isActive()) {
      ReferenceCountUtil.release(message);
    } else {
      take((HttpObject) message);
    }
  }

  /** Says why if it can at once, but does not wait for a client that may never read. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof RequestDecoder.Overdrawn) {
      if (exchange == null) {
        var unread = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
        abort(
            new Exchange(this, shared, unread, idleSinceNanos),
            Problem.busy("this gateway holds its limit of long headers; nothing was stored"));
      }
      channel.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    sweeper.cancel(false);
    if (expiry != null) {
      expiry.cancel(false);
    }
    if (exchange != null) {
      exchange.finish();
    }
    if (stream != null) {
      stream.closed().run();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException || cause instanceof DecoderException)) {
      LOG.error("a connection failed", cause);
    }
    channel.close();
  }

  /**
   * Makes the next answer the last. A client cannot tell a close from a lost answer, so an idle
   * connection stays a moment longer. A stream stays open.
   */
  void retire() {
    if (!retiring) {
      retiring = true;
      closeSoonIfIdle();
    }
  }

  /** The same, but it ends a stream. */
  void stop() {
    stopping = true;
    retire();
    reviewStream();
  }

  private void closeSoonIfIdle() {
    Runnable close =
        () -> {
          if (exchange == null && stream == null) {
            channel.close();
          }
        };
    if (exchange == null && stream == null) {
      channel.eventLoop().schedule(close, GRACE_SECONDS, SECONDS);
    }
  }

  /** Ends a stream if the gateway stops, or if its token has expired or has been removed. */
  void reviewStream() {
    if (stream != null
        && (stopping
            || shared.tokens().refusal(stream.caller(), List.of(stream.right())) != null)) {
      outlet.endEventsNow();
    }
  }

  void sendContinue() {
    awaitsContinue = false;
    channel.writeAndFlush(
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
  }

  ChannelFuture send(FullHttpResponse response, boolean hasRoom) {
    // A client that is refused instead of told to continue may or may not send its body.
    keepAlive &= !retiring && !awaitsContinue;
    requestRead |= awaitsContinue;
    response
        .headers()
        .set("connection", keepAlive ? "keep-alive" : "close")
        .set("date", HttpDate.now());
    return outlet
        .write(response, response.content().readableBytes(), hasRoom)
        .addListener(
            sent -> {
              answerSent = true;
              keepAlive &= sent.isSuccess();
              // Not at once: the answer may have been given from inside this class's own call.
              channel.eventLoop().execute(this::next);
            });
  }

  /**
   * A stream is its connection's last answer.
   *
   * @param chunked false for HTTP/1.0, which has no chunks. With them a client's library hands on
   *     each event as it comes, and can tell the end from a cut.
   */
  void stream(HttpResponse head, boolean chunked, Streaming events) {
    stream = events;
    exchange = null;
    head.headers().set("connection", "close").set("date", HttpDate.now());
    if (chunked) {
      HttpUtil.setTransferEncodingChunked(head, true);
      outlet.beginChunks();
    }
    channel.writeAndFlush(head);
    channel.pipeline().remove(HttpResponseEncoder.class);
    channel.pipeline().remove(RequestDecoder.class);
    channel.config().setAutoRead(true);
    long secondsLeft = shared.tokens().secondsLeft(events.caller());
    if (events.caller().expiresAtSeconds() < Long.MAX_VALUE) {
      expiry = channel.eventLoop().schedule(this::reviewStream, secondsLeft, SECONDS);
    }
    reviewStream();
  }

  private void take(HttpObject message) {
    try {
      quietSeconds = 0;
      if (message instanceof HttpRequest request) {
        begin(request);
      }
      if (exchange != null && message instanceof HttpContent content) {
        read(exchange, content);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void begin(HttpRequest request) {
    var begun = new Exchange(this, shared, request, idleSinceNanos);
    exchange = begun;
    ageSeconds = 0;
    droppedBytes = 0;
    keepAlive =
        admitted && request.protocolVersion().majorVersion() == 1 && HttpUtil.isKeepAlive(request);
    awaitsContinue = HttpUtil.is100ContinueExpected(request);
    if (request.decoderResult().isFailure()) {
      abort(begun, malformed(request.decoderResult().cause()));
    } else {
      begun.attempt(() -> dispatcher.accept(begun));
    }
  }

  private void read(Exchange current, HttpContent content) {
    if (content.decoderResult().isFailure()) {
      abort(current, malformed(content.decoderResult().cause()));
      return;
    }
    boolean last = content instanceof LastHttpContent;
    requestRead |= last;
    if (!current.isAnswered()) {
      current.attempt(() -> current.onContent(content.content(), last));
      return;
    }
    droppedBytes += content.content().readableBytes();
    if (droppedBytes > DROPPED_BYTES) {
      channel.close();
    } else if (last) {
      channel.eventLoop().execute(this::next);
    }
  }

  /** Answers, and makes no sense of what follows. */
  private void abort(Exchange current, Problem problem) {
    aborted = true;
    keepAlive = false;
    requestRead = true;
    current.fail(problem);
    channel.eventLoop().execute(this::next);
  }

  private void next() {
    if (!requestRead || !answerSent) {
      return;
    }
    if (aborted && channel.isActive()) {
      linger();
      return;
    } else if (!keepAlive || !channel.isActive()) {
      channel.close();
      return;
    }
    exchange = null;
    idleSinceNanos = System.nanoTime();
    requestRead = false;
    answerSent = false;
    ageSeconds = 0;
    ChannelHandlerContext decoder = channel.pipeline().context(RequestDecoder.class);
    ((RequestDecoder) decoder.handler()).resume(decoder);
    if (retiring) {
      closeSoonIfIdle();
    }
  }

  /** Drops what still comes for a while, since closing on a sender would lose the answer. */
  private void linger() {
    if (channel.pipeline().get(RequestDecoder.class) != null) {
      channel.pipeline().remove(RequestDecoder.class);
      channel.config().setAutoRead(true);
      SslHandler tls = channel.pipeline().get(SslHandler.class);
      (tls == null ? channel.newSucceededFuture() : tls.closeOutbound())
          .addListener(_ -> ((DuplexChannel) channel).shutdownOutput());
      expiry = channel.eventLoop().schedule(() -> channel.close(), STALLED_BODY_SECONDS, SECONDS);
    }
  }

  private void sweep() {
    ageSeconds += SWEEP_SECONDS;
    quietSeconds += SWEEP_SECONDS;
    if (stream != null) {
      stream.sweep().run();
      reviewStream();
    } else if (ageSeconds >= PATIENCE_SECONDS || !admitted) {
      channel.close();
    } else if (exchange != null && !requestRead && quietSeconds > STALLED_BODY_SECONDS) {
      abort(exchange, new Problem(408, "the body stalled for " + STALLED_BODY_SECONDS + " s"));
    }
  }

  /** The cause's own message is left out: it may quote a line that holds a token. */
  private static Problem malformed(Throwable cause) {
    return switch (cause) {
      case TooLongHttpLineException _ -> RequestHead.longUrl();
      case TooLongHttpHeaderException _ -> new Problem(431, "the headers must be at most 32 KiB");
      default -> Problem.invalid("the request is not well-formed HTTP/1.1");
    };
  }
}
