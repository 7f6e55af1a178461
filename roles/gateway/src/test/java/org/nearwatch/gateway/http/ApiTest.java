package org.nearwatch.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.gateway.http.TestCluster.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ApiTest {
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
  void aReadShowsWhatWasAcknowledgedBeforeIt() {
    Client.Answer made =
        client.post(
            "/v1/subscriptions", "{\"lat\":52.52,\"lon\":13.405,\"keywords\":[\"Bike\"],\"k\":5}");
    String post =
        "{\"id\":\"p77\",\"lat\":52.521,\"lon\":13.41,\"text\":\"Red bike\",\"data\":[80]}";
    JsonNode position = client.post("/v1/posts", post).expect(201).json().get("position");

    JsonNode result = client.get(made.header("location")).expect(200).json();
    assertThat(result.get("since")).isEqualTo(made.json().get("position"));
    assertThat(result.get("keywords")).hasToString("[\"Bike\"]");
    assertThat(result.get("matches"))
        .isEqualTo(
            OpenApi.parse(
                """
                [{"id": "p77", "position": %s, "lat": 52.521, "lon": 13.41, "distance_m": 356.1,
                  "text": "Red bike", "keywords": [], "data": [80]}]
                """
                    .formatted(position)));
  }

  @Test
  void aWatchMayComeInPieces() throws IOException {
    String id = client.subscribe("stool", 1);
    String body = "{\"subscriptions\":[\"" + id + "\"]}";
    String path = "/v1/watch?upload=u&pieces=2&piece=";
    String lacks = client.post(path + 1, body.substring(30)).expect(202).json().toString();
    assertThat(lacks).matches("\\{\"lacks\":\\[0],\"gateway\":\"[-\\w]+\"}");
    assertThat(client.post(path + 1, body.substring(30)).expect(202).json()).hasToString(lacks);
    try (Client.Stream stream = client.stream("POST", path + 0, body.substring(0, 30))) {
      assertThat(stream.next("result").get("id").asText()).isEqualTo(id);
    }
    client.post(path + 2, body).expect(400);
    assertThat(client.post(path + 0, "{").expect(202).headers().firstValue("Nearwatch-Whole"))
        .isEmpty();
    assertThat(client.post(path + 1, "]").expect(400).headers().firstValue("Nearwatch-Whole"))
        .hasValue("true");
    client.post("/v1/watch?upload=u", body).expect(400);
  }

  @Test
  void aRetryGetsTheFirstAnswerAndOtherContentAConflict() {
    String body = "{\"key\":\"once\",\"lat\":1,\"lon\":2,\"keywords\":[\"lamp\"],\"k\":%d}";
    JsonNode first = client.post("/v1/subscriptions", body.formatted(1)).expect(201).json();
    JsonNode again = client.post("/v1/subscriptions", body.formatted(1)).expect(200).json();
    assertThat(again.get("id")).isEqualTo(first.get("id"));
    assertThat(again.get("duplicate").asBoolean()).isTrue();
    assertThat(client.post("/v1/subscriptions", body.formatted(2)).expect(409).body())
        .contains("once");
  }

  @Test
  void anEndedSubscriptionIsGoneAndAForgedOneUnknown() {
    String id = client.subscribe("sofa", 1);
    client.call("DELETE", "/v1/subscriptions/" + id, "").expect(200);
    client.call("DELETE", "/v1/subscriptions/" + id, "").expect(200);
    client.get("/v1/subscriptions/" + id).expect(410);
    client.get("/v1/subscriptions/nope").expect(404);
    client.get("/v1/subscriptions/nope/events").expect(404);
    client.call("DELETE", "/v1/subscriptions/nope", "").expect(404);
  }

  @Test
  void theFeedMayBeEnteredAndLeftInTheMiddleOfATick() {
    String line = "{\"op\":\"post\",\"lat\":0,\"lon\":0,\"keywords\":[\"tick\"]}\n";
    String subscribe =
        "{\"op\":\"subscribe\",\"key\":\"k\",\"lat\":0,\"lon\":0,\"keywords\":[\"t\"],\"k\":1}\n";
    String unsubscribe = "{\"op\":\"unsubscribe\",\"id\":\"" + client.subscribe("t", 1) + "\"}\n";
    List<JsonNode> answers =
        client.post("/v1/batch", line + "oops\n" + line + subscribe + unsubscribe + line).lines();
    assertThat(answers.get(1).at("/error/status").asInt()).isEqualTo(400);

    List<JsonNode> page =
        client.get("/v1/feed?limit=3&after=" + answers.get(0).get("position")).lines();
    assertThat(page.stream().map(write -> write.get("id")))
        .containsExactlyElementsOf(
            answers.subList(2, 5).stream().map(each -> each.get("id")).toList());
    assertThat(page.get(1).get("key").asText()).isEqualTo("k");
    assertThat(client.get("/v1/feed?after=9999999").expect(200).body()).isEmpty();
    assertThat(client.get("/v1/feed?after=9999999").header("Nearwatch-After")).isEqualTo("9999999");
  }

  @Test
  void aStreamShowsEachChangeAndThenTheEnd() throws IOException {
    String id = client.subscribe("desk", 1);
    try (Client.Stream stream = client.stream("GET", "/v1/subscriptions/" + id + "/events", "")) {
      assertThat(stream.headers().firstValue("x-accel-buffering")).hasValue("no");
      assertThat(stream.next("result").get("matches")).isEmpty();
      long post = client.postAt(1, "desk");
      assertThat(stream.next("result").at("/matches/0/position").asLong()).isEqualTo(post);
      client.call("DELETE", "/v1/subscriptions/" + id, "").expect(200);
      assertThat(stream.next("end").get("reason").asText()).isEqualTo("unsubscribed");
      assertThat(stream.next("progress")).isNull();
    }
    assertThat(client.get("/metrics").body())
        .containsPattern("nearwatch_gateway_freshness_seconds_count [1-9]");
  }

  @Test
  void aWatchSendsDeltasAndEndsAnUnknownId() throws Exception {
    String id = client.subscribe("chair", 2);
    long far = client.postAt(2, "chair");
    String body = "{\"subscriptions\":[\"%s\",\"%<s\"],\"delta\":true}".formatted(id);
    try (Client.Stream stream = client.stream("POST", "/v1/watch", body)) {
      assertThat(stream.next("result").get("added")).hasSize(1);
      assertThat(stream.next("progress").get("position").asLong()).isGreaterThanOrEqualTo(far);
      long near = client.postAt(1, "chair");
      JsonNode delta = stream.next("result");
      assertThat(delta.get("order")).hasToString("[" + near + "," + far + "]");
      assertThat(delta.get("added")).hasSize(1);
    }
    try (Client.Stream stream =
        client.stream("POST", "/v1/watch", "{\"subscriptions\":[\"a\\n\\\"\"]}")) {
      assertThat(stream.next("end").get("id").asText()).isEqualTo("a\n\"");
    }
    await("closed streams to be let go", () -> client.figure("streams") == 0);
  }

  @Test
  void aCompactResumeSendsOnlyTheMatchesAfterItsKnownPosition() throws Exception {
    String unchanged = client.subscribe("stool", 2);
    String changed = client.subscribe("sofa", 2);
    client.postAt(1, "stool");
    long known = client.postAt(2, "sofa");
    long near = client.postAt(1, "sofa");
    String body =
        "{\"subscriptions\":[\"%s\",\"%s\"],\"compact\":true,\"known_at\":%d}"
            .formatted(unchanged, changed, known);
    try (Client.Stream stream = client.stream("POST", "/v1/watch", body)) {
      JsonNode run = stream.next("results");
      assertThat(run.get("changes").toString()).matches("\\[\\[1,2,0,0,[0-9.]+]]");
      assertThat(run.get("posts").findValuesAsText("position")).containsExactly("" + near);
    }
  }

  @Test
  void aStreamNamesItsCharsetAndEscapesWhatLineReadersBreakAt() throws IOException {
    String path = "/v1/subscriptions/" + client.subscribe("kettle", 1);
    String text = "kettle \u0085\u2028\u2029 \u2027\u00c5";
    client.post(
        "/v1/posts", "{\"lat\":0,\"lon\":0,\"text\":\"%s\",\"data\":\"%<s\"}".formatted(text));
    try (Client.Stream stream = client.stream("GET", path + "/events?lastEventId=", "")) {
      assertThat(stream.headers().firstValue("content-type"))
          .hasValue("text/event-stream; charset=utf-8");
      String escaped = "\"kettle \\u0085\\u2028\\u2029 \u2027\u00c5\"";
      assertThat(stream.lines().lines().filter(line -> line.startsWith("data:")).findFirst().get())
          .contains("\"text\":" + escaped, "\"data\":" + escaped);
    }
    assertThat(client.get(path).body()).contains("\"data\":\"" + text + "\"");
  }

  @Test
  void aStreamResumesFromTheLastEventIdInItsQuery() throws IOException {
    String path = "/v1/subscriptions/" + client.subscribe("vase", 1) + "/events?lastEventId=";
    long ahead = client.postAt(1, "vase") + 3;
    try (Client.Stream stream = client.stream("GET", path + ahead, "", "Last-Event-ID", "1")) {
      for (int i = 0; i < 3; i++) {
        client.postAt(1, "other");
      }
      assertThat(stream.next("result").get("position").asLong()).isGreaterThanOrEqualTo(ahead);
    }
    assertThat(client.get(path + "x").expect(400).body()).contains("lastEventId");
  }

  @Test
  void aBadQueryIsNamed() {
    String path = "/v1/subscriptions/" + client.subscribe("rug", 1);
    assertThat(client.get(path + "?min_position=soon").expect(400).body())
        .contains("min_position", "soon");
    assertThat(client.get(path + "?minposition=1").expect(400).body()).contains("minposition");
    assertThat(client.get(path + "/events", "Last-Event-ID", "x").expect(400).body())
        .contains("Last-Event-ID");
    assertThat(client.call("POST", path, "").expect(405).header("allow"))
        .isEqualTo("DELETE, GET, HEAD, OPTIONS, PUT");
  }

  @Test
  void anOperatorPausesDrainsAndForgets() throws InterruptedException {
    client.post("/v1/planner/pause", "").expect(200);
    await("the pause", () -> client.get("/v1/plan").json().get("paused").asBoolean());
    client.post("/v1/planner/resume", "").expect(200);
    client.post("/v1/nodes/gateway-1/drain", "").expect(200);
    await("the drain", () -> client.get("/readyz").status() == 503);
    client.post("/v1/nodes/gateway-1/undrain", "").expect(200);
    await("the undrain", () -> client.get("/readyz").status() == 200);
    client.post("/v1/nodes/nobody/drain", "").expect(404);

    assertThat(client.get("/v1/cluster").json().get("problems").toString())
        .contains("router-9 is down");
    assertThat(client.post("/v1/nodes/matcher-1/release", "").expect(409).body())
        .contains("still up");
    assertThat(client.post("/v1/nodes/router-9/release", "").expect(409).body())
        .contains("router-9 holds no copies");
    client.post("/v1/nodes/nobody/release", "").expect(404);
    client.call("DELETE", "/v1/nodes/matcher-1", "").expect(409);
    client.call("DELETE", "/v1/nodes/log-1", "").expect(409);
    client.call("DELETE", "/v1/nodes/router-9", "").expect(200);
    await("health", () -> client.get("/v1/cluster").json().get("healthy").asBoolean());
    assertThat(client.get("/metrics").body())
        .contains("nearwatch_cluster_healthy 1", "nearwatch_cluster_fresh 1")
        .contains("nearwatch_node_posts_received_total{node=\"matcher-1\",role=\"matcher\"}");
  }

  @Test
  void onlyListedOriginsAndLoopbackNamesAreServed() throws IOException {
    client.get("/v1/cluster", "Origin", "https://shop.example.other.example").expect(403);
    client.get("/v1/cluster", "Origin", "null").expect(403);
    client.get("/v1/cluster", "Origin", "http://127.0.0.1:" + cluster.front.port()).expect(200);
    assertThat(
            client.rawAnswer("GET /v1/cluster HTTP/1.0\r\nHost: 127.0.0.1.other.example\r\n\r\n"))
        .startsWith("HTTP/1.1 403");

    Client.Answer preflight =
        client
            .call(
                "OPTIONS",
                "/v1/watch",
                "",
                "Origin",
                TestCluster.ALLOWED_ORIGIN,
                "Access-Control-Request-Headers",
                "Authorization")
            .expect(204);
    assertThat(preflight.header("access-control-allow-origin"))
        .isEqualTo(TestCluster.ALLOWED_ORIGIN);
    assertThat(preflight.header("access-control-allow-headers")).contains("Authorization");
  }

  @Test
  void thePagesFolderIsServedAndNothingBesideIt() throws IOException {
    assertThat(client.get("/sample.html").expect(200).header("content-security-policy"))
        .startsWith("default-src 'none'");
    for (String path : List.of("/../outside.json", "/%2e%2e/outside.json", "/outside.json")) {
      assertThat(client.rawAnswer("GET " + path + " HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 404");
    }
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws IOException {
    String post = "{\"lat\":0,\"lon\":0,\"text\":\"x\"}";
    String answers =
        client.rawAnswer(
            "POST /v1/posts HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
                    .formatted(post.length(), post)
                + "POST /nowhere HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n{}"
                + "GET /healthz HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
    assertThat(answers).containsSubsequence("HTTP/1.1 201", "HTTP/1.1 404", "HTTP/1.1 200");
  }

  @Test
  void brokenHttpGetsAProblem() throws IOException {
    assertThat(client.rawAnswer("what\r\n\r\n")).startsWith("HTTP/1.1 400");
    assertThat(client.rawAnswer("GET /%zz HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 400");
    assertThat(client.rawAnswer("DELETE /v1/posts/a?key=%e9 HTTP/1.0\r\n\r\n"))
        .contains("key must be percent-encoded UTF-8");
    String head = "POST /v1/batch HTTP/1.1\r\nHost: localhost\r\n";
    assertThat(client.rawAnswer(head + "Transfer-Encoding: chunked\r\n\r\nzz\r\n"))
        .startsWith("HTTP/1.1 400");
  }
}
