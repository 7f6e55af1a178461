package org.nearwatch.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.nearwatch.testkit.StandInGateway;
import picocli.CommandLine;

/** What the commands that take several ids say of each. */
class ReceiptsTest {
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  @AutoClose private final StandInGateway gateway = new StandInGateway(ReceiptsTest::answer);

  @Test
  void withdrawalsAfterABadIdAreReportedToo() {
    assertThat(run(new WithdrawCommand(), "a", "bad", "b")).isOne();
    assertThat(out.toString().lines())
        .containsExactly("a was withdrawn, at position 7", "b was withdrawn, at position 7");
    assertThat(err.toString().lines()).containsExactly("nearwatch: bad: that is no id");
  }

  @Test
  void unsubscribesAfterABadIdAreReportedToo() {
    assertThat(run(new UnsubscribeCommand(), "bad", "b")).isOne();
    assertThat(out.toString().lines()).containsExactly("unsubscribed, at position 7");
    assertThat(err.toString().lines()).containsExactly("nearwatch: bad: that is no id");
  }

  @Test
  void anIdCannotCommandTheTerminalOrForgeALine() {
    assertThat(run(new WithdrawCommand(), "a\033[2J\nb")).isZero();
    assertThat(run(new WithdrawCommand(), "bad\033[2J")).isOne();
    assertThat(out.toString().lines()).containsExactly("a [2J b was withdrawn, at position 7");
    assertThat(err.toString().lines()).containsExactly("nearwatch: bad [2J: that is no id");
  }

  private int run(Object command, String... ids) {
    return new CommandLine(command)
        .setOut(new PrintWriter(out))
        .setErr(new PrintWriter(err))
        .execute(
            Stream.concat(Stream.of("--url", gateway.url()), Stream.of(ids))
                .toArray(String[]::new));
  }

  private static void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      String body =
          new String(exchange.getRequestBody().readAllBytes(), UTF_8)
              .lines()
              .map(
                  line ->
                      line.contains("\"id\":\"bad")
                          ? "{'error':{'status':400,'detail':'that is no id'}}\n"
                          : line.replace("{", "{'position':7,'removed':true,") + "\n")
              .collect(joining());
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
    }
  }
}
