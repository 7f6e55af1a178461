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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The widest watch, through a proxy that takes 1 MiB and goes round its gateways. The second is
 * full.
 */
@Timeout(60)
class UploadTest {
  private final Map<String, Map<Integer, String>> gathered = new HashMap<>();
  private final CompletableFuture<String> whole = new CompletableFuture<>();
  private int requests;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void oneGatewayGetsAllOfIt(int gateways) throws Exception {
    List<String> ids = IntStream.range(0, 100_000).mapToObj("%044d"::formatted).toList();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> answer(exchange, requests++ % gateways));
    server.start();
    try (Nearwatch client =
            Nearwatch.at("http://127.0.0.1:" + server.getAddress().getPort()).connect();
        Watch watch = client.watch(ids, result -> {})) {
      watch.done().whenComplete((none, failure) -> whole.complete("failed: " + failure));
      assertThat(whole.get().contains(String.join("\",\"", ids))).isTrue();
    } finally {
      server.stop(0);
    }
  }

  /** The server is as late as a slow link would make it, which is all that a client can see. */
  @ParameterizedTest
  @ValueSource(ints = {16_000, 30_000})
  void anUploadMayTakeLongerThanAnAnswer(int count) throws Exception {
    List<String> ids = IntStream.range(0, count).mapToObj("%044d"::formatted).toList();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(task -> new Thread(task).start());
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            int bytes = exchange.getRequestBody().readAllBytes().length;
            LockSupport.parkNanos(bytes * 500L);
            boolean isFirst = exchange.getRequestURI().toString().contains("piece=0");
            exchange.sendResponseHeaders(isFirst ? 202 : 200, 0);
            String begun = "event: progress\ndata: {\"position\":1}\n\n";
            exchange.getResponseBody().write((isFirst ? "{\"lacks\":[1]}" : begun).getBytes(UTF_8));
          }
        });
    server.start();
    var urls = List.of("http://127.0.0.1:" + server.getAddress().getPort());
    var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    var gateways = new Gateways(http, urls, null, Duration.ZERO, Duration.ofMillis(100));
    var progress = new CompletableFuture<Long>();
    var listener =
        new WatchListener() {
          @Override
          public void onResult(Result result) {}

          @Override
          public void onProgress(long position) {
            progress.complete(position);
          }
        };
    var watch = new Watch(gateways, Duration.ofSeconds(8), ids, Known.NOTHING, listener);
    try (watch) {
      assertThat(progress.get()).isOne();
    } finally {
      server.stop(0);
    }
  }

  @Test
  void silenceProlongsTheWaitOnlyForALongRequestAndUntilAStreamBeginsQuickly() {
    var usual = Duration.ofSeconds(10);
    var wide = new EventReader.Request("POST", "", new byte[800_000]);
    var upload = new Upload();
    upload.begin(wide);
    upload.took(usual);
    upload.begin(wide);
    upload.took(Duration.ofMillis(1));
    assertThat(upload.waitFor(wide, usual)).hasSeconds(20);
    assertThat(upload.waitFor(new EventReader.Request("GET", "", new byte[0]), usual))
        .isEqualTo(usual);
    upload.streamBegan();
    assertThat(upload.waitFor(wide, usual)).isEqualTo(usual);
  }

  @Test
  void aGatewayThatIsHeardTwiceWithNoGainTakesThePlaceOfTheOneThatWasAhead() {
    var upload = new Upload();
    upload.begin(new EventReader.Request("POST", "", new byte[2_500_000]));
    upload.heard(Json.orMissing("{\"lacks\":[1,2],\"gateway\":\"a\"}"));
    for (String gateway : List.of("b", "c", "b")) {
      assertThat(upload.next().path()).contains("piece=1");
      upload.heard(Json.orMissing("{\"lacks\":[0,2],\"gateway\":\"" + gateway + "\"}"));
    }
    assertThat(upload.next().path()).contains("piece=0");
  }

  @Test
  void aRefusalOfTheWholeWatchEndsTheTry() throws Exception {
    List<String> ids = IntStream.range(0, 30_000).mapToObj("%044d"::formatted).toList();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            boolean isWhole = ++requests == 2;
            if (isWhole) {
              exchange.getResponseHeaders().set("Nearwatch-Whole", "true");
            }
            exchange.sendResponseHeaders(isWhole ? 429 : 202, 0);
            exchange.getResponseBody().write("{\"lacks\":[1]}".getBytes(UTF_8));
          }
        });
    server.start();
    var told = new CompletableFuture<NearwatchException>();
    var listener =
        new WatchListener() {
          @Override
          public void onResult(Result result) {}

          @Override
          public void onInterruption(NearwatchException cause) {
            told.complete(cause);
          }
        };
    try (Nearwatch client =
        Nearwatch.at("http://127.0.0.1:" + server.getAddress().getPort()).connect()) {
      Watch watch = client.watch(ids, listener);
      try (watch) {
        assertThat(told.get().status()).isEqualTo(429);
      }
    } finally {
      server.stop(0);
    }
  }

  private void answer(HttpExchange exchange, int gateway) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      if (body.length > 1 << 20) {
        exchange.sendResponseHeaders(413, 0);
        return;
      }
      if (gateway == 1) {
        exchange.sendResponseHeaders(429, 0);
        return;
      }
      String[] query = exchange.getRequestURI().getQuery().split("[&=]", -1);
      Map<Integer, String> pieces =
          gathered.computeIfAbsent(gateway + query[1], name -> new TreeMap<>());
      pieces.put(Integer.parseInt(query[3]), new String(body, UTF_8));
      List<Integer> lacks =
          IntStream.range(0, Integer.parseInt(query[5]))
              .filter(piece -> !pieces.containsKey(piece))
              .boxed()
              .toList();
      if (lacks.isEmpty()) {
        whole.complete(String.join("", pieces.values()));
      }
      exchange.sendResponseHeaders(lacks.isEmpty() ? 200 : 202, 0);
      exchange.getResponseBody().write(("{\"lacks\":" + lacks + "}\n").getBytes(UTF_8));
    }
  }
}
