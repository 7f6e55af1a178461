package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.gateway.http.TestCluster.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.UncheckedIOException;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;

class PauseTest {
  private static final String SEEN = "Nearwatch-Seen";

  /** What such a connection brings next may have lain in it, unread, all through the pause. */
  @Test
  @Timeout(90)
  void aConnectionThatWasIdleThroughALongPauseIsClosedAndANewOneIsServed() throws Exception {
    try (var cluster = new TestCluster(null, TestCluster.ROOMY);
        var client = new Client(cluster, null);
        Socket idle = client.raw("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")) {
      assertThat(new String(idle.getInputStream().readNBytes(12), UTF_8)).endsWith("200");
      idle.setSoTimeout(60_000);

      cluster.pauseGateway(5000);

      assertThat(new String(idle.getInputStream().readAllBytes(), UTF_8)).contains("keep-alive");
      String body = "{\"lat\":0,\"lon\":0,\"text\":\"bike\"}";
      await("the end of waking", cluster::isAwake);
      await("a write", () -> isStored(cluster, body));
    }
  }

  /** Its caller has left, and its head was read, so closing idle connections does not stop it. */
  @Test
  @Timeout(90)
  void aRequestThatBeganBeforeALongPauseIsRefusedAfterTheWaking() throws Exception {
    String body = "{\"lat\":0,\"lon\":0,\"text\":\"bike\"}";
    String head =
        "POST /v1/posts HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: ";
    try (var cluster = new TestCluster(null, TestCluster.ROOMY);
        var client = new Client(cluster, null);
        Socket begun = client.raw(head + body.length() + "\r\n\r\n")) {
      assertThat(new String(begun.getInputStream().readNBytes(12), UTF_8)).endsWith("100");

      cluster.pauseGateway(5000);
      await("the end of waking", cluster::isAwake);
      begun.getOutputStream().write(body.getBytes(UTF_8));

      assertThat(new String(begun.getInputStream().readAllBytes(), UTF_8))
          .contains("503", "woken from a pause");
    }
  }

  @Test
  @Timeout(90)
  void aTryThatAProxyHeldUntilItsRetryWasForgottenIsRefused() throws Exception {
    Settings settings = Settings.DEFAULTS.with(Setting.RETRY_WINDOW_POSITIONS, 1000);
    String post = "{\"op\":\"post\",\"lat\":0,\"lon\":0,\"text\":\"bike\"}\n";
    String held = post.replace("}", ",\"id\":\"held\"}");
    try (var cluster = new TestCluster(null, TestCluster.ROOMY, settings);
        var client = new Client(cluster, null)) {
      String seen = Long.toString(client.postAt(0, "car"));
      client.post("/v1/batch", held, SEEN, seen).expect(200);
      long end =
          client.post("/v1/batch", post.repeat(1100)).lines().getLast().get("position").asLong();
      cluster.skip(5000);

      JsonNode refusal = client.post("/v1/batch", held, SEEN, seen).expect(412).json();
      client.post("/v1/posts", held.replace("\"op\":\"post\",", ""), SEEN, seen).expect(412);

      assertThat(refusal.get("position").asLong()).isEqualTo(end);
      assertThat(client.post("/v1/batch", "", SEEN, seen).expect(412).json()).isEqualTo(refusal);
      assertThat(client.post("/v1/batch", "", SEEN, "" + end).expect(200).body()).isEmpty();
      assertThat(client.postAt(0, "car", SEEN, Long.toString(end))).isEqualTo(end + 1);
      assertThat(client.post("/v1/batch", post, SEEN, "soon").expect(400).body()).contains(SEEN);
    }
  }

  /** See journal/undated-tries.md. */
  @Test
  @Timeout(90)
  void anUndatedTryThatWasHeldPastTheWindowIsNotStoredAgain() throws Exception {
    Settings settings = Settings.DEFAULTS.with(Setting.RETRY_WINDOW_POSITIONS, 1000);
    String post = "{\"op\":\"post\",\"lat\":0,\"lon\":0,\"text\":\"bike\"}\n";
    String held = post.replace("\"op\":\"post\"", "\"id\":\"held\"");
    try (var cluster = new TestCluster(null, TestCluster.ROOMY, settings);
        var client = new Client(cluster, null)) {
      String id = client.subscribe("bike", 1);
      client.post("/v1/posts", held).expect(201);
      client.post("/v1/batch", post.repeat(400)).expect(200);
      assertThat(client.post("/v1/posts", held).expect(200).json().has("duplicate")).isTrue();
      client.post("/v1/batch", post.repeat(700)).expect(200);

      assertThat(client.post("/v1/posts", held).expect(428).body()).contains(SEEN);
      client.post("/v1/batch", held.replace("{", "{\"op\":\"post\",")).expect(428);
      String subscribe = "{\"key\":\"held\",\"lat\":0,\"lon\":0,\"keywords\":[\"a\"],\"k\":1}";
      client.post("/v1/subscriptions", subscribe).expect(428);
      long end =
          client.call("DELETE", "/v1/subscriptions/" + id, "").json().get("position").asLong();
      assertThat(client.postAt(0, "car", SEEN, Long.toString(end))).isEqualTo(end + 1);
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
