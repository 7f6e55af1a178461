package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nearwatch.gateway.http.TestCluster.await;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.gateway.access.Right;
import org.nearwatch.runtime.Durably;
import org.nearwatch.runtime.KeyMaker;

@Timeout(120)
class SecurityTest {
  private static Keys keys;
  private static TestCluster cluster;
  private static Client client;
  private static String id;
  private static String readToken;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    keys = KeyMaker.make(folder.resolve("keys"), List.of("127.0.0.1"));
    for (Right right : Right.OF_FILES) {
      assertThat(keys.tokens(right.label())).isNotEmptyFile();
      Files.writeString(keys.tokens(right.label()), right.label() + "\n");
    }
    cluster = new TestCluster(keys, TestCluster.ROOMY);
    SslContextBuilder trust = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    var tls = (JdkSslContext) trust.trustManager(keys.authority().toFile()).build();
    client = new Client(cluster, tls.context());
    id = client.subscribe("bike", 1, bearer("subscribe"));
    readToken = readToken(3600);
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void aKeyThatIsNotTheCertificatesIsRefusedAtTheStart(@TempDir Path folder) throws IOException {
    Keys other = KeyMaker.make(folder.resolve("keys"), List.of("127.0.0.1"));
    Files.write(other.apiKey(), Files.readAllBytes(keys.apiKey()));
    assertThatThrownBy(() -> ApiTls.load(other)).hasMessageContaining("api.key must be the key of");
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"HEALTH", "READY"})
  void aRouteRefusesEveryCredentialButItsOwnAndTheOperators(Endpoint endpoint) {
    String path =
        endpoint
            .template
            .replace("{id}", id)
            .replace("{name}", "matcher-1")
            .replace("{groups}", "1");
    assertThat(client.call(endpoint.method, path, "").expect(401).header("www-authenticate"))
        .isEqualTo("Bearer realm=\"nearwatch\"");
    client.call(endpoint.method, path, "", bearer("wrong")).expect(401);
    client.call(endpoint.method, path, "", bearer(readToken)).expect(401);
    if (endpoint != Endpoint.RESULT && endpoint != Endpoint.EVENTS) {
      client.call(endpoint.method, path + "?token=" + readToken, "").expect(401);
    }
    // A caller who is let in gets as far as the unknown parameter, and so changes nothing.
    for (Right right : Right.OF_FILES) {
      boolean allowed = right == Right.OPERATE || endpoint.rights.contains(right);
      client
          .call(endpoint.method, path + "?probe", "", bearer(right.label()))
          .expect(allowed ? 400 : 403);
    }
  }

  @Test
  void probesAndThePageNeedNoToken() {
    client.get("/healthz").expect(200);
    client.get("/readyz").expect(200);
    client.get("/sample.html").expect(200);
  }

  @Test
  void eachLineOfABatchNeedsItsOwnRight() {
    String lines =
        """
        {"op":"post","lat":0,"lon":0,"text":"x"}
        {"op":"subscribe","lat":0,"lon":0,"keywords":["x"],"k":1}
        {"op":"unsubscribe","id":"%s"}
        """
            .formatted(client.subscribe("x", 1, bearer("operate")));
    assertThat(errors(lines, "post")).containsExactly(0, 403, 403);
    assertThat(errors(lines, "subscribe")).containsExactly(403, 0, 0);
    assertThat(errors(lines, "operate")).containsExactly(0, 0, 0);
  }

  @Test
  void aReadTokenShowsOnlyItsSubscriptionAndIsNeverEchoed() {
    client.get("/v1/subscriptions/" + id + "?token=" + readToken).expect(200);
    String other = client.subscribe("bike", 1, bearer("subscribe"));
    for (String path : List.of(other, other + "/events", id + "/nothing")) {
      Client.Answer answer = client.get("/v1/subscriptions/" + path + "?token=" + readToken);
      assertThat(answer.status()).isIn(401, 404);
      assertThat(answer.body()).doesNotContain(readToken);
    }
  }

  @Test
  void aTokenForSeveralShowsJustThoseAndIsNeverEchoed() throws Exception {
    cluster.raiseLevel();
    String second = client.subscribe("bike", 1, bearer("subscribe"));
    String other = client.subscribe("bike", 1, bearer("subscribe"));
    String body = "{\"subscriptions\":[\"%s\",\"%s\"]}".formatted(id, second);
    await(
        "the level",
        () -> client.call("POST", "/v1/tokens", body, bearer("subscribe")).status() == 200);
    String token =
        client.call("POST", "/v1/tokens", body, bearer("subscribe")).json().get("token").asText();

    try (var stream = client.stream("GET", "/v1/events?token=" + token, "")) {
      assertThat(List.of(stream.next("result"), stream.next("result")))
          .map(result -> result.get("id").asText())
          .containsExactlyInAnyOrder(id, second);
    }
    client.get("/v1/subscriptions/" + second + "?token=" + token).expect(200);
    client.get("/v1/subscriptions/" + other + "?token=" + token).expect(401);
    client.get("/v1/subscriptions/" + id + "/explain?post=p&token=" + token).expect(401);
    for (String altered : List.of(token.replace(second, other), token.replace(second + ".", ""))) {
      client.get("/v1/events?token=" + altered).expect(401);
    }
    assertThat(client.get("/v1/" + token).expect(404).body()).doesNotContain(id);
    for (String bad : List.of("{}", body.replace("]", "],\"ttl_s\":0"))) {
      client.call("POST", "/v1/tokens", bad, bearer("subscribe")).expect(400);
    }
    client.call("POST", "/v1/tokens", body.replace(id, "s.s"), bearer("subscribe")).expect(404);
  }

  @Test
  void aSubscribeTokenCannotListAnOwnersSubscriptions() {
    assertThat(client.get("/v1/subscriptions?owner=1001", bearer("subscribe")).expect(403).body())
        .contains("needs a token to list");
  }

  @Test
  void aListTokenCannotListEverybodysSubscriptions() {
    assertThat(client.get("/v1/subscriptions", bearer("list")).expect(403).body())
        .contains("needs a token to operate");
  }

  /** A bearer token that the gateway knows, and that is long enough to be masked. */
  private static String longToken() throws Exception {
    String secret = "nwq0ZkT3-v_8LmPb2XcYe7RuHs5JdGa9Wf";
    Durably.replace(keys.tokens("list"), "list\n" + secret);
    await("the token", () -> client.get("/metrics", bearer(secret)).status() == 403);
    return secret;
  }

  @Test
  void noErrorRepeatsAMisplacedToken() throws Exception {
    String secret = longToken();
    String result = "/v1/subscriptions/" + id;
    for (String token : List.of(secret, readToken)) {
      List<Client.Answer> answers = new ArrayList<>();
      for (String target :
          List.of(
              result + "?min_position=1?token=" + token,
              result + "?min_position=1%3Ftoken%3D" + token,
              result + "?min_position=" + token,
              result + "?min_position=" + "9".repeat(39) + "," + token,
              result + "?run=" + token,
              result + "?" + token,
              result + "&token=" + token,
              "/v1/subscriptions/" + token,
              "/v1/" + token)) {
        answers.add(client.get(target, bearer("subscribe")));
      }
      answers.add(client.get(result + "/events?token=" + readToken, "Last-Event-ID", token));
      answers.add(client.get(result, "Origin", token));
      assertThat(answers)
          .allMatch(answer -> answer.status() >= 400)
          .map(Client.Answer::body)
          .noneMatch(body -> body.contains(token.substring(0, 15)));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"?token", "?min_position=1", "?min_position=123456789012345678901234567890"})
  void noErrorRepeatsATokenThatIsGluedToOtherLetters(String query) throws Exception {
    String secret = longToken();
    String target = "/v1/subscriptions/" + id + query + secret;

    String error = client.get(target, bearer("subscribe")).expect(400).body();

    assertThat(error).as("the error's text").doesNotContain(secret.substring(0, 15));
  }

  @Test
  void noErrorRepeatsATokenThatIsAnIdInABatch() throws Exception {
    String secret = longToken();
    String line = "{\"op\":\"unsubscribe\",\"id\":\"" + secret + "\"}\n";

    String answer = client.call("POST", "/v1/batch", line, bearer("subscribe")).expect(200).body();

    assertThat(answer).contains("\"error\"");
    assertThat(answer).as("the error's text").doesNotContain(secret.substring(0, 15));
  }

  @Test
  void aWriteThatWasOpenedBeforeItsTokenWasRevokedStoresNothing() throws Exception {
    String own = client.subscribe("sofa", 1, bearer("subscribe"));
    String line = "{\"op\":\"post\",\"lat\":0,\"lon\":0,\"text\":\"sofa\"}\n";
    Durably.replace(keys.tokens("post"), "post\nleaked\n");
    await("the token", () -> client.get("/metrics", bearer("leaked")).status() == 403);
    try (Socket socket =
        client.raw(
            "POST /v1/batch HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer leaked\r\n"
                + "Expect: 100-continue\r\nContent-Length: %d\r\n\r\n%s"
                    .formatted(2 * line.length(), line))) {
      var answer = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      assertThat(answer.readLine() + answer.readLine()).isEqualTo("HTTP/1.1 100 Continue");
      Durably.replace(keys.tokens("post"), "post\n");
      await("its removal", () -> client.get("/metrics", bearer("leaked")).status() == 401);
      socket.getOutputStream().write(line.getBytes(UTF_8));
      assertThat(answer.readLine()).contains("401");
    }
    assertThat(client.get("/v1/subscriptions/" + own, bearer("subscribe")).expect(200).body())
        .doesNotContain("distance_m");
  }

  @Test
  void aStreamEndsWhenItsTokenExpires() throws IOException {
    String events = "/v1/subscriptions/" + id + "/events?token=" + readToken(4);
    try (Client.Stream stream = client.stream("GET", events, "")) {
      assertThat(stream.next("result")).isNotNull();
      assertThat(stream.next("end")).isNull();
    }
    client.get(events).expect(401);
  }

  @Test
  void aStreamOfChangesEndsWhenItsTokenIsRemoved() throws Exception {
    Durably.replace(keys.tokens("changes"), "changes\nbrief\n");
    await("the token", () -> client.get("/v1/changes?probe", bearer("brief")).status() == 400);
    try (Client.Stream stream = client.stream("GET", "/v1/changes", "", bearer("brief"))) {
      assertThat(stream.next("progress")).isNotNull();
      Durably.replace(keys.tokens("changes"), "changes\n");
      assertThat(stream.next("end")).isNull();
    }
  }

  @Test
  void aStreamIsClosedByTheReadingThatRemovesItsToken() throws Exception {
    String own = client.subscribe("lamp", 1, bearer("subscribe"));
    String path = "/v1/subscriptions/" + own;
    Durably.replace(keys.tokens("subscribe"), "subscribe\nold\n");
    await("the token", () -> client.get(path, bearer("old")).status() == 200);
    try (Client.Stream stream = client.stream("GET", path + "/events", "", bearer("old"))) {
      assertThat(stream.next("result")).isNotNull();
      Durably.replace(keys.tokens("subscribe"), "subscribe\n");
      await("its removal", () -> client.get(path, bearer("old")).status() == 401);
      Durably.replace(keys.tokens("subscribe"), "subscribe\nnew\n");
      await("a later reading", () -> client.get(path, bearer("new")).status() == 200);
      client.post("/v1/posts", "{\"lat\":0,\"lon\":0,\"text\":\"lamp\"}", bearer("post"));
      assertThat(stream.next("result")).isNull();
    }
  }

  @Test
  void aTokenFileThatCannotBeReadIsAProblemOfTheCluster() throws Exception {
    Files.writeString(keys.tokens("scrape"), "scrape", UTF_16);
    await(
        "the problem",
        () -> client.get("/v1/cluster", bearer("operate")).body().contains("read scrape.tokens"));
    Durably.replace(keys.tokens("scrape"), "scrape\n");
  }

  @Test
  void tokensRotateWithoutARestart() throws Exception {
    Durably.replace(keys.tokens("post"), "post\nnext\n");
    await("the new token", () -> client.post("/v1/batch", "", bearer("next")).status() == 200);
    Durably.replace(keys.tokens("post"), "post\n");
    await("its removal", () -> client.post("/v1/batch", "", bearer("next")).status() == 401);
  }

  @Test
  void plainHttpIsNotServed() throws IOException {
    try (var plain = new Client(cluster, null)) {
      assertThat(plain.rawAnswer("GET /healthz HTTP/1.0\r\n\r\n")).doesNotContain("HTTP");
    }
  }

  @Test
  void withoutKeysItWillNotListenOffLoopback() {
    var everywhere = new NodeSpec("g", Role.GATEWAY, "g", new Address("0.0.0.0", 7000), 0);
    assertThatThrownBy(
            () ->
                new HttpFront(
                    null, null, everywhere, null, List.of(), null, HttpFront.Warmth.BY_NEED))
        .hasMessageContaining("only on loopback");
  }

  private static List<Integer> errors(String lines, String token) {
    return client.post("/v1/batch", lines, bearer(token)).expect(200).lines().stream()
        .map(line -> line.at("/error/status").asInt())
        .toList();
  }

  private static String readToken(int seconds) {
    String path = "/v1/subscriptions/" + id + "/token?ttl_s=" + seconds;
    return client.post(path, "", bearer("subscribe")).expect(200).json().get("token").asText();
  }

  private static String[] bearer(String token) {
    return new String[] {"Authorization", "Bearer " + token};
  }
}
