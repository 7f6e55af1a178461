package org.nearwatch.cli.forward;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When alerts count as taken. The webhook is a bare socket, so that it can answer out of form. */
@Timeout(120)
class RecipientsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          204 No Content;Content-Length: 2;;{}          | true
          204 No Content;Transfer-Encoding: chunked;;0;; | true
          200 OK;Transfer-Encoding: chunked;;2;ok;      | true
          202 Accepted;Content-Length: 9;;ok            | false
          """)
  void a2xxCountsWhateverBecomesOfItsBody(String answer, boolean closes) throws Exception {
    assertThat(firstNote(answer, closes)).isEmpty();
  }

  @Test
  void aRetryWaitsAsLongAsTheWebhookAsks() throws Exception {
    assertThat(firstNote("429 Slow Down;Retry-After: 20;Content-Length: 0;;", true))
        .contains("answered 429; trying again in 20.0 s");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "7 | 7",
        "Thu, 01 Jan 1970 00:01:00 GMT | 30",
        "Thu, 01 Jan 1970 00:00:10 GMT | 0",
        "99999999999999999999 | 600",
        "soon | 0"
      })
  void retryAfterIsSecondsOrADate(String header, long seconds) {
    assertThat(RetryAfter.of(header, Instant.ofEpochSecond(30))).hasSeconds(seconds);
  }

  @Test
  void printedAlertsAreOnTheDiskBeforeTheyCountAsTaken() throws IOException {
    var file = new StringWriter();
    List<String> synced = new ArrayList<>();

    new Printer(new PrintWriter(new BufferedWriter(file)), () -> synced.add(file.toString()))
        .deliver(List.of("{}", "[]"));

    assertThat(synced).containsExactly("{}\n[]\n");
  }

  @ParameterizedTest
  @CsvSource({"'', {};", "[];, {};", "[];{, ;{};"})
  void aLineThatWasCutShortSpoilsNoOther(String before, String added) throws IOException {
    Path file = Files.writeString(folder.resolve("alerts"), before.replace(';', '\n'));
    var out = new StringWriter();

    Printer.appendingTo(file, new PrintWriter(out), () -> {}).deliver(List.of("{}"));

    assertThat(out).hasToString(added.replace(';', '\n'));
  }

  /** What the forwarder says of the first answer, or nothing if it takes that for a success. */
  private String firstNote(String answer, boolean closes) throws Exception {
    Path secret = Files.writeString(folder.resolve("secret"), "whsec_" + "A".repeat(32));
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var served = threads.submit(() -> serve(server, answer, closes));
      var webhook =
          new Webhook(
              "http://127.0.0.1:" + server.getLocalPort(),
              new WebhookSigner(secret),
              Duration.ofSeconds(closes ? 60 : 10),
              1,
              note -> {
                throw new UnsupportedOperationException(note);
              });
      try {
        webhook.deliver(List.of("{}"));
        return "";
      } catch (UnsupportedOperationException noted) {
        return String.valueOf(noted.getMessage());
      } finally {
        served.get().close();
      }
    }
  }

  private static Socket serve(ServerSocket server, String answer, boolean closes)
      throws IOException {
    Socket socket = server.accept();
    var request = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
    String end = "{\"events\":[{}]}";
    var seen = new StringBuilder();
    while (!seen.toString().endsWith(end)) {
      seen.append(Character.toChars(request.read()));
    }
    socket.getOutputStream().write(("HTTP/1.1 " + answer.replace(";", "\r\n")).getBytes(US_ASCII));
    if (closes) {
      socket.shutdownOutput();
    }
    return socket;
  }
}
