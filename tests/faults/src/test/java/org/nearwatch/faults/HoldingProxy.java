package org.nearwatch.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.function.Predicate;

/** A proxy before one gateway. It can keep requests back, to deliver them later as they came. */
final class HoldingProxy implements AutoCloseable {
  private final URI gateway;
  private final HttpServer server;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Queue<HttpRequest> held = new ConcurrentLinkedQueue<>();
  private volatile Predicate<String> holds = _ -> false;
  private volatile int status;

  HoldingProxy(URI gateway) throws IOException {
    this.gateway = gateway;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::take);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /**
   * Keeps requests back from now on.
   *
   * @param requests chooses them by their path and body
   * @param answer the status that their sender gets, or 0 for no answer
   */
  void hold(Predicate<String> requests, int answer) {
    status = answer;
    holds = requests;
  }

  boolean holdsAny() {
    return !held.isEmpty();
  }

  /** Delivers each held request until the cluster has decided it, and holds no more. */
  void release() throws Exception {
    holds = _ -> false;
    while (holdsAny()) {
      HttpRequest request = held.remove();
      Programs.await(
          "an answer to " + request,
          () -> !send(request).body().matches("(?s).*\"status\":(429|503).*"));
    }
  }

  private HttpResponse<String> send(HttpRequest request) throws IOException, InterruptedException {
    return http.send(request, BodyHandlers.ofString());
  }

  private void take(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(gateway.resolve(exchange.getRequestURI()))
            .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofString(body));
    for (String name : List.of("Nearwatch-Seen", "Nearwatch-Fence")) {
      exchange
          .getRequestHeaders()
          .getOrDefault(name, List.of())
          .forEach(value -> request.header(name, value));
    }
    if (holds.test(exchange.getRequestURI() + " " + body)) {
      held.add(request.build());
      if (status > 0) {
        exchange.sendResponseHeaders(status, -1);
      }
      return;
    }
    try (exchange) {
      HttpResponse<String> answer = send(request.build());
      exchange.sendResponseHeaders(answer.statusCode(), 0);
      exchange.getResponseBody().write(answer.body().getBytes(UTF_8));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    server.stop(0);
    http.shutdownNow();
  }
}
