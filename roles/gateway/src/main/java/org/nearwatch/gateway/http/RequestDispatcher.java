package org.nearwatch.gateway.http;

import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_ALLOW_CREDENTIALS;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_MAX_AGE;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_REQUEST_HEADERS;
import static io.netty.handler.codec.http.HttpHeaderNames.ALLOW;
import static io.netty.handler.codec.http.HttpHeaderNames.AUTHORIZATION;
import static io.netty.handler.codec.http.HttpHeaderNames.ORIGIN;
import static io.netty.handler.codec.http.HttpHeaderNames.VARY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.access.Caller;
import org.nearwatch.gateway.access.Origins;
import org.nearwatch.gateway.access.Right;
import org.nearwatch.gateway.json.Op;

/** Admits a request by its head alone, and hands it to the code for its endpoint. */
final class RequestDispatcher {
  private final Shared shared;
  private final Origins origins;
  private final WriteCalls writes;
  private final SourceCalls sources;
  private final ReadCalls reads;
  private final OperatorCalls operator;
  private final @Nullable DemoControls demo;
  private final PageFiles page = new PageFiles();

  RequestDispatcher(Shared shared, Origins origins, @Nullable DemoControls demo) {
    this.demo = demo;
    this.shared = shared;
    this.origins = origins;
    writes = new WriteCalls(shared);
    sources = new SourceCalls(shared.node());
    reads = new ReadCalls(shared);
    operator = new OperatorCalls(shared);
  }

  void dispatch(Exchange exchange) {
    RequestHead head = RequestHead.of(exchange.request);
    admitOrigin(exchange, head.host());
    String path;
    QueryStringDecoder target = Query.split(head.target());
    Query query;
    try {
      path = target.path();
      query = Query.of(target);
    } catch (IllegalArgumentException e) {
      throw Problem.invalid("each % in the URL must be followed by two hexadecimal digits");
    }
    Map<String, Consumer<Exchange>> methods = methodsAt(path, target.rawPath(), query);
    String method = exchange.request.method().name();
    Consumer<Exchange> served = methods.get(exchange.isHead() ? "GET" : method);
    if (served != null) {
      served.accept(exchange);
    } else if (methods.isEmpty() && !head.target().equals(RequestHead.WHOLE_SERVER)) {
      throw new Problem(404, "there is nothing at " + Problem.quote(target.rawPath()));
    } else {
      otherMethod(exchange, method, methods.keySet());
    }
  }

  /** What each method does at a path. */
  private Map<String, Consumer<Exchange>> methodsAt(String path, String rawPath, Query query) {
    Map<String, Consumer<Exchange>> methods = new HashMap<>();
    for (Endpoint endpoint : Endpoint.ALL) {
      // Still encoded, since a post's id may have a slash.
      String variable = endpoint.match(rawPath);
      if (variable != null) {
        methods.put(
            endpoint.method,
            exchange -> call(exchange, endpoint, Query.decodeSegment(variable), query));
      }
    }
    if (!methods.isEmpty()) {
      return methods;
    }
    if (demo != null && path.equals("/demo")) {
      return Map.of("GET", exchange -> exchange.onWorker(() -> describe(exchange, demo)));
    }
    if (demo != null && rawPath.startsWith("/demo/")) {
      String button = Query.decodeSegment(rawPath.substring("/demo/".length()));
      return Map.of("POST", exchange -> exchange.onWorker(() -> press(exchange, demo, button)));
    }
    Consumer<Exchange> file = page.find(path);
    return file == null ? Map.of() : Map.of("GET", file);
  }

  private static void press(Exchange exchange, DemoControls demo, String button) {
    demo.press(button);
    describe(exchange, demo);
  }

  private static void describe(Exchange exchange, DemoControls demo) {
    exchange.answer(200, Exchange.JSON, demo.describe().getBytes(UTF_8));
  }

  private void admitOrigin(Exchange exchange, @Nullable String host) {
    String origin = exchange.request.headers().get(ORIGIN);
    if (origins.admit(host, origin)) {
      exchange.headers.set(ACCESS_CONTROL_ALLOW_ORIGIN, origin).set(VARY, "Origin");
      // The gateway reads no cookies, but a proxy in front of it may.
      exchange.headers.set(ACCESS_CONTROL_ALLOW_CREDENTIALS, "true");
      exchange.headers.set(
          ACCESS_CONTROL_EXPOSE_HEADERS,
          String.join(
              ", ",
              "Location, Retry-After, Nearwatch-After, Nearwatch-Time",
              WatchPieces.WHOLE_HEADER,
              Exchange.RUN,
              Exchange.AFRESH));
    }
  }

  private static void otherMethod(Exchange exchange, String method, Set<String> served) {
    var all = new TreeSet<>(served);
    all.add("OPTIONS");
    if (served.contains("GET")) {
      all.add("HEAD");
    }
    String allowed = String.join(", ", all);
    exchange.headers.set(ALLOW, allowed);
    if (!method.equals("OPTIONS")) {
      throw new Problem(405, "the method must be " + allowed + ", got " + Problem.quote(method));
    }
    exchange.headers.set(ACCESS_CONTROL_ALLOW_METHODS, allowed).set(ACCESS_CONTROL_MAX_AGE, "600");
    // The origin is trusted by now, and libraries add headers of their own, for tracing or caching.
    exchange.headers.set(
        ACCESS_CONTROL_ALLOW_HEADERS,
        exchange.request.headers().getAll(ACCESS_CONTROL_REQUEST_HEADERS));
    exchange.answer(204, "text/plain", new byte[0]);
  }

  private void call(Exchange exchange, Endpoint endpoint, String variable, Query query) {
    exchange.routed(endpoint);
    if (endpoint.rights.isEmpty()) {
      operator.probe(exchange, endpoint);
      return;
    }
    exchange.requireAdmitted();
    String readToken = endpoint.rights.contains(Right.READ) ? query.text("token") : null;
    Caller caller =
        readToken != null
            ? shared.tokens().reader(readToken, variable)
            : shared.tokens().bearer(exchange.request.headers().get(AUTHORIZATION));
    exchange.comesFrom(caller);
    exchange.require(endpoint.rights);
    query.requireOnly(endpoint.parameters);
    if (endpoint.refusesBody()) {
      NoBody.require(exchange, endpoint, () -> serve(exchange, endpoint, caller, variable, query));
    } else {
      serve(exchange, endpoint, caller, variable, query);
    }
  }

  private void serve(
      Exchange exchange, Endpoint endpoint, Caller caller, String variable, Query query) {
    switch (endpoint) {
      case POST -> writes.single(exchange, Op.POST);
      case PUT_POST -> writes.put(exchange, Op.PUT, variable);
      case RESUBSCRIBE -> writes.put(exchange, Op.RESUBSCRIBE, variable);
      case WITHDRAW -> writes.withdraw(exchange, variable, query.text("key"));
      case LIVE_POST -> reads.post(exchange, requireNonNullElse(query.text("id"), variable), query);
      case SUBSCRIBE -> writes.single(exchange, Op.SUBSCRIBE);
      case LIST -> reads.list(exchange, query);
      case UNSUBSCRIBE -> writes.unsubscribe(exchange, variable);
      case BATCH -> writes.batch(exchange);
      case RESULT -> reads.result(exchange, variable, query);
      case EVENTS -> reads.events(exchange, caller, variable, query);
      case SHARED_EVENTS -> reads.sharedEvents(exchange, caller, query);
      case SHARED_TOKEN -> reads.sharedToken(exchange, caller);
      case EXPLAIN -> reads.explain(exchange, variable, query);
      case WATCH -> reads.watch(exchange, caller, query);
      case READ_TOKEN -> reads.readToken(exchange, caller, variable, query);
      case SOURCE -> sources.look(exchange, variable, query.text("run"));
      case CLAIM -> sources.claim(exchange, variable);
      case CHANGES -> ChangeCall.start(shared, exchange, caller, query);
      case ALERTS -> AlertCall.start(shared, exchange, caller, query);
      case FEED -> operator.feed(exchange, query);
      case CLUSTER -> operator.cluster(exchange);
      case PLAN -> operator.plan(exchange);
      case FINALIZE -> operator.finalizeUpgrade(exchange);
      case DISMISS_LOSS -> operator.dismissLoss(exchange);
      case PAUSE, RESUME -> operator.pause(exchange, endpoint == Endpoint.PAUSE);
      case DRAIN, UNDRAIN -> operator.drain(exchange, variable, endpoint == Endpoint.DRAIN);
      case RELEASE -> operator.release(exchange, variable);
      case FORGET -> operator.forget(exchange, variable);
      case GIVE_UP -> operator.giveUp(exchange, variable);
      case METRICS -> operator.metrics(exchange);
      case HEALTH, READY -> throw new IllegalStateException(endpoint + " is open to all");
    }
  }
}
