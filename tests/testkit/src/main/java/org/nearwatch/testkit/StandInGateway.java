package org.nearwatch.testkit;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/** A server on a free loopback port, whose answers a test gives. */
public final class StandInGateway implements AutoCloseable {
  private final HttpServer server;

  public StandInGateway(HttpHandler answers) {
    try {
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    server.createContext("/", answers);
    server.createContext(
        "/v1/batch",
        exchange -> {
          // A client asks for the feed's position with an empty batch.
          if ("0".equals(exchange.getRequestHeaders().getFirst("Content-Length"))) {
            exchange.sendResponseHeaders(200, -1);
          } else {
            answers.handle(exchange);
          }
        });
    server.start();
  }

  public String url() {
    return "http://localhost:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
