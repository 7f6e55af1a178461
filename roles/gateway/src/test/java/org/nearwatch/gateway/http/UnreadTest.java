package org.nearwatch.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.gateway.http.TestCluster.await;

import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What clients do not read stays within its budget, and others are served meanwhile. */
@Timeout(120)
class UnreadTest {
  private static final int BUDGET = 1 << 20;

  /** Each of up to eight loops may add one result as the budget runs out. */
  private static final int MOST = BUDGET + 9 * 310_000;

  private static final int CROWD = 100;

  private final List<Socket> sockets = new ArrayList<>();
  private TestCluster cluster;
  private Client client;

  @BeforeEach
  void start() throws IOException {
    cluster = new TestCluster(null, new Capacity(1000, 20 << 20, BUDGET));
    client = new Client(cluster, null);
  }

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    client.close();
    cluster.close();
  }

  @Test
  void aCrowdOfStreamsWithLargeResultsIsClosedPastTheBudget() throws Exception {
    String path = "/v1/subscriptions/" + client.subscribe("big", 20) + "/events";
    String small = "/v1/subscriptions/" + client.subscribe("small", 1);
    postLargeResult();
    try (Client.Stream other = client.stream("GET", small + "/events", "")) {
      other.next("result");
      crowd("GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n");
      for (Socket socket : sockets) {
        // The headers and the start of the result, or as much as came before the close.
        socket.getInputStream().readNBytes(1000);
        assertThat(cluster.front.unsentBytes()).isLessThan(MOST);
      }
      long position = client.postAt(1, "small");
      assertThat(other.next("result").at("/matches/0/position").asLong()).isEqualTo(position);
      client.get(small).expect(200);
    }
    await("room", () -> cluster.front.unsentBytes() <= BUDGET / 2);
    try (Client.Stream later = client.stream("GET", path, "")) {
      assertThat(later.next("result").get("matches")).hasSize(20);
    }
  }

  @Test
  void readsThatWaitedAreRefusedIfTheirAnswersFindNoRoom() throws Exception {
    String path = "/v1/subscriptions/" + client.subscribe("big", 20);
    postLargeResult();
    String read = "GET " + path + "?min_position=%d HTTP/1.1\r\nHost: localhost\r\n\r\n";
    crowd(read.formatted(client.postAt(1, "other") + 1));
    client.postAt(1, "other");
    for (Socket socket : sockets) {
      socket.getInputStream().readNBytes(12);
      assertThat(cluster.front.unsentBytes()).isLessThan(MOST);
    }
  }

  @Test
  void streamsThatHaveFinishedButAreStuckAreClosed() throws Exception {
    // One turn's events end every watch, and are far more than the socket takes.
    String id = "\"%03d" + "\\u0001".repeat(125) + "\"";
    String body =
        "{\"subscriptions\":" + IntStream.range(0, 150).mapToObj(id::formatted).toList() + "}";
    crowd(
        "POST /v1/watch HTTP/1.1\r\nHost: localhost\r\nContent-Length: "
            + body.length()
            + "\r\n\r\n"
            + body);
    for (Socket socket : sockets) {
      socket.getInputStream().readNBytes(1000);
    }
    await("room", () -> cluster.front.unsentBytes() <= BUDGET / 2);
    await("large answers", () -> client.get("/v1/plan").status() == 200);
  }

  private void postLargeResult() {
    String head = "{\"op\":\"post\",\"lat\":0,\"lon\":1,\"text\":\"big\",\"data\":\"";
    client.post("/v1/batch", (head + "x".repeat(15_000) + "\"}\n").repeat(20)).expect(200);
  }

  private void crowd(String request) throws IOException {
    for (int n = 0; n < CROWD; n++) {
      sockets.add(client.raw(request));
    }
  }
}
