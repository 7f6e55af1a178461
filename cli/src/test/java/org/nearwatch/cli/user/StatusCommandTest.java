package org.nearwatch.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.nearwatch.testkit.StandInGateway;
import picocli.CommandLine;

class StatusCommandTest {
  private record Answer(int status, String body) {}

  private static final Answer HEALTHY =
      new Answer(
          200,
          "{'healthy': true, 'problems': [], 'warnings': ['one router'],"
              + " 'nodes': [{'name': 'log-1', 'role': 'log', 'version': '1.2.3'}]}");

  /** One for each look; the last one stays. */
  private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();

  private final StringWriter printed = new StringWriter();

  @AutoClose private final StandInGateway gateway = new StandInGateway(this::answer);

  private final String url = gateway.url();
  private int patienceSeconds;

  @Test
  void aWaitOutlastsAClusterThatIsStillStarting() throws Exception {
    Answer busy = new Answer(503, "{'status': 503, 'detail': 'starting'}");
    Answer planless = new Answer(200, "{'healthy': false, 'problems': ['there is no plan yet']}");
    answers.addAll(List.of(busy, busy, busy, planless, HEALTHY));

    assertThat(statusWait(600)).isZero();
    assertThat(printed.toString())
        .startsWith("healthy")
        .contains("warning: one router")
        .containsPattern("log-1 +log +1.2.3 ");
  }

  @Test
  void aRefusedConnectionIsWaitedOutUntilTheTimeOut() {
    gateway.close();
    assertThatThrownBy(() -> statusWait(1))
        .hasMessageStartingWith("gave up after 1 s: cannot connect");
  }

  @Test
  @Timeout(60)
  void noCallIsRetriedForLongerThanTheTimeOut() {
    gateway.close();
    patienceSeconds = 3600;

    assertThatThrownBy(() -> statusWait(1)).hasMessageStartingWith("gave up after 1 s");
  }

  @Test
  void aWrongTokenIsNotWaitedOut() {
    answers.addAll(List.of(new Answer(401, "{'status': 401, 'detail': 'no such token'}"), HEALTHY));
    assertThatThrownBy(() -> statusWait(600)).hasMessageContaining("no such token");
  }

  private int statusWait(int seconds) throws Exception {
    StatusCommand status = new StatusCommand();
    new CommandLine(status)
        .setOut(new PrintWriter(printed))
        .parseArgs("--wait", "--url", url, "--patience=" + patienceSeconds, "--timeout=" + seconds);
    return status.call();
  }

  private void answer(HttpExchange exchange) throws IOException {
    Answer answer = answers.size() > 1 ? answers.remove() : answers.element();
    try (exchange) {
      exchange.sendResponseHeaders(answer.status(), 0);
      exchange.getResponseBody().write(answer.body().replace('\'', '"').getBytes(UTF_8));
    }
  }
}
