package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.gateway.http.TestCluster.await;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.runtime.KeyMaker;

@Timeout(120)
class HandshakeTest {
  private static final String[] OPERATOR = {"Authorization", "Bearer operate"};

  private static Keys keys;
  private static TestCluster cluster;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    keys = KeyMaker.make(folder.resolve("keys"), List.of("127.0.0.1"));
    Files.writeString(keys.tokens("operate"), "operate\n");
    cluster = new TestCluster(keys, TestCluster.ROOMY);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void openConnectionsAreServedWhileANewcomersHandshakeWaits() throws Exception {
    var turn = new CompletableFuture<Void>();
    try (var old = new Client(cluster, trust());
        var newcomer = new Client(cluster, trust())) {
      String id = old.subscribe("bike", 1, OPERATOR);
      try (Client.Stream stream =
          old.stream("GET", "/v1/subscriptions/" + id + "/events", "", OPERATOR)) {
        assertThat(stream.next("result").get("matches")).isEmpty();
        // The stream took the first connection, so this opens the writer's.
        old.get("/healthz").expect(200);

        cluster.handshakes.submit(turn::join);
        await("the thread to be taken", () -> cluster.handshakes.getQueue().isEmpty());
        var waiting = CompletableFuture.supplyAsync(() -> newcomer.get("/healthz"));
        await("the handshake to queue", () -> !cluster.handshakes.getQueue().isEmpty());

        old.post("/v1/posts", "{\"lat\":0,\"lon\":0,\"text\":\"bike\"}", OPERATOR).expect(201);
        assertThat(stream.next("result").get("matches")).hasSize(1);
        assertThat(waiting).isNotDone();
        turn.complete(null);
        waiting.join().expect(200);
      } finally {
        turn.complete(null);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.3", "TLSv1.2"})
  void aClientThatReturnsResumesItsSession(String protocol) throws Exception {
    SSLContext tls = trust();
    SSLSession first = visit(tls, protocol);
    assertThat(first.getProtocol()).isEqualTo(protocol);
    await("a later millisecond", () -> System.currentTimeMillis() > first.getCreationTime());
    assertThat(visit(tls, protocol).getCreationTime()).isEqualTo(first.getCreationTime());
  }

  @Test
  void aRehearsalIsAnsweredAndLeavesNoConnectionOrCountBehind() throws Exception {
    try (var fresh = new TestCluster(keys, TestCluster.ROOMY);
        var client = new Client(fresh, trust())) {
      // A slow machine may run out of time before it has made them all.
      assertThat(fresh.front.rehearse(HttpRehearsal.CONNECTIONS))
          .isBetween(
              HttpRehearsal.CALLS_A_CONNECTION,
              HttpRehearsal.CONNECTIONS * HttpRehearsal.CALLS_A_CONNECTION);
      client.get("/healthz").expect(200);
      assertThat(client.get("/metrics", OPERATOR).expect(200).body())
          .contains("nearwatch_gateway_answers_total{status=\"200\"} 1.0\n");
      await(
          "its connections to close",
          () ->
              client
                  .get("/metrics", OPERATOR)
                  .body()
                  .lines()
                  .anyMatch(line -> line.matches("nearwatch_node_http_connections\\{.*} 1\\.0")));
    }
  }

  private static SSLSession visit(SSLContext tls, String protocol) throws IOException {
    try (var socket =
        (SSLSocket) tls.getSocketFactory().createSocket("127.0.0.1", cluster.front.port())) {
      socket.setEnabledProtocols(new String[] {protocol});
      socket.getOutputStream().write("GET /healthz HTTP/1.0\r\n\r\n".getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains(" 200 ");
      return socket.getSession();
    }
  }

  private static SSLContext trust() throws IOException {
    SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    return ((JdkSslContext) builder.trustManager(keys.authority().toFile()).build()).context();
  }
}
