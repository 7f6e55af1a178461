package org.nearwatch.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Readiness;
import org.nearwatch.core.io.Loop;

/** Serves {@code /healthz} and {@code /readyz} for a node that is no gateway, in plain HTTP. */
final class ProbePort {
  private ProbePort() {}

  static void open(NodeSpec self, Loop loop, Readiness readiness) throws IOException {
    // Anyone may call, and must not be able to use up the node's files.
    System.setProperty("jdk.httpserver.maxConnections", "64");
    System.setProperty("sun.net.httpserver.maxReqTime", "5");
    String host = self.address().host();
    HttpServer server;
    try {
      server = HttpServer.create(new InetSocketAddress(host, self.httpPort()), 0);
    } catch (IOException e) {
      throw new IOException(
          "cannot serve probes on %s:%d: %s".formatted(host, self.httpPort(), e.getMessage()), e);
    }
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/healthz", exchange -> answer(exchange, Optional.empty()));
    server.createContext(
        "/readyz",
        exchange ->
            answer(
                exchange,
                CompletableFuture.supplyAsync(readiness::obstacle, loop)
                    .completeOnTimeout(Optional.of("it is too busy to answer"), 2, SECONDS)
                    .join()));
    server.start();
  }

  private static void answer(HttpExchange exchange, Optional<String> obstacle) throws IOException {
    try (exchange) {
      byte[] body = (obstacle.orElse("ok") + "\n").getBytes(UTF_8);
      boolean head = exchange.getRequestMethod().equals("HEAD");
      exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
      exchange.sendResponseHeaders(obstacle.isEmpty() ? 200 : 503, head ? -1 : body.length);
      if (!head) {
        exchange.getResponseBody().write(body);
      }
    }
  }
}
