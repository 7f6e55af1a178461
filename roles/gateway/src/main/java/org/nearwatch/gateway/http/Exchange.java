package org.nearwatch.gateway.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CACHE_CONTROL;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;
import static io.netty.handler.codec.http.HttpHeaderNames.RETRY_AFTER;
import static io.netty.handler.codec.http.HttpHeaderNames.WWW_AUTHENTICATE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.gateway.HistoryGuard;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.access.Caller;
import org.nearwatch.gateway.access.Pass;
import org.nearwatch.gateway.access.Right;
import org.nearwatch.gateway.json.Answers;
import org.nearwatch.gateway.json.JsonOut;
import org.nearwatch.gateway.share.Payer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request and its answer. Its state belongs to the connection's event loop, but any thread may
 * answer it, or move its work to another thread. Only the first answer counts.
 */
final class Exchange {
  static final String JSON = "application/json";
  static final String NDJSON = "application/x-ndjson";

  static final String RUN = "Nearwatch-Run";
  static final String AFRESH = "Nearwatch-Afresh";

  private static final String EVENT_STREAM = "text/event-stream; charset=utf-8";
  private static final String NO_ROOM =
      "this gateway holds its limit of answers that are not read yet";

  /** What a gateway refuses at most while the cluster starts, unless it has more connections. */
  private static final long REFUSALS_A_SECOND = 500;

  /** Less than a client waits before it takes a gateway for frozen. */
  private static final long MOST_HOLD_MILLIS = 500;

  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

  final HttpRequest request;

  /** The answer's headers. Set them before answering. */
  final HttpHeaders headers = new DefaultHttpHeaders();

  private final Connection connection;
  private final Shared shared;
  private final long earliestNanos;
  private @Nullable Endpoint endpoint;
  private @Nullable Body body;
  private Function<String, Problem> tooLong = Problem::invalid;
  private long bodyLimit;
  private long bodyBytes;
  private long reservedBytes;
  private long chargedBytes;
  private Payer payer;
  private @Nullable Pass pass;
  private boolean answered;
  private boolean isWriting;

  Exchange(Connection connection, Shared shared, HttpRequest request, long earliestNanos) {
    this.earliestNanos = earliestNanos;
    this.connection = connection;
    this.shared = shared;
    this.request = request;
    payer = Payer.ofConnection(connection.channel().id().hashCode());
    headers.set(CACHE_CONTROL, "no-store").set("x-content-type-options", "nosniff");
  }

  Channel channel() {
    return connection.channel();
  }

  /** At most how long ago it came: since its connection was accepted, or last answered. */
  long ageMillis() {
    return (System.nanoTime() - earliestNanos) / 1_000_000;
  }

  Outlet outlet() {
    return connection.outlet;
  }

  void routed(Endpoint to) {
    endpoint = to;
  }

  void comesFrom(Caller who) {
    payer = who.hasToken() ? Payer.ofToken(who.issuer()) : payer;
    pass = new Pass(shared.tokens(), who);
  }

  /** Refuses the caller unless it is an operator or has one of these rights. */
  void require(List<Right> anyOf) {
    Objects.requireNonNull(pass).require(anyOf);
  }

  /** Why the request may not go on, if its token has lost a right that it needed. Any thread. */
  @Nullable Problem lapse() {
    return pass == null ? null : pass.lapse();
  }

  Problem withoutTokens(Problem problem) {
    return shared.tokens().takenOutOf(problem);
  }

  Payer payer() {
    return payer;
  }

  boolean isHead() {
    return request.method().equals(HttpMethod.HEAD);
  }

  boolean isAnswered() {
    return answered;
  }

  /**
   * Asks for the request's body. One whose length is declared is refused, if need be, unread. The
   * limit holds both as it is sent and once it is inflated.
   *
   * @param tooLong the problem with a longer one, given how long it is
   */
  void readBody(int limit, Function<String, Problem> tooLong, Body body) {
    Body decoding = GzipBody.before(body, this);
    this.tooLong = tooLong;
    bodyLimit = limit;
    reserve(HttpUtil.getContentLength(request, 0L), " bytes");
    this.body = decoding;
    if (HttpUtil.is100ContinueExpected(request)) {
      connection.sendContinue();
    }
  }

  void onContent(ByteBuf piece, boolean last) {
    Body reader = body;
    if (reader != null) {
      bodyBytes += piece.readableBytes();
      reserve(bodyBytes, " bytes or more");
      reader.accept(piece);
      if (last) {
        body = null;
        Problem lapse = lapse();
        if (lapse != null) {
          throw lapse;
        }
        reader.end();
      }
    }
  }

  /** Counts memory that this request holds until it is answered, or refuses the request. */
  void charge(long bytes) {
    if (answered) {
      return;
    }
    if (isWrite() && !shared.holdings().allows(payer, chargedBytes, bytes)) {
      throw Problem.busy(
          "this caller's writes hold their share of this gateway's room for requests; nothing was"
              + " stored");
    }
    if (!shared.requestBytes().tryTake(bytes)) {
      throw Problem.busy(
          "this gateway holds its limit of %d bytes of requests; nothing was stored"
              .formatted(shared.requestBytes().capacity()));
    }
    hold(bytes);
  }

  private void hold(long bytes) {
    chargedBytes += bytes;
    if (isWrite()) {
      shared.holdings().add(payer, bytes);
    }
  }

  private boolean isWrite() {
    return endpoint != Endpoint.WATCH;
  }

  /** Runs part of the request's work here, and answers with any problem that it meets. */
  void attempt(Runnable work) {
    try {
      work.run();
    } catch (Problem problem) {
      fail(problem);
    } catch (RuntimeException bug) {
      LOG.error("a request failed", bug);
      fail(new Problem(500, "the gateway failed; its log says why"));
    }
  }

  /** Runs work that judges ids or positions. It may run again later, on the event loop. */
  void judge(Consumer<HistoryGuard.Asked> work) {
    shared.node().history().attempt(this::onEventLoop, work);
  }

  /** Tells the client whether its position was set aside, so that lower ones may follow. */
  void setAfresh(boolean afresh) {
    if (afresh) {
      headers.set(AFRESH, "true");
    }
  }

  /** Called as the answer leaves, so that the run is no older than any position in that. */
  private void nameRun() {
    String run = shared.node().history().run();
    if (run != null && endpoint != null && endpoint.givesPositions()) {
      headers.set(RUN, run);
    }
  }

  void onEventLoop(Runnable work) {
    on(channel().eventLoop(), work);
  }

  /** Work for a client that has left meanwhile is skipped. */
  void onWorker(Runnable work) {
    on(
        shared.worker(),
        () -> {
          if (channel().isActive()) {
            work.run();
          }
        });
  }

  /** Goes on on the node's loop, where anything worse than a problem stops the node. */
  void onNode(Runnable work) {
    shared
        .node()
        .loop()
        .execute(
            () -> {
              try {
                work.run();
              } catch (Problem problem) {
                fail(problem);
              }
            });
  }

  void requireAdmitted() {
    if (!connection.isAdmitted()) {
      long limit = shared.connections().capacity();
      throw Problem.busy(
          "this gateway has its limit of %d connections, which its heap and its open files allow"
              .formatted(limit));
    }
  }

  /** Refuses a request whose answer may be large while readers are not taking theirs. */
  void requireRoomToAnswer() {
    if (shared.unsentBytes().isOverdrawn()) {
      throw Problem.busy(NO_ROOM);
    }
  }

  /** Answers a request that has changed nothing, or refuses it if its answer finds no room. */
  void answerIfRoom(String type, int length, Supplier<byte[]> content) {
    if (length > Outlet.SMALL_BYTES && shared.unsentBytes().isOverdrawn()) {
      fail(Problem.busy(NO_ROOM));
    } else {
      answer(200, type, content.get());
    }
  }

  /** Whether an EventSource may be reading. Other programs that follow all changes get statuses. */
  boolean isForEventSource() {
    return endpoint == Endpoint.EVENTS
        || endpoint == Endpoint.SHARED_EVENTS
        || ((endpoint == Endpoint.CHANGES || endpoint == Endpoint.ALERTS)
            && (request.headers().contains("accept", "text/event-stream", /* ignoreCase= */ true)
                || request.headers().contains("last-event-id")));
  }

  /** Tells an EventSource when to return, so that a crowd does not return at once. */
  static String jitteredRetry() {
    return "retry: " + ThreadLocalRandom.current().nextInt(500, 2000) + "\n\n";
  }

  void fail(Problem problem) {
    boolean passing = problem.status() == 429 || problem.status() == 503;
    if (passing && isForEventSource()) {
      // Any other status would stop it for good.
      shared.metrics().answered(problem.status());
      String text = ": " + problem.detail() + "\n" + jitteredRetry();
      answer(200, EVENT_STREAM, text.getBytes(UTF_8));
      return;
    }
    byte[] document = Answers.document(new JsonOut(), withoutTokens(problem)).raw('\n').toBytes();
    answer(problem.status(), "application/problem+json", document);
  }

  void answer(int status, String type, byte[] content) {
    answer(status, type, content, shared.unsentBytes());
  }

  /**
   * Counts the content against a budget until it has left. Receipts and the operator's figures are
   * wanted most when it has run out, so they may take as much again before they are cut off.
   */
  void answer(int status, String type, byte[] content, Budget unsent) {
    // A write's receipt is owed whatever has become of its token, since a refusal stores nothing.
    boolean isRead = endpoint != null && endpoint.method.equals("GET");
    Problem lapse = isRead && status == 200 && !type.equals(EVENT_STREAM) ? lapse() : null;
    if (lapse != null) {
      fail(lapse);
      return;
    }
    int length = content.length;
    boolean hasRoom = !unsent.isOverdrawnTwice();
    unsent.take(length);
    inOrder(
        () -> {
          if (!finish()) {
            unsent.give(length);
            return;
          }
          if (endpoint != Endpoint.READY) {
            shared.metrics().answered(status);
          }
          headers.set(CONTENT_TYPE, type).setInt(CONTENT_LENGTH, length);
          if (status == 429 || status == 503) {
            headers.set(RETRY_AFTER, "1");
          } else if (status == 401) {
            headers.set(WWW_AUTHENTICATE, "Bearer realm=\"nearwatch\"");
          } else if (status < 300) {
            nameRun();
          }
          ByteBuf sent = isHead() ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(content);
          Runnable send =
              () ->
                  connection
                      .send(response(status, sent), hasRoom)
                      .addListener(_ -> unsent.give(length));
          // One that was never routed may be closed at once.
          boolean mayHold = endpoint != null && !isRead && (status == 429 || status == 503);
          if (mayHold && shared.node().awaitsTheCluster()) {
            channel().eventLoop().schedule(send, holdMillis(), MILLISECONDS);
          } else {
            send.run();
          }
        });
  }

  /**
   * After an outage every writer is retrying, and to refuse them as fast as they come takes the
   * processors from the nodes that all wait for. A connection has one request at a time, so this
   * bounds that rate, and a lone caller notices nothing. See journal/restart-by-processor-time.md.
   */
  private long holdMillis() {
    return Math.min(MOST_HOLD_MILLIS, shared.connections().used() * 1000 / REFUSALS_A_SECOND);
  }

  /** Answers with a stream, which has the connection to itself from now on. */
  void stream(Streaming stream) {
    inOrder(
        () -> {
          if (finish()) {
            describeStream();
            var head =
                new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, headers);
            // No budget counts them from here on.
            request.headers().clear();
            connection.stream(head, !RequestHead.isHttp10(request), stream);
          } else {
            stream.closed().run();
          }
        });
  }

  /** Answers a {@code HEAD} for a stream, which is not started and has no length. */
  void answerWithHeadOfStream() {
    inOrder(
        () -> {
          if (finish()) {
            describeStream();
            connection.send(response(200, Unpooled.EMPTY_BUFFER), /* hasRoom= */ true);
          }
        });
  }

  private void describeStream() {
    shared.metrics().answered(200);
    nameRun();
    headers.set(CONTENT_TYPE, EVENT_STREAM).set("x-accel-buffering", "no");
  }

  private FullHttpResponse response(int status, ByteBuf content) {
    return new DefaultFullHttpResponse(
        HttpVersion.HTTP_1_1,
        HttpResponseStatus.valueOf(status),
        content,
        headers,
        EmptyHttpHeaders.INSTANCE);
  }

  /** While the node has a request's writes, they count against the room even if its client left. */
  void setWriting(boolean writing) {
    isWriting = writing;
    if (answered) {
      finish();
    }
  }

  /** Lets go of what the request holds, and tells whether it was still unanswered. */
  boolean finish() {
    if (!isWriting) {
      shared.requestBytes().give(chargedBytes);
      hold(-chargedBytes);
    }
    body = null;
    boolean first = !answered;
    answered = true;
    return first;
  }

  /** Refuses a body that has reached this size, or counts the most that it has reached. */
  void reserve(long bytes, String unit) {
    if (bytes > bodyLimit) {
      throw tooLong.apply(bytes + unit);
    }
    if (bytes > reservedBytes) {
      charge(bytes - reservedBytes);
      reservedBytes = bytes;
    }
  }

  private void on(Executor executor, Runnable work) {
    handOver(executor, () -> attempt(work));
  }

  private void inOrder(Runnable action) {
    if (channel().eventLoop().inEventLoop()) {
      action.run();
    } else {
      handOver(channel().eventLoop(), action);
    }
  }

  private static void handOver(Executor executor, Runnable task) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException closed) {
      // The server has shut down, and the connection that wanted this answer with it.
    }
  }
}
