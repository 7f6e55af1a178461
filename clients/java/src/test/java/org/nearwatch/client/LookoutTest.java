package org.nearwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One server stands in for two gateways. No time-out of the client's is within a test's. */
@Timeout(60)
class LookoutTest {
  private static final Duration NEVER = Duration.ofHours(1);

  private final List<String> asked = new CopyOnWriteArrayList<>();
  private final Semaphore probes = new Semaphore(0);
  private final CompletableFuture<HttpExchange> held = new CompletableFuture<>();
  private volatile boolean freezes = true;
  private volatile int readiness = 200;
  private volatile int readinessOfA = 200;
  private HttpServer server;
  private Gateways gateways;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    var http = HttpClient.newHttpClient();
    gateways = new Gateways(http, List.of(url + "/a", url + "/b"), null, NEVER, NEVER);
    gateways = gateways.current() == 0 ? gateways : gateways.fromNext();
  }

  @AfterEach
  void stop() {
    server.stop(0);
    gateways.release();
  }

  /** Keeps probes out of a script for the gateways /a and /b. */
  static void neverReady(HttpServer server) {
    for (String path : List.of("/a/readyz", "/b/readyz")) {
      server.createContext(
          path,
          exchange -> {
            exchange.sendResponseHeaders(503, -1);
            exchange.close();
          });
    }
  }

  private void answer(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    asked.add(path);
    if (path.endsWith("/readyz")) {
      if (!freezes || path.startsWith("/b")) {
        exchange.sendResponseHeaders(path.startsWith("/a") ? readinessOfA : readiness, -1);
        exchange.close();
        probes.release();
      }
    } else if (path.startsWith("/b")) {
      say(exchange, "data: from b\n\n").close();
    } else if (path.endsWith("/stream")) {
      say(exchange, ": begun\n\n");
    } else {
      held.complete(exchange);
    }
  }

  private static HttpExchange say(HttpExchange exchange, String text) throws IOException {
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().write(text.getBytes(UTF_8));
    exchange.getResponseBody().flush();
    return exchange;
  }

  private CompletableFuture<String> call() {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return gateways.answerTo("GET", "/call").body();
          } catch (InterruptedException e) {
            throw new IllegalStateException(e);
          }
        });
  }

  @Test
  void aCallLeavesAGatewayThatAnswersNoProbeWhileAnotherDoes() {
    assertThat(call().join()).contains("from b");
  }

  @Test
  void soDoesAStream() {
    var heard = new CompletableFuture<String>();
    var source =
        new EventReader.Source() {
          @Override
          public EventReader.Request request() {
            return new EventReader.Request("GET", "/stream", new byte[0]);
          }

          @Override
          public void take(String event, String id, String json) {
            heard.complete(json);
          }

          @Override
          public boolean wantsMore() {
            return !heard.isDone();
          }

          @Override
          public void onInterruption(NearwatchException cause) {}
        };

    new EventReader(gateways, NEVER, new Pulse(NEVER), source).start("reader");

    assertThat(heard.join()).contains("from b");
    assertThat(asked).startsWith("/a/stream");
  }

  @Test
  void aCallStaysWithAGatewayThatIsOnlySlow() throws Exception {
    freezes = false;
    assertThatItStays();
  }

  @Test
  void butTheNextGoesElsewhereOnceItHasSaidSo() throws Exception {
    freezes = false;
    readinessOfA = 503;
    CompletableFuture<String> first = call();
    while (asked.stream().filter("/b/readyz"::equals).count() < 3) {
      probes.acquire();
    }

    say(held.join(), "from a").close();

    assertThat(first.join()).isEqualTo("from a");
    assertThat(call().join()).contains("from b");
  }

  @Test
  void aCallStaysIfNoOtherIsReady() throws Exception {
    readiness = 503;
    assertThatItStays();
  }

  private void assertThatItStays() throws Exception {
    CompletableFuture<String> answer = call();
    probes.acquire(3);

    say(held.join(), "from a").close();

    assertThat(answer.join()).isEqualTo("from a");
    assertThat(asked).doesNotContain("/b/call");
  }
}
