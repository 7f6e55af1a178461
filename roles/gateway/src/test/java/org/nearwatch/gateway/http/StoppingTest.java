package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.gateway.http.TestCluster.await;

import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A request is on its way, over a connection that was kept alive, when the gateway stops. */
@Timeout(90)
class StoppingTest {
  @Test
  void aWriteIsAnswered() throws Exception {
    String answer = sendAcrossAStop(_ -> post("/v1/posts", "{\"lat\":0,\"lon\":0,\"text\":\"a\"}"));

    assertThat(answer).contains("HTTP/1.1 201", "connection: close");
  }

  @Test
  void aStreamIsEndedAndNotCut() throws Exception {
    String answer =
        sendAcrossAStop(
            client ->
                post("/v1/watch", "{\"subscriptions\":[\"" + client.subscribe("a", 1) + "\"]}"));

    assertThat(answer).contains("text/event-stream").endsWith("\r\n0\r\n\r\n");
  }

  private static String post(String path, String body) {
    return "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(path, body.length(), body);
  }

  private static String sendAcrossAStop(Function<Client, String> request) throws Exception {
    var cluster = new TestCluster(null, TestCluster.ROOMY);
    Thread stopper = Thread.ofPlatform().unstarted(cluster::close);
    var sent = new CompletableFuture<Void>();
    try (var client = new Client(cluster, null);
        Socket idle = client.raw("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")) {
      assertThat(new String(idle.getInputStream().readNBytes(12), UTF_8)).endsWith("200");
      byte[] bytes = request.apply(client).getBytes(UTF_8);

      cluster.holdEventLoops(sent);
      stopper.start();
      await("the port to close", () -> refuses(client));
      await("the wait for answers", () -> stopper.getState() != Thread.State.RUNNABLE);
      idle.getOutputStream().write(bytes);
      sent.complete(null);

      return new String(idle.getInputStream().readAllBytes(), UTF_8);
    } finally {
      sent.complete(null);
      stopper.join();
    }
  }

  private static boolean refuses(Client client) {
    try {
      client.raw("").close();
      return false;
    } catch (IOException refused) {
      return true;
    }
  }
}
