package org.nearwatch.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntSupplier;
import org.nearwatch.client.Json;
import org.nearwatch.client.Nearwatch;

/**
 * A gateway with one source, which loads claim by their real code. It tells the age of the last
 * claimant and refuses nobody, so it is the load that must yield.
 */
final class StandInSource implements AutoCloseable {
  final AtomicReference<IntSupplier> duringNextCall = new AtomicReference<>(() -> 0);

  /** Otherwise it answers as a cluster whose upgrade is not finalized. */
  volatile boolean canFence = true;

  private final HttpServer server;
  private final AtomicReference<Instant> lastLoad =
      new AtomicReference<>(Instant.now().minus(Duration.ofDays(1)));
  private volatile long claimantBeganMillis;

  StandInSource() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/sources/", this::answer);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  /** For a load that began an hour after the one before. */
  void claim(String source) throws IOException, InterruptedException {
    Instant began = lastLoad.updateAndGet(last -> last.plus(Duration.ofHours(1)));
    try (var client = Nearwatch.at("http://localhost:" + server.getAddress().getPort()).connect()) {
      new Destination.Cluster(client, began).claim(source);
    }
  }

  private void answer(HttpExchange exchange) throws IOException {
    var _ = duringNextCall.getAndSet(() -> 0).getAsInt();
    try (exchange) {
      long now = System.currentTimeMillis();
      if (exchange.getRequestMethod().equals("POST")) {
        claimantBeganMillis =
            now - Json.MAPPER.readTree(exchange.getRequestBody()).path("age_ms").asLong();
      }
      String answer = "{\"position\":1,\"epoch\":1,\"age_ms\":" + (now - claimantBeganMillis) + "}";
      if (!canFence) {
        answer =
            "{\"status\":409,\"title\":\"Conflict\",\"detail\":\"run"
                + " finalize\",\"unfinalized\":true}";
      }
      exchange.sendResponseHeaders(canFence ? 200 : 409, 0);
      exchange.getResponseBody().write(answer.getBytes(UTF_8));
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
