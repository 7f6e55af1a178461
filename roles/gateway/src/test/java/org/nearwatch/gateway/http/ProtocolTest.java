package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Holds the gateway to RFC 9110 and 9112, and to what browsers need of CORS. */
@Timeout(90)
class ProtocolTest {
  private static TestCluster cluster;
  private static Client client;
  private static String result;

  @BeforeAll
  static void start() throws IOException {
    cluster = new TestCluster(null, TestCluster.ROOMY);
    client = new Client(cluster, null);
    result = "/v1/subscriptions/" + client.subscribe("bike", 1);
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "414, GET /",
    "431, GET / HTTP/1.1|Host: localhost|Long: ",
    "400, POST /v1/batch HTTP/1.1|Host: localhost|Transfer-Encoding: chunked||no size|"
  })
  void aClientThatIsStillSendingGetsItsRefusal(int status, String start) throws IOException {
    assertThat(client.rawAnswer(start.replace("|", "\r\n") + "x".repeat(16 << 20)))
        .startsWith("HTTP/1.1 " + status);
  }

  @ParameterizedTest
  @CsvSource({"4096, 404", "4097, 414"})
  void aUrlMayBeAsLongAsItsLimit(int bytes, int status) {
    client.get("/" + "x".repeat(bytes - 1)).expect(status);
  }

  @Test
  void aDeleteWithABodyIsRefusedAndStoresNothing() throws IOException {
    String path = "/v1/subscriptions/" + client.subscribe("sofa", 1);
    String chunked =
        "DELETE %s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n"
            .formatted(path);
    String keyed = "DELETE /v1/posts/a HTTP/1.0\r\nContent-Length: 11\r\n\r\n{\"key\":\"k\"}";

    assertThat(client.rawAnswer(keyed)).contains(" 400 ", "give its key in the query");
    assertThat(client.rawAnswer(chunked + "zz\r\n")).startsWith("HTTP/1.1 400");
    client.postAt(0, "sofa");
    client.get(path).expect(200);
    assertThat(client.rawAnswer(chunked + "2\r\n{}\r\n0\r\n\r\n")).startsWith("HTTP/1.1 200");
    client.get(path).expect(410);
  }

  @Test
  void aPageOfAnotherOriginMayReadWhereTheFeedGoesOn() {
    Client.Answer page = client.get("/v1/feed", "Origin", TestCluster.ALLOWED_ORIGIN).expect(200);
    assertThat(page.header("access-control-expose-headers")).contains("Nearwatch-After");
  }

  /** A slash with a space on each side ends a line. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          200 | ok                | GET /healthz HTTP/1.0
          200 | ok                | GET /healthz HTTP/1.2 / Host: localhost
          505 | got HTTP/2.0      | PRI * HTTP/2.0
          400 | got 0 values      | GET /healthz HTTP/1.1
          400 | got 2 values      | GET /healthz HTTP/1.1 / Host: localhost / Host: localhost
          400 | Host must be a    | GET /healthz HTTP/1.1 / Host: local host
          200 | ok                | GET /healthz HTTP/1.1 / Host: [::1]:7700
          200 | ok                | GET http://localhost:7700/healthz HTTP/1.1 / Host: other.example
          403 | other.example     | GET HTTP://other.example/healthz HTTP/1.1 / Host: localhost
          400 | URL's host        | GET http://me@localhost/healthz HTTP/1.1 / Host: localhost
          400 | must begin with   | GET healthz HTTP/1.0
          400 | must begin with   | GET * HTTP/1.0
          204 | allow: OPTIONS    | OPTIONS * HTTP/1.0
          400 | %23               | DELETE /v1/posts/a#b HTTP/1.0
          400 | 1;limit=2         | GET /v1/feed?after=1;limit=2 HTTP/1.0
          400 | é                 | GET /v1/feed?after=é HTTP/1.0
          400 | encoded UTF-8     | GET /v1/feed?after=%E9 HTTP/1.0
          501 | BREW              | BREW /healthz HTTP/1.0
          501 | CONNECT           | CONNECT localhost:7700 HTTP/1.0
          405 | GET, HEAD, OPTIONS | TRACE /healthz HTTP/1.0
          405 | GET, HEAD, OPTIONS | POST /sample.html HTTP/1.0
          405 | OPTIONS, POST     | HEAD /v1/posts HTTP/1.0
          417 | 100-continue      | POST /v1/batch HTTP/1.1 / Host: localhost / Expect: more
          200 | ndjson            | POST /v1/batch HTTP/1.0 / Expect: 100-continue
          200 | ok                | GET /healthz HTTP/1.1 / Host: localhost / Upgrade: h2c
          400 | If-None-Match     | PUT /v1/posts/a HTTP/1.0 / If-None-Match: *
          400 | If-Match          | DELETE /v1/posts/a HTTP/1.0 / If-Match: "7"
          400 | Content-Range     | PUT /v1/posts/a HTTP/1.0 / Content-Range: bytes 0-1/9
          400 | well-formed       | POST /v1/batch HTTP/1.0 / Transfer-Encoding: chunked
          400 | well-formed       | POST /v1/batch HTTP/1.0 / Content-Length: -1
          400 | well-formed       | GET /healthz HTTP/1.1 / Host : localhost
          """)
  void aHeadGetsTheAnswerThatTheStandardNames(int status, String said, String head)
      throws IOException {
    assertThat(client.rawAnswer(head.replace(" / ", "\r\n") + "\r\nConnection: close\r\n\r\n"))
        .startsWith("HTTP/1.1 " + status)
        .contains(said, "\r\ndate: ");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          200 | Transfer-Encoding: Chunked
          501 | Transfer-Encoding: gzip, chunked
          400 | Transfer-Encoding: gzip
          400 | Transfer-Encoding: chunked / Content-Length: 5
          400 | Content-Length: 5 / Content-Length: 4
          """)
  void aBodyIsReadOnlyIfItsFramingIsPlain(int status, String framing) throws IOException {
    String head = "POST /v1/batch HTTP/1.1 / Host: localhost / Connection: close / " + framing;
    assertThat(client.rawAnswer(head.replace(" / ", "\r\n") + "\r\n\r\n0\r\n\r\n"))
        .startsWith("HTTP/1.1 " + status);
  }

  @Test
  void answersAndStreamsAreDated() throws IOException {
    Instant before = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    try (Client.Stream stream = client.stream("GET", result + "/events", "")) {
      String ofStream = stream.headers().firstValue("date").orElseThrow();
      for (String date : List.of(ofStream, client.get(result).header("date"))) {
        assertThat(RFC_1123_DATE_TIME.parse(date, Instant::from)).isBetween(before, Instant.now());
      }
    }
  }

  @Test
  void aHeadGetsWhatAGetWouldWithoutTheBodyAndLeavesItsConnectionUsable() throws IOException {
    String head = "HEAD %s HTTP/1.1\r\nHost: localhost\r\n\r\n";
    String answers =
        client.rawAnswer(
            head.formatted("/sample.html")
                + head.formatted(result)
                + head.formatted(result + "/events")
                + head.formatted("/v1/changes")
                + head.formatted("/v1/subscriptions/never/events")
                + "GET /healthz HTTP/1.0\r\n\r\n");
    String[] parts = answers.split("\r\n\r\n", -1);
    int length = client.get("/sample.html").body().getBytes(UTF_8).length;
    assertThat(parts).hasSize(7).endsWith("ok\n");
    assertThat(parts[0]).startsWith("HTTP/1.1 200").contains("content-length: " + length + "\r");
    assertThat(parts[1]).startsWith("HTTP/1.1 200").contains("application/json");
    for (String stream : List.of(parts[2], parts[3])) {
      assertThat(stream).startsWith("HTTP/1.1 200").contains("text/event-stream");
      assertThat(stream).doesNotContain("content-length");
    }
    assertThat(parts[4]).startsWith("HTTP/1.1 404");
  }

  @Test
  void everyStreamIsChunked() throws IOException {
    String watch = "{\"subscriptions\":[\"" + client.subscribe("lamp", 1) + "\"]}";
    for (Client.Stream stream :
        List.of(
            client.stream("GET", result + "/events", ""),
            client.stream("POST", "/v1/watch", watch),
            client.stream("GET", "/v1/changes", ""))) {
      try (stream) {
        assertThat(stream.headers().firstValue("transfer-encoding")).hasValue("chunked");
        assertThat(stream.next("progress")).isNotNull();
      }
    }
  }

  @Test
  void aStreamEndsWithTheLastChunkExceptInHttp10WhichHasNone() throws IOException {
    String path = "/v1/subscriptions/" + client.subscribe("vase", 1);
    client.call("DELETE", path, "").expect(200);
    String request = "GET " + path + "/events HTTP/1.%d\r\nHost: localhost\r\n\r\n";
    assertThat(client.rawAnswer(request.formatted(1)))
        .endsWith("\r\n11\r\nretry: 86400000\n\n\r\n0\r\n\r\n");
    assertThat(client.rawAnswer(request.formatted(0)))
        .doesNotContain("transfer-encoding")
        .contains("\r\n\r\nretry: ", "event: end")
        .endsWith("\n\nretry: 86400000\n\n");
  }

  @Test
  void aClientThatExpectsItIsToldToContinue() throws IOException {
    String head = "POST /v1/batch HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n";
    try (Socket socket = client.raw(head + "Expect: 100-Continue\r\nContent-Length: 1\r\n\r\n")) {
      String interim = "HTTP/1.1 100 Continue\r\n\r\n";
      assertThat(socket.getInputStream().readNBytes(interim.length()))
          .asString()
          .isEqualTo(interim);
      socket.getOutputStream().write('\n');
      assertThat(socket.getInputStream().readAllBytes()).asString().startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void anAllowedOriginMaySendCredentialsAndAnyHeader() {
    String wanted = "authorization,cache-control,traceparent";
    String[] asking = {
      "Origin", TestCluster.ALLOWED_ORIGIN, "Access-Control-Request-Headers", wanted
    };
    Client.Answer preflight = client.call("OPTIONS", result, "", asking).expect(204);
    assertThat(preflight.header("access-control-allow-headers")).isEqualTo(wanted);
    for (Client.Answer answer : List.of(preflight, client.get(result, asking))) {
      assertThat(answer.header("access-control-allow-credentials")).isEqualTo("true");
    }
    asking[1] = "https://other.example";
    assertThat(client.call("OPTIONS", result, "", asking).expect(403).headers().map().keySet())
        .noneMatch(name -> name.startsWith("access-control"));
  }
}
