package org.nearwatch.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.gateway.http.TestCluster.await;

import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class OverloadTest {
  private static final String POST = "{\"lat\":0,\"lon\":0,\"text\":\"x\"}";

  private TestCluster cluster;
  private Client client;

  @AfterEach
  void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void aBodyPastItsLimitIsRefusedBeforeItIsSent() throws IOException {
    start(TestCluster.ROOMY);
    String head =
        "POST %s HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n";
    assertThat(client.rawAnswer(head.formatted("/v1/batch", (16 << 20) + 1)))
        .startsWith("HTTP/1.1 413");
    assertThat(client.rawAnswer(head.formatted("/v1/posts", (16 << 10) + 1)))
        .startsWith("HTTP/1.1 400");
    assertThat(client.rawAnswer(head.formatted("/v1/watch", 1L << 40))).startsWith("HTTP/1.1 400");
    String closing = "POST /v1/posts HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n";
    String chunked = closing + "Transfer-Encoding: chunked\r\n\r\n";
    assertThat(client.rawAnswer(chunked + "5000\r\n" + " ".repeat(0x5000) + "\r\n0\r\n\r\n"))
        .contains("at most 16 KiB");
  }

  @Test
  void aRefusedBatchStoresNothingAndLeavesItsConnectionUsable() throws IOException {
    start(TestCluster.ROOMY);
    String line = "{\"op\":\"post\",\"lat\":0,\"lon\":0,\"text\":\"x\"}\n";
    client.post("/v1/batch", line.repeat(30_000)).expect(413);
    client
        .post("/v1/watch", "{\"subscriptions\":[" + "\"a\",".repeat(100_000) + "\"a\"]}")
        .expect(400);
    assertThat(client.get("/v1/feed").expect(200).body()).isEmpty();
  }

  @Test
  void bodiesShareOneBudgetWhichAVanishedSenderGivesBack() throws Exception {
    start(new Capacity(100, 100_000, 1 << 20));
    try (Socket _ =
        client.raw(
            "POST /v1/batch HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100000\r\n\r\n")) {
      await("the budget to be taken", () -> client.figure("http_request_bytes") == 100_000);
      assertThat(client.post("/v1/posts", POST).expect(429).header("retry-after")).isEqualTo("1");
    }
    await("room", () -> client.post("/v1/posts", POST).status() == 201);
  }

  @Test
  void aWriteThatWaitsForTheLogKeepsItsRoomThoughItsSenderLeft() throws Exception {
    start(new Capacity(100, 100_000, 1 << 20));
    String batch = POST.replace("{", "{\"op\":\"post\",") + "\n".repeat(60_000);
    String head =
        "POST /v1/batch HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + batch.length() + "\r\n";
    var over = new CompletableFuture<Void>();
    cluster.holdClock(over);
    try (Socket leaver = client.raw(head + "\r\n" + batch)) {
      leaver.shutdownOutput();
      assertThat(leaver.getInputStream().readAllBytes()).isEmpty();
      cluster.awaitEventLoops();
      try (Socket next = client.raw(head + "Expect: 100-continue\r\n\r\n")) {
        assertThat(next.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 429");
      }
    } finally {
      over.complete(null);
    }
    await("room", () -> client.post("/v1/batch", batch).status() == 200);
  }

  @Test
  void headsOfManyLinesShareOneBudgetAndOrdinaryOnesNeedNone() throws Exception {
    start(new Capacity(100, 500_000, 1 << 20));
    String head = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n" + "a:b\r\n".repeat(2000);
    try (Socket _ = client.raw(head)) {
      await("the head to be counted", () -> client.figure("http_head_bytes") > 300_000);
      try (Socket refused = client.raw(head)) {
        assertThat(refused.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 429");
      }
      client.post("/v1/posts", POST).expect(201);
    }
    await("the budget to be given back", () -> client.figure("http_head_bytes") == 0);
    assertThat(client.rawAnswer(head + "Connection: close\r\n\r\n")).startsWith("HTTP/1.1 200");
  }

  @Test
  void trailersAreCountedLikeHeads() throws Exception {
    start(TestCluster.ROOMY);
    String chunked =
        "POST /v1/batch HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n";
    try (Socket _ = client.raw(chunked + "a:b\r\n".repeat(2000))) {
      await("the trailers to be counted", () -> client.figure("http_head_bytes") > 300_000);
    }
  }

  @Test
  void pipelinedRequestsAreAllAnsweredAndHeadGetsNoBody() throws Exception {
    start(TestCluster.ROOMY);
    String post =
        "POST /v1/posts HTTP/1.1\r\nHost: localhost\r\nContent-Length: "
            + POST.length()
            + "\r\n\r\n"
            + POST;
    String answers =
        client.rawAnswer(
            post.repeat(200)
                + "HEAD /healthz HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
    assertThat(answers.split("HTTP/1.1 201", -1)).hasSize(201);
    assertThat(answers).contains("HTTP/1.1 200").endsWith("\r\n\r\n");
  }

  @Test
  void aSmallBodyThatSwellsInMemoryIsChargedForIt() throws Exception {
    start(new Capacity(100, 30_000, 1 << 20));
    String fields = "\"lat\":0,\"lon\":0,\"text\":\"" + "ﷺ".repeat(1900) + "\"}";
    client.post("/v1/posts", "{" + fields).expect(429);
    client.post("/v1/batch", "{\"op\":\"post\"," + fields + "\n").expect(429);
    client.post("/v1/batch", "x\n".repeat(1000)).expect(429);
    List<String> ids = IntStream.range(0, 1000).mapToObj(n -> "\"" + n + "\"").toList();
    client.post("/v1/watch", "{\"subscriptions\":" + ids + "}").expect(429);
    client.post("/v1/posts", "{" + fields.replace("ﷺ", "abc")).expect(201);
  }

  @Test
  void aBatchThatSwellsPastTheWholeBudgetIsStoredInOrder() throws Exception {
    start(new Capacity(100, 3 << 20, 1 << 20));
    String line = "{\"op\":\"post\",\"lat\":0,\"lon\":0,\"text\":\"%s\"}\n";
    String three = line.formatted("ﷺ".repeat(1900)) + "x\n" + line.formatted("plain");
    var answers = client.post("/v1/batch", three.repeat(100)).expect(200).lines();
    assertThat(answers).hasSize(300);
    assertThat(IntStream.range(0, 300).filter(n -> answers.get(n).has("error")))
        .hasSize(100)
        .allMatch(n -> n % 3 == 1);
    assertThat(answers.stream().filter(answer -> !answer.has("error")))
        .map(answer -> answer.get("position").asLong())
        .isSorted()
        .doesNotHaveDuplicates();
  }

  /** Its 20 runs would take over 10 s. */
  @Test
  void aBatchThatSwellsIsAnsweredInTimeWithItsLastLinesRefused() throws Exception {
    start(TestCluster.ROOMY);
    cluster.delayAnswersOfLog(600);
    String line = "{\"op\":\"post\",\"lat\":0,\"lon\":0,\"text\":\"" + "ﷺ".repeat(1900) + "\"}\n";

    var answers = client.post("/v1/batch", line.repeat(400)).lines();

    int stored = (int) answers.stream().takeWhile(answer -> answer.has("position")).count();
    assertThat(answers).hasSize(400);
    assertThat(stored).isBetween(1, 200);
    assertThat(answers.subList(stored, 400))
        .allMatch(answer -> answer.at("/error/status").asInt() == 429)
        .allMatch(answer -> answer.at("/error/detail").asText().contains("used its 5 s"));
    assertThat(client.postAt(0, "next"))
        .isEqualTo(answers.get(stored - 1).get("position").asLong() + 1);
  }

  @Test
  void aBatchThatSwellsIsSentNoFurtherOnceAFullLogHasRefusedSome() throws Exception {
    start(TestCluster.ROOMY);
    cluster.fillLogDisks();
    String line = "{\"op\":\"post\",\"lat\":0,\"lon\":0,\"text\":\"" + "ﷺ".repeat(1900) + "\"}\n";

    var answers = client.post("/v1/batch", line.repeat(60)).lines();

    assertThat(answers)
        .map(answer -> answer.at("/error/status").asInt())
        .hasSize(60)
        .containsOnly(503);
    assertThat(answers.getFirst().at("/error/detail").asText()).contains("nearly full");
    assertThat(answers.getFirst().at("/error/full").asBoolean()).isTrue();
    assertThat(answers.getLast().at("/error/detail").asText()).contains("an earlier line");
  }

  @Test
  void aConnectionPastTheLimitIsToldSoAndAnEventSourceToReturn() throws Exception {
    start(new Capacity(1, 1 << 20, 1 << 20));
    String id = client.subscribe("bike", 1);
    assertThat(client.rawAnswer("GET /v1/cluster HTTP/1.1\r\nHost: localhost\r\n\r\n"))
        .startsWith("HTTP/1.1 429");
    assertThat(
            client.rawAnswer(
                "GET /v1/subscriptions/" + id + "/events HTTP/1.1\r\nHost: localhost\r\n\r\n"))
        .startsWith("HTTP/1.1 200")
        .containsPattern("retry: \\d+\n\n$");
    assertThat(client.rawAnswer("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void silentConnectionsPastTheLimitGiveWayToANewcomer() throws Exception {
    var capacity = Capacity.of(1 << 30, 20);
    assertThat(capacity.connections()).isEqualTo(16);
    start(capacity);
    List<Socket> silent = new ArrayList<>();
    try {
      while (silent.size() < 100) {
        silent.add(client.raw(""));
      }
      assertThat(client.rawAnswer("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"))
          .startsWith("HTTP/1.1 200");
      assertThat(client.rawAnswer("GET /v1/cluster HTTP/1.1\r\nHost: localhost\r\n\r\n"))
          .startsWith("HTTP/1.1 429")
          .contains("limit of 16 connections");
      assertThat(silent.get(16).getInputStream().read()).isEqualTo(-1);
    } finally {
      for (Socket socket : silent) {
        socket.close();
      }
    }
    await("room", () -> client.post("/v1/posts", POST).status() == 201);
  }

  @Test
  void withoutALeaderOnlyReadsWithALeastPositionWork() throws Exception {
    start(TestCluster.ROOMY);
    String id = client.subscribe("bike", 1);
    String path = "/v1/subscriptions/" + id;
    client.get(path).expect(200);
    cluster.setLogPaused(true);
    assertThat(client.post("/v1/posts", POST).expect(503).body())
        .contains("may or may not be stored");
    client.get(path).expect(503);
    client.post("/v1/watch", "{\"subscriptions\":[\"" + id + "\"]}").expect(503);
    assertThat(client.get(path + "/events").expect(200).body()).contains("retry: ");
    client.get(path + "?min_position=1").expect(200);
    try (Client.Stream stream = client.stream("GET", path + "/events", "", "Last-Event-ID", "1")) {
      assertThat(stream.next("result").get("id").asText()).isEqualTo(id);
    }
  }

  @Test
  void aReaderThatIsStuckWhileMemoryIsShortIsCutOffAndOthersGoOn() throws Exception {
    start(new Capacity(100, 20 << 20, 200_000));
    String subscribe =
        "{\"op\":\"subscribe\",\"lat\":0,\"lon\":0,\"keywords\":[\"big\"],\"k\":20}\n";
    List<String> ids =
        client.post("/v1/batch", subscribe.repeat(200)).lines().stream()
            .map(answer -> answer.get("id").toString())
            .toList();
    String head = "{\"op\":\"post\",\"lat\":0,\"lon\":1,\"text\":\"big\",\"data\":\"";
    client.post("/v1/batch", (head + "x".repeat(15_000) + "\"}\n").repeat(20)).expect(200);
    String small = client.subscribe("small", 1);
    String body = "{\"subscriptions\":" + ids + "}";
    String watch =
        "POST /v1/watch HTTP/1.1\r\nHost: localhost\r\nContent-Length: "
            + body.length()
            + "\r\n\r\n";

    try (Client.Stream other = client.stream("GET", "/v1/subscriptions/" + small + "/events", "");
        Socket stuck = client.raw(watch + body)) {
      other.next("result");
      await("the budget to run out", () -> client.get("/v1/plan").status() == 429);
      long position = client.postAt(1, "small");
      assertThat(other.next("result").at("/matches/0/position").asLong()).isEqualTo(position);
      await("the cut", () -> isCut(stuck));
      await("the budget to return", () -> client.get("/v1/plan").status() == 200);
    }
  }

  /** It writes, since reading would set the stream going again. */
  private static boolean isCut(Socket socket) {
    try {
      socket.getOutputStream().write('\n');
      return false;
    } catch (IOException reset) {
      return true;
    }
  }

  private void start(Capacity capacity) throws IOException {
    cluster = new TestCluster(null, capacity);
    client = new Client(cluster, null);
  }
}
