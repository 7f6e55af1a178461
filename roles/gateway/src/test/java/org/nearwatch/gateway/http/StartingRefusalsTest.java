package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(90)
class StartingRefusalsTest {
  private static final String SEARCH = "{\"lat\":0,\"lon\":0,\"keywords\":[\"a\"],\"k\":1}";

  @Test
  void aCrowdIsRefusedNoFasterThan500TimesASecond() throws Exception {
    List<Socket> crowd = new ArrayList<>();
    try (var cluster = TestCluster.starting();
        var client = new Client(cluster, null)) {
      while (crowd.size() < 100) {
        crowd.add(client.raw("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"));
        assertThat(new String(crowd.getLast().getInputStream().readNBytes(12), UTF_8))
            .endsWith("200");
      }

      // The connection serves on after each.
      for (int i = 0; i < 3; i++) {
        long beganNanos = System.nanoTime();
        Client.Answer refusal = client.post("/v1/subscriptions", SEARCH);

        assertThat(refusal.status()).isEqualTo(429);
        assertThat(refusal.body()).contains("has yet to hear");
        assertThat(Duration.ofNanos(System.nanoTime() - beganNanos))
            .isGreaterThanOrEqualTo(Duration.ofMillis(200));
      }
      assertThat(client.postAt(0, "a")).isPositive();
    } finally {
      for (Socket socket : crowd) {
        socket.close();
      }
    }
  }

  @Test
  void aClusterThatHasStartedIsNotAwaited() throws Exception {
    try (var cluster = new TestCluster(null, TestCluster.ROOMY)) {
      assertThat(cluster.gatewayAwaitsIt()).isFalse();
    }
  }
}
