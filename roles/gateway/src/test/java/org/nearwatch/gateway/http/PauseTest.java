package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.gateway.http.TestCluster.await;

import java.io.UncheckedIOException;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PauseTest {
  /** What such a connection brings next may have lain in it, unread, all through the pause. */
  @Test
  @Timeout(90)
  void aConnectionThatWasIdleThroughALongPauseIsClosedAndANewOneIsServed() throws Exception {
    try (var cluster = new TestCluster(null, TestCluster.ROOMY);
        var client = new Client(cluster, null);
        Socket idle = client.raw("GET /healthz HTTP/1.1\r\n\r\n")) {
      assertThat(new String(idle.getInputStream().readNBytes(12), UTF_8)).endsWith("200");
      idle.setSoTimeout(60_000);

      cluster.pauseGateway(5000);

      assertThat(new String(idle.getInputStream().readAllBytes(), UTF_8)).contains("keep-alive");
      String body = "{\"lat\":0,\"lon\":0,\"text\":\"bike\"}";
      await("the end of waking", cluster::isAwake);
      await("a write", () -> isStored(cluster, body));
    }
  }

  private static boolean isStored(TestCluster cluster, String post) {
    try (var client = new Client(cluster, null)) {
      return client.post("/v1/posts", post).status() == 201;
    } catch (UncheckedIOException closedWhileWaking) {
      return false;
    }
  }
}
