package org.nearwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** HTTP to a list of gateways. It stays with one until that one fails or is slow. */
final class Gateways {
  /** One try of a call that is safe to repeat. */
  interface Try<T> {
    T at(int gateway) throws InterruptedException;
  }

  /** A gateway answers within 5 s, if only with a 503. */
  static final Duration ANSWER_WAIT = Duration.ofSeconds(10);

  final Duration answerWait;
  private final HttpClient http;
  private final List<String> urls;
  private final @Nullable String token;
  final Duration patience;
  private final AtomicInteger current;
  final Lookout lookout;

  /** The URLs that have shown a bad certificate since any gateway last answered. */
  private final Set<String> untrusted = ConcurrentHashMap.newKeySet();

  Gateways(
      HttpClient http,
      List<String> urls,
      @Nullable String token,
      Duration patience,
      Duration answerWait) {
    this(http, urls, token, patience, answerWait, new Lookout(http, urls, answerWait));
  }

  private Gateways(
      HttpClient http,
      List<String> urls,
      @Nullable String token,
      Duration patience,
      Duration answerWait,
      Lookout lookout) {
    this.lookout = lookout;
    this.answerWait = answerWait;
    this.http = http;
    this.urls = urls;
    this.token = token;
    this.patience = patience;
    current = new AtomicInteger(ThreadLocalRandom.current().nextInt(urls.size()));
  }

  /** The same gateways, for a caller that moves among them by itself. */
  Gateways fromNext() {
    var other = new Gateways(http, urls, token, patience, answerWait, lookout);
    other.current.set((current() + 1) % urls.size());
    return other;
  }

  boolean isOutOfPatience(long sinceNanos) {
    return Patience.isOver(patience, sinceNanos);
  }

  /**
   * A call without a body that is safe to repeat.
   *
   * @param isOwn tells a gateway's answer from what a proxy may send in its place
   */
  String call(String method, String path, Predicate<JsonNode> isOwn) throws InterruptedException {
    return retried(
        gateway -> {
          String body = bodyOf(ask(gateway, method, path, ""));
          if (!isOwn.test(Json.orMissing(body))) {
            throw NearwatchException.foreignAnswer();
          }
          return body;
        });
  }

  /** The same for any 2xx answer, with its headers. */
  HttpResponse<String> answerTo(String method, String path) throws InterruptedException {
    return retried(
        gateway -> {
          HttpResponse<String> answer = ask(gateway, method, path, "");
          bodyOf(answer);
          return answer;
        });
  }

  /** Tries one gateway after another, while the failures are passing and the patience lasts. */
  <T> T retried(Try<T> call) throws InterruptedException {
    var waits = new Patience(patience);
    while (true) {
      int gateway = current();
      try {
        return call.at(gateway);
      } catch (NearwatchException failure) {
        if (failure.isPassing()) {
          leave(gateway);
        }
        waits.waitOut(failure);
      }
    }
  }

  HttpResponse<String> ask(int gateway, String method, String path, String body)
      throws InterruptedException {
    return ask(gateway, method, path, body.getBytes(UTF_8));
  }

  HttpResponse<String> ask(int gateway, String method, String path, byte[] body, String... headers)
      throws InterruptedException {
    return send(
        gateway, answerWait, method, path, body, HttpResponse.BodyHandlers.ofString(), headers);
  }

  /** Throws unless the answer is a 2xx. */
  static String bodyOf(HttpResponse<String> answer) {
    if (answer.statusCode() / 100 != 2) {
      throw NearwatchException.of(answer.statusCode(), Json.orMissing(answer.body()));
    }
    return answer.body();
  }

  /**
   * Ends the connections and their thread, which would otherwise delay the JVM's exit by 300 ms.
   * Before Java 21, only the collector can.
   */
  void release() {
    lookout.close();
    if (http instanceof AutoCloseable closeable) {
      try {
        closeable.close();
      } catch (Exception e) {
        throw new IllegalStateException("HttpClient.close declares no exception", e);
      }
    }
  }

  /** Where the next try goes. One that is under way stays, so a move leaves no write in doubt. */
  int current() {
    return current.updateAndGet(lookout.waits::fitFrom);
  }

  /** Turns to the next gateway, unless another caller already has. */
  void leave(int gateway) {
    lookout.waits.failed(gateway);
    current.compareAndSet(gateway, (gateway + 1) % urls.size());
  }

  <T> HttpResponse<T> send(
      int gateway,
      Duration wait,
      String method,
      String path,
      byte[] body,
      HttpResponse.BodyHandler<T> handler,
      String... headers)
      throws InterruptedException {
    String url = urls.get(gateway);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + path))
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    CompletableFuture<HttpResponse<T>> answer = http.sendAsync(request.build(), handler);
    try {
      HttpResponse<T> response = await(gateway, answer, wait);
      untrusted.clear();
      return response;
    } catch (ExecutionException e) {
      throw unreachable(url, e);
    } finally {
      answer.cancel(true);
    }
  }

  private <T> T await(int gateway, CompletableFuture<T> answer, Duration wait)
      throws InterruptedException, ExecutionException {
    long endNanos = System.nanoTime() + wait.toNanos();
    while (true) {
      try {
        long leftNanos = endNanos - System.nanoTime();
        return answer.get(Math.min(leftNanos, Lookout.QUIET_NANOS), TimeUnit.NANOSECONDS);
      } catch (TimeoutException e) {
        if (endNanos - System.nanoTime() <= 0) {
          throw new NearwatchException(0, urls.get(gateway) + " did not answer in time");
        }
        lookout.check(gateway);
      }
    }
  }

  private NearwatchException unreachable(String url, ExecutionException failure) {
    String why = "";
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateException) {
        String reason =
            cause.getCause() == null ? cause.getMessage() : cause.getCause().getMessage();
        return distrust(url, "the certificate of " + url + " is not trusted: " + reason);
      }
      if (cause instanceof ConnectException) {
        return NearwatchException.unsent(0, "cannot connect to " + url + "; is the cluster up?");
      }
      why = cause instanceof IOException ? ": " + cause.getMessage() : why;
    }
    String hint = url.startsWith("http:") ? " (a cluster with keys speaks only https)" : "";
    return new NearwatchException(0, "lost the connection to " + url + why + hint);
  }

  /** A bad certificate is one gateway's fault, until all have shown one. */
  private NearwatchException distrust(String url, String message) {
    untrusted.add(url);
    if (!untrusted.containsAll(urls)) {
      return NearwatchException.unsent(495, message);
    }
    untrusted.clear();
    return new NearwatchException(495, message);
  }
}
