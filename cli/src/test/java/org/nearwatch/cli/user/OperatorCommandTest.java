package org.nearwatch.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.nearwatch.testkit.StandInGateway;
import picocli.CommandLine;

class OperatorCommandTest {
  private static final String UNMARKED = "'draining': false";
  private static final String BUSY = "'draining': true, 'drain_obstacles': ['it leads']";
  private static final String DRAINED = "'draining': true, 'drain_obstacles': []";

  /** The node's states, one for each look; the last one stays. */
  private final Queue<String> states = new ConcurrentLinkedQueue<>();

  private final List<String> orders = new CopyOnWriteArrayList<>();

  @AutoClose private final StandInGateway gateway = new StandInGateway(this::answer);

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
    return CommandLine.populateCommand(
            new OperatorCommand.Drain(), "log-1", "--url", gateway.url(), "--timeout", timeout)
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
