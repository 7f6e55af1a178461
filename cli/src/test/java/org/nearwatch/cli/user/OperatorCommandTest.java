package org.nearwatch.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class OperatorCommandTest {
  private static final String UNMARKED = "'draining': false";
  private static final String BUSY = "'draining': true, 'drain_obstacles': ['it leads']";
  private static final String DRAINED = "'draining': true, 'drain_obstacles': []";

  /** The node's states, one for each look; the last one stays. */
  private final Queue<String> states = new ConcurrentLinkedQueue<>();

  private final List<String> orders = new CopyOnWriteArrayList<>();
  private HttpServer gateway;

  @BeforeEach
  void start() throws IOException {
    gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    gateway.createContext("/", this::answer);
    gateway.start();
  }

  @AfterEach
  void stop() {
    gateway.stop(0);
  }

  @Test
  void aDrainOutlastsAnOldViewAndAPassingCalm() throws Exception {
    states.addAll(List.of(UNMARKED, DRAINED, BUSY, DRAINED));
    assertThat(drain("600")).isZero();
    assertThat(states).containsExactly(DRAINED);
    assertThat(orders).containsExactly("POST /v1/nodes/log-1/drain");
  }

  @Test
  void aDrainThatCannotFinishSaysWhy() {
    states.add(BUSY);
    assertThatThrownBy(() -> drain("0")).hasMessage("gave up after 0 s: it leads");
  }

  private int drain(String timeout) throws Exception {
    String url = "http://localhost:" + gateway.getAddress().getPort();
    return CommandLine.populateCommand(
            new OperatorCommand.Drain(), "log-1", "--url", url, "--timeout", timeout)
        .call();
  }

  private void answer(HttpExchange exchange) throws IOException {
    String body = "{}";
    if (exchange.getRequestMethod().equals("GET")) {
      String state = states.size() > 1 ? states.remove() : states.element();
      body = ("{'nodes': [{'name': 'log-1', " + state + "}]}").replace('\'', '"');
    } else {
      orders.add(exchange.getRequestMethod() + " " + exchange.getRequestURI());
    }
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
