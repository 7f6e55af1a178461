package org.nearwatch.gateway.http;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.delivery.Watching;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.HistoryGuard;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.Resume;
import org.nearwatch.gateway.Seal;
import org.nearwatch.gateway.access.Caller;
import org.nearwatch.gateway.access.Right;
import org.nearwatch.gateway.access.Tokens;
import org.nearwatch.gateway.json.Events;
import org.nearwatch.gateway.json.JsonOut;
import org.nearwatch.gateway.json.Limits;
import org.nearwatch.gateway.json.RecordJson;
import org.nearwatch.gateway.json.Results;
import org.nearwatch.gateway.json.TokenRequest;
import org.nearwatch.gateway.json.WatchRequest;
import org.nearwatch.gateway.json.WriteParser;
import org.nearwatch.storage.Listing;
import org.nearwatch.storage.Stored;

/** Reads, streams, and the tokens that allow them. */
final class ReadCalls {
  private static final int WATCH_PROGRESS_MILLIS = Watching.PROGRESS_MILLIS;

  /** There are many such streams, and each {@code progress} costs a write to a socket. */
  private static final int EVENTS_PROGRESS_MILLIS = 1000;

  /** A larger value is surely a mistake. */
  private static final int SLOWEST_PROGRESS_MILLIS = 3_600_000;

  /** Many times what its ids take. */
  private static final int TOKEN_REQUEST_BYTES = 16 << 10;

  /**
   * A watch this long has 170 ids. It takes about 0.5 ms to parse and unseal, and hundreds may come
   * at once.
   */
  private static final int SHORT_WATCH_BYTES = 8 << 10;

  /** What an id takes, besides its text, until its stream starts and delivery counts it. */
  private static final int ID_BYTES = 60;

  private static final int LISTED_BY_DEFAULT = 100;

  private final Shared shared;
  private final WatchPieces pieces;

  // These belong to the node's loop.
  private final Results results = new Results();
  private final JsonOut scratch = new JsonOut();

  ReadCalls(Shared shared) {
    this.shared = shared;
    pieces = new WatchPieces(shared.requestBytes());
  }

  void result(Exchange exchange, String id, Query query) {
    var resume = new Resume(minPosition(query), 0, query.text("run"));
    exchange.judge(
        asked -> {
          SubscriptionKey key = open(id);
          HistoryGuard.Start start = shared.node().history().start(resume, asked);
          if (key.equals(Seal.LOST)) {
            throw lost(id, "in a history that the log lacks");
          }
          exchange.setAfresh(start.afresh());
          exchange.onNode(
              () ->
                  shared
                      .node()
                      .read(key, start.least(), outcome -> answer(exchange, id, key, outcome)));
        });
  }

  void post(Exchange exchange, String id, Query query) {
    long minPosition = minPosition(query);
    byte[] stored = WriteParser.storedId(id);
    shared.node().keeping().requireStore("reading a post");
    Consumer<@Nullable Stored> answer =
        post -> {
          if (post == null) {
            exchange.fail(notLive(id));
          } else {
            byte[] json = RecordJson.post(post);
            exchange.answerIfRoom(Exchange.JSON, json.length, () -> json);
          }
        };
    exchange.onNode(() -> shared.node().livePost(stored, minPosition, answer, exchange::fail));
  }

  static Problem notLive(String id) {
    return new Problem(404, "no post with id \"" + id + "\" is live");
  }

  void explain(Exchange exchange, String id, Query query) {
    String post = query.text("post");
    if (post == null) {
      throw Problem.invalid("post", "the id of a live post", "none");
    }
    shared.node().keeping().requireStore("explaining a match");
    exchange.judge(
        _ -> {
          SubscriptionKey key = open(id);
          if (key.equals(Seal.LOST)) {
            throw lost(id, "in a history that the log lacks");
          }
          exchange.onNode(new ExplainCall(shared.node(), exchange, id, key, post)::start);
        });
  }

  /** A cursor is the position of the last subscribe that was listed. */
  void list(Exchange exchange, Query query) {
    String owner = query.text("owner");
    if (owner == null) {
      exchange.require(List.of(Right.OPERATE));
    }
    byte[] stored = owner == null ? null : WriteParser.storedName("owner", owner);
    int limit = (int) query.number("limit", 1, Listing.MAX_LIMIT, LISTED_BY_DEFAULT);
    long after = query.number("cursor", 0, Limits.POSITION, 0);
    shared.node().keeping().requireStore("listing subscriptions");
    Consumer<Listing> answer =
        page -> {
          byte[] json = RecordJson.listing(page, shared.node().seal());
          exchange.answerIfRoom(Exchange.JSON, json.length, () -> json);
        };
    exchange.onNode(
        () -> shared.node().subscriptions(stored, after, limit, answer, exchange::fail));
  }

  void events(Exchange exchange, Caller caller, String id, Query query) {
    events(exchange, caller, List.of(id), query, () -> open(id));
  }

  /** As in a watch, an id that is unknown only gets its end. */
  void sharedEvents(Exchange exchange, Caller caller, Query query) {
    List<String> ids = Tokens.idsIn(Objects.requireNonNullElse(query.text("token"), ""));
    if (ids.isEmpty()) {
      throw Problem.invalid("token must be one from POST /v1/tokens");
    }
    events(exchange, caller, ids, query, () -> {});
  }

  private void events(
      Exchange exchange, Caller caller, List<String> ids, Query query, Runnable checkIds) {
    int progressMillis = progressMillis(query, EVENTS_PROGRESS_MILLIS);
    long minPosition = Math.max(minPosition(query), lastEventId(exchange, query));
    var resume = new Resume(minPosition, 0, query.text("run"));
    var request = new WatchRequest(ids, minPosition, false);
    exchange.judge(
        asked -> {
          checkIds.run();
          HistoryGuard.Start start = shared.node().history().start(resume, asked);
          start(exchange, caller, new Events(request, shared.node().seal()), start, progressMillis);
        });
  }

  void watch(Exchange exchange, Caller caller, Query query) {
    int progressMillis = progressMillis(query, WATCH_PROGRESS_MILLIS);
    long lastEventId = lastEventId(exchange, query);
    Seal seal = shared.node().seal();
    HistoryGuard history = shared.node().history();
    WatchPieces.Piece piece = WatchPieces.Piece.of(query);
    Consumer<WireWriter> begin =
        body -> {
          boolean isShort = body.size() <= SHORT_WATCH_BYTES;
          Executor thread = isShort ? exchange::onEventLoop : exchange::onWorker;
          Runnable parse =
              () -> {
                WatchRequest request = WatchRequest.parse(body.array(), body.size());
                long minPosition = Math.max(request.minPosition(), lastEventId);
                var resume = new Resume(minPosition, request.knownAt(), request.run());
                history.attempt(
                    thread,
                    asked -> {
                      HistoryGuard.Start start = history.start(resume, asked);
                      var events = new Events(request, seal);
                      exchange.onEventLoop(
                          () -> {
                            exchange.charge((long) ID_BYTES * events.keys().size());
                            start(exchange, caller, events, start, progressMillis);
                          });
                    });
              };
          if (isShort) {
            parse.run();
          } else {
            thread.execute(parse);
          }
        };
    if (piece == null) {
      exchange.readBody(
          Limits.BODY_BYTES,
          got -> Problem.invalid("the body of a watch", "at most 16 MiB", got),
          Body.whole(begin));
    } else {
      exchange.readBody(
          WatchPieces.PIECE_BYTES,
          got -> Problem.invalid("a piece", "at most 1 MiB", got),
          Body.whole(bytes -> gather(exchange, piece, bytes, begin)));
    }
  }

  private void gather(
      Exchange exchange, WatchPieces.Piece piece, WireWriter bytes, Consumer<WireWriter> begin) {
    switch (pieces.add(piece, bytes.toBytes(), exchange.channel().eventLoop())) {
      case WatchPieces.Whole(WireWriter body) -> {
        exchange.headers.set(WatchPieces.WHOLE_HEADER, "true");
        exchange.charge(body.size());
        begin.accept(body);
      }
      case WatchPieces.PushedOut() -> {
        exchange.headers.set(WatchPieces.WHOLE_HEADER, "true");
        exchange.fail(
            Problem.busy(
                "other watches needed the room of this one's earlier pieces; begin again"));
      }
      case WatchPieces.Lacking(List<Integer> indexes) -> {
        JsonOut out = new JsonOut().raw("{\"lacks\":" + indexes + ",\"gateway\":");
        exchange.answer(202, Exchange.JSON, out.string(pieces.name).raw("}\n").toBytes());
      }
    }
  }

  void readToken(Exchange exchange, Caller caller, String id, Query query) {
    long seconds = query.number("ttl_s", 1, Tokens.LONGEST_READ_SECONDS, Tokens.USUAL_READ_SECONDS);
    exchange.judge(
        _ -> {
          open(id);
          hand(exchange, shared.tokens().issue(caller, id, seconds));
        });
  }

  /** A gateway of an earlier release would refuse such a token. */
  void sharedToken(Exchange exchange, Caller caller) {
    exchange.readBody(
        TOKEN_REQUEST_BYTES,
        got -> Problem.invalid("the body with the subscriptions", "at most 16 KiB", got),
        Body.whole(
            body -> {
              TokenRequest request = TokenRequest.parse(body.array(), body.size());
              shared.node().keeping().requireSearchLevel("a token for several subscriptions");
              exchange.judge(
                  _ -> {
                    request.ids().forEach(this::open);
                    hand(exchange, shared.tokens().issue(caller, request.ids(), request.seconds()));
                  });
            }));
  }

  private static void hand(Exchange exchange, Tokens.ReadToken issued) {
    JsonOut out = new JsonOut().raw("{\"token\":").string(issued.token());
    out.raw(",\"expires_at\":").string(Instant.ofEpochSecond(issued.expiresAtSeconds()).toString());
    exchange.answer(200, Exchange.JSON, out.raw("}\n").toBytes());
  }

  private void start(
      Exchange exchange,
      Caller caller,
      Events events,
      HistoryGuard.Start start,
      int progressMillis) {
    StreamThread thread = shared.threadOf(exchange.channel());
    if (!thread.streamer().hasRoomToWatch(events.keys().size())) {
      throw Problem.busy("this gateway watches as many subscriptions as it can");
    }
    exchange.setAfresh(start.afresh());
    if (exchange.isHead()) {
      exchange.answerWithHeadOfStream();
      return;
    }
    var stream = new EventStream(shared, exchange, caller, events, thread);
    var request =
        new Watching(
            events.keys(),
            start.least(),
            start.knownAt(),
            events.isDelta(),
            events.isCompact(),
            progressMillis);
    // Not from inside the decoder, which a stream takes out of the pipeline.
    exchange.onEventLoop(() -> thread.streamer().watch(request, stream, stream::started));
  }

  private void answer(Exchange exchange, String id, SubscriptionKey key, ReadOutcome outcome) {
    if (outcome instanceof ReadOutcome.Found found) {
      results.read(scratch.clear(), id, key, found);
      exchange.answerIfRoom(Exchange.JSON, scratch.size(), scratch::toBytes);
    } else {
      exchange.fail(problemOf(id, outcome));
    }
  }

  static Problem problemOf(String id, ReadOutcome outcome) {
    return switch (outcome) {
      case ReadOutcome.Found _ -> throw new IllegalArgumentException("it was found");
      case ReadOutcome.Gone(long position) ->
          new Problem(410, "id \"" + id + "\" was unsubscribed by position " + position);
      case ReadOutcome.Lost(long position) ->
          lost(id, "at position " + position + " or in a later loss");
      case ReadOutcome.Unavailable(String reason) -> Problem.unavailable(reason);
    };
  }

  private static Problem lost(String id, String how) {
    return new Problem(
        410,
        ("id \"%s\" was lost %s, with any record of whether it had been unsubscribed; if it is"
                + " still wanted, subscribe again with a new key")
            .formatted(id, how));
  }

  private SubscriptionKey open(String id) {
    SubscriptionKey key = shared.node().seal().open(id);
    if (key == null) {
      throw Problem.neverIssued(id);
    }
    return key;
  }

  private static long minPosition(Query query) {
    return query.number("min_position", 0, Limits.POSITION, GatewayNode.NEWEST);
  }

  /** A polyfill of EventSource sends it in the query, and empty before the first event. */
  static long lastEventId(Exchange exchange, Query query) {
    return Math.max(
        eventId("Last-Event-ID", exchange.request.headers().get("last-event-id")),
        eventId("lastEventId", query.text("lastEventId")));
  }

  private static long eventId(String name, @Nullable String text) {
    return text == null || text.isEmpty()
        ? GatewayNode.NEWEST
        : Query.parse(name, text, 0, Limits.POSITION);
  }

  private static int progressMillis(Query query, int otherwise) {
    long asked = query.number("progress_ms", 0, SLOWEST_PROGRESS_MILLIS, otherwise);
    return (int) asked;
  }
}
