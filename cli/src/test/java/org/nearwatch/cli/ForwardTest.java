package org.nearwatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.client.Json;
import org.nearwatch.client.Nearwatch;

/** The command between a scripted gateway, which ends each run with a 403, and a webhook. */
@Timeout(120)
class ForwardTest {
  private static final String KEY = "dGhpcyBpcyBvbmx5IGEgdGVzdCdzIHNlY3JldCBrZXk=";
  private static final String HOOK = "--webhook URL/hook?key=hush --secret-file DIR/secret";
  private static final String GONE = "{\"status\":410,\"detail\":\"trimmed\",\"oldest\":50}";

  /** A status for a request that is never answered. */
  private static final int HANG = 0;

  private record Request(Headers headers, String body, String state, int status) {}

  @TempDir Path folder;
  private HttpServer server;
  private final Queue<String> streams = new ConcurrentLinkedQueue<>();
  private final List<String> asked = new CopyOnWriteArrayList<>();
  private final List<Request> requests = new CopyOnWriteArrayList<>();
  private volatile ToIntFunction<String> reply = _ -> 204;
  private final StringWriter out = new StringWriter();
  private final PrintWriter printer = new PrintWriter(out);
  private final StringWriter err = new StringWriter();

  @BeforeEach
  void start() throws IOException {
    Files.writeString(folder.resolve("secret"), "\ufeff whsec_" + KEY + "\r\n\r\n");
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::serveStream);
    server.createContext("/hook", this::serveHook);
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
    assertThat(out + " " + err).doesNotContain(KEY.substring(0, 20), "hush");
  }

  @Test
  void itRepeatsOneSignedMessageUntilA2xxAndOnlyThenMovesItsPlace() throws Exception {
    String other = Base64.getEncoder().encodeToString(new byte[24]);
    Files.writeString(folder.resolve("secret"), "whsec_" + KEY + "\nwhsec_" + other);
    reply = _ -> List.of(307, 400, HANG, 413, 200).get(Math.min(requests.size(), 4));
    streams.add(progress(7) + alerts(event(8, 1)) + progress(9));
    forward(HOOK + " --state DIR/state --timeout 3");

    assertThat(requests).hasSizeGreaterThanOrEqualTo(5);
    for (Request each : requests) {
      assertThat(each.body()).isEqualTo("{\"events\":[" + event(8, 1) + "]}");
      assertThat(each.state()).contains("\"position\":7");
      assertThat(each.headers().get("webhook-id"))
          .isEqualTo(requests.getFirst().headers().get("webhook-id"));
      assertThat(each.headers().getFirst("webhook-signature"))
          .isEqualTo(signature(KEY, each) + " " + signature(other, each));
    }
    assertThat(err.toString()).contains("307, a redirect", "within 3 s", "takes alerts again");
    forward(HOOK + " --state DIR/state --after 2");
    assertThat(asked)
        .containsExactly("part=0/1", "part=0/1&run=r&after=9", "part=0/1&run=r&after=9");
  }

  @Test
  void aWebhookWithALimitOnBodiesGetsEveryAlertAsItWasSpelled() throws Exception {
    reply = body -> body.getBytes(UTF_8).length > 1000 ? 413 : 200;
    streams.add(progress(7) + alerts(event(8, 100)) + alerts(event(9, 1)).repeat(30));
    forward(HOOK + " --state DIR/state");

    List<String> taken =
        requests.stream().filter(each -> each.status() == 200).map(Request::body).toList();
    assertThat(taken).allMatch(body -> body.contains("\"text\":\"vélo\",\"data\":1.10}"));
    assertThat(String.join("", taken).split("\"data\":1e2}", -1)).hasSize(131);
    List<String> ids = new CopyOnWriteArrayList<>();
    for (String body : taken) {
      Json.MAPPER.readTree(body).findValues("id").forEach(id -> ids.add(id.asText()));
    }
    assertThat(ids)
        .startsWith(IntStream.range(0, 100).mapToObj(n -> "s" + n).toArray(String[]::new));
    assertThat(requests.size() - taken.size()).as("refusals").isLessThan(10);
  }

  @Test
  void aGapIsReportedAfterWhatCameBeforeItAndIsSkippedOnlyOnRequest() throws Exception {
    streams.addAll(List.of(progress(7) + alerts(event(8, 1)) + progress(9), GONE));
    forward("--state DIR/state --part 1/2");
    assertThat(out).hasToString(event(8, 1) + "\n");
    assertThat(err.toString()).contains("positions 10 to 50 are lost (trimmed)", "--skip-lost");
    assertThat(state()).contains("\"position\":9");

    err.getBuffer().setLength(0);
    streams.addAll(List.of(GONE, progress(50) + alerts(event(51, 1)) + progress(52)));
    forward("--state DIR/state --part 1/2 --skip-lost");
    assertThat(err.toString()).contains("positions 10 to 50 are lost");
    assertThat(out.toString()).endsWith(event(51, 1) + "\n");
    assertThat(asked).endsWith("part=1/2&after=50", "part=1/2&run=r&after=52");

    forward("--state DIR/state --part 1/3");
    assertThat(err.toString()).contains("is the place of --part 1/2");
  }

  @Test
  void aFirstPlaceThatIsRefusedIsNotSaved() throws Exception {
    streams.addAll(List.of(GONE, progress(9)));
    forward("--state DIR/state --after 700");
    forward("--state DIR/state --after 7");
    forward("--state DIR/state --after 7");

    assertThat(asked).contains("part=0/1&after=7").endsWith("part=0/1&run=r&after=9");
    assertThat(err.toString()).containsOnlyOnce("--after counts only at a first start");
  }

  @ParameterizedTest
  @CsvSource({
    "--part 0/65537, at most 65536",
    "--webhook localhost/hush --state DIR/state --secret-file DIR/secret, a URL such as",
    "--webhook http://shop_web:1 --state DIR/state --secret-file DIR/secret, no underscore"
  })
  void aWrongOptionExitsWith2SoThatNoSupervisorTriesItAgain(String options, String message) {
    assertThat(forward(options)).isEqualTo(2);
    assertThat(err.toString()).contains(message);
  }

  @Test
  void aGatewayWithAnUnderscoreIsRefusedForThat() {
    assertThatThrownBy(() -> Nearwatch.at("http://search_api:1"))
        .hasMessageContaining("underscore");
  }

  @Test
  void anOutputThatFailsEndsItBeforeThePlaceMoves() throws Exception {
    streams.add(progress(7) + alerts(event(8, 1)) + progress(9));
    printer.close();
    forward("--state DIR/state");
    assertThat(err.toString()).contains("the output is closed");
    assertThat(state()).contains("\"position\":7");
  }

  @Test
  void nothingIsSentIfTheFirstPlaceCannotBeSaved() throws Exception {
    Files.createDirectories(folder.resolve("state.tmp/in the way"));
    streams.add(progress(7) + alerts(event(8, 1)));
    forward(HOOK + " --state DIR/state");
    assertThat(err.toString()).contains("the place cannot be saved");
    assertThat(requests).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "--webhook URL/hook --state DIR/state | | needs a --secret-file",
        HOOK + " | | and a --state",
        "--secret-file DIR/secret | | needs a --webhook",
        HOOK + " --state DIR/state --requests 0 | | must be 1 to 32",
        "--part 4/4 | | from 0 to N - 1",
        "--part 1 | | from 0 to N - 1",
        "--after -1 | | must be a position",
        "--state DIR | | must name a file",
        "--state DIR/no/state | | the folder of",
        "--state DIR/secret | | is damaged",
        "--state DIR/given | '' | is damaged",
        "--state DIR/given | {\"format\":\"nearwatch-forward 2\",\"position\":1} | is damaged",
        "--secret whsec_" + KEY + " | | Unknown option",
        "--webhook URL --state DIR/state --secret-file whsec_" + KEY + " | | does not exist",
        "--webhook URL --state DIR/state --secret-file DIR/given | '' | it is empty",
        "--webhook URL --state DIR/state --secret-file DIR/given | " + KEY + " | begins otherwise",
        "--webhook URL --state DIR/state --secret-file DIR/given | whsec_" + KEY + "! | not base64",
        "--webhook URL --state DIR/state --secret-file DIR/given | whsec_YWJj | only 3 bytes",
        "--webhook localhost/hush --state DIR/state --secret-file DIR/secret | | a URL such as",
        "--webhook URL/hush^ --state DIR/state --secret-file DIR/secret | | Illegal character",
        "--webhook http://a:hush@HOST --state DIR/state --secret-file DIR/secret | | no user",
      })
  void aMistakeIsNamedBeforeAnythingIsRead(String options, String given, String message)
      throws IOException {
    Files.writeString(folder.resolve("given"), String.valueOf(given));
    forward(options);
    assertThat(err.toString()).startsWith("nearwatch: ").contains(message);
    assertThat(asked).isEmpty();
    assertThat(folder.resolve("given")).hasContent(String.valueOf(given));
  }

  private int forward(String options) {
    String host = "127.0.0.1:" + server.getAddress().getPort();
    String[] args =
        Stream.of(("forward --url URL " + options).split(" "))
            .map(word -> word.replace("URL", "http://HOST").replace("HOST", host))
            .map(word -> word.replace("DIR", folder.toString()))
            .toArray(String[]::new);
    var command = Main.commandLine(args, List.of());
    int status = command.setOut(printer).setErr(new PrintWriter(err)).execute(args);
    assertThat(status).isNotZero();
    return status;
  }

  private String state() throws IOException {
    return Files.readString(folder.resolve("state"));
  }

  private static String event(long position, int alerts) {
    return "{\"post\":{\"position\":%d,\"text\":\"vélo\",\"data\":1.10},\"alerts\":[%s]}"
        .formatted(
            position,
            IntStream.range(0, alerts)
                .mapToObj(n -> "{\"id\":\"s" + n + "\",\"data\":1e2}")
                .collect(joining(",")));
  }

  private static String alerts(String event) {
    return "event: alerts\ndata: " + event + "\n\n";
  }

  private static String progress(long position) {
    return "event: progress\ndata: {\"position\":" + position + ",\"run\":\"r\"}\n\n";
  }

  private static String signature(String key, Request request) throws Exception {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(Base64.getDecoder().decode(key), "HmacSHA256"));
    String signed =
        String.join(
            ".",
            request.headers().getFirst("webhook-id"),
            request.headers().getFirst("webhook-timestamp"),
            request.body());
    return "v1," + Base64.getEncoder().encodeToString(mac.doFinal(signed.getBytes(UTF_8)));
  }

  private void serveStream(HttpExchange exchange) throws IOException {
    try (exchange) {
      asked.add(String.valueOf(exchange.getRequestURI().getQuery()));
      String body = streams.poll();
      exchange.sendResponseHeaders(body == null ? 403 : body.equals(GONE) ? 410 : 200, 0);
      exchange.getResponseBody().write(String.valueOf(body).getBytes(UTF_8));
    }
  }

  private void serveHook(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    int status = reply.applyAsInt(body);
    requests.add(new Request(exchange.getRequestHeaders(), body, state(), status));
    if (status != HANG) {
      exchange.getResponseHeaders().set("Location", "/elsewhere");
      exchange.sendResponseHeaders(status, -1);
      exchange.close();
    }
  }
}
