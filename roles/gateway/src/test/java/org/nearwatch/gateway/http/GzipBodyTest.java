package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.gateway.http.TestCluster.await;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.nearwatch.gateway.json.Limits;

@Timeout(90)
class GzipBodyTest {
  private static final String POST = "{\"lat\":0,\"lon\":0,\"text\":\"%s\"}";
  private static final String LINE = "{\"op\":\"post\",\"lat\":0,\"lon\":0,\"text\":\"%s\"}\n";

  private static TestCluster cluster;
  private static Client client;

  @BeforeAll
  static void start() throws IOException {
    cluster = new TestCluster(null, TestCluster.ROOMY);
    client = new Client(cluster, null);
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void aPostIsStoredAsItWasBeforeItWasCompressed() throws IOException {
    String id = client.subscribe("café", 1);
    assertThat(send("/v1/posts", gzip(POST.formatted("Café table")))).startsWith("HTTP/1.1 201");
    assertThat(client.get("/v1/subscriptions/" + id).json().at("/matches/0/text").asText())
        .isEqualTo("Café table");
  }

  @Test
  void everyLineOfEveryMemberOfABatchIsStored() throws IOException {
    String lines = LINE.formatted("oak desk").repeat(3000);
    String answer = send("/v1/batch", gzip(lines, "", lines));
    assertThat(answer.lines().filter(line -> line.contains("\"position\""))).hasSize(6000);
  }

  @Test
  void aWatchBecomesAStream() throws IOException {
    String id = client.subscribe("vase", 1);
    client.call("DELETE", "/v1/subscriptions/" + id, "").expect(200);
    assertThat(send("/v1/watch", gzip("{\"subscriptions\":[\"" + id + "\"]}")))
        .contains("event: end");
  }

  @Test
  void theLimitsCountInflatedBytes() throws Exception {
    String post = POST.formatted("sofa");
    String longest = post + " ".repeat(Limits.WRITE_BYTES - post.length());
    assertThat(send("/v1/posts", gzip(longest))).startsWith("HTTP/1.1 201");
    assertThat(send("/v1/posts", gzip(longest + " ")))
        .startsWith("HTTP/1.1 400")
        .contains("16 KiB", "once inflated");
    String blank = (" ".repeat(1023) + "\n").repeat(Limits.BODY_BYTES / 1024);
    assertThat(send("/v1/batch", gzip(blank))).startsWith("HTTP/1.1 200");
    assertThat(send("/v1/batch", gzip(blank + "\n"))).startsWith("HTTP/1.1 413");
    await("the memory to return", () -> client.figure("http_request_bytes") == 0);
  }

  @Test
  void aDamagedBodyStoresNothing() throws IOException {
    String id = client.subscribe("harp", 1);
    String line = LINE.formatted("harp");
    byte[] whole = gzip(line, line);
    byte[] wrongSum = whole.clone();
    wrongSum[whole.length - 8] ^= 1;
    for (byte[] body :
        List.of(
            new byte[0],
            line.getBytes(UTF_8),
            wrongSum,
            Arrays.copyOf(whole, whole.length / 2 + 3),
            Arrays.copyOf(whole, whole.length - 12),
            Arrays.copyOf(whole, whole.length - 1),
            Arrays.copyOf(whole, whole.length + 20))) {
      assertThat(send("/v1/batch", body)).startsWith("HTTP/1.1 400").contains("whole gzip");
    }
    assertThat(client.get("/v1/subscriptions/" + id).json().get("matches")).isEmpty();
  }

  @Test
  void anotherCodingIsRefusedByItsHeader() {
    for (String coding : List.of("br", "gzip, gzip")) {
      Client.Answer answer = client.post("/v1/batch", "x", "Content-Encoding", coding).expect(415);
      assertThat(answer.body()).contains("Content-Encoding", coding);
      assertThat(answer.header("accept-encoding")).isEqualTo("gzip");
    }
  }

  /** One member for each text. */
  private static byte[] gzip(String... texts) throws IOException {
    var bytes = new ByteArrayOutputStream();
    for (String text : texts) {
      try (var member = new GZIPOutputStream(bytes)) {
        member.write(text.getBytes(UTF_8));
      }
    }
    return bytes.toByteArray();
  }

  private static String send(String path, byte[] body) throws IOException {
    String head = "POST " + path + " HTTP/1.0\r\nContent-Encoding: GZip\r\nContent-Length: ";
    try (Socket socket = client.raw(head + body.length + "\r\n\r\n")) {
      socket.getOutputStream().write(body);
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
