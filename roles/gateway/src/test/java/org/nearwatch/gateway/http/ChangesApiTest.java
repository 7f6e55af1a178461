package org.nearwatch.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ChangesApiTest {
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
  void aChangeHasTheWholeOrderAndOnlyTheNewMatches() throws IOException {
    String id = client.subscribe("bike", 2);
    long old = client.postAt(0.002, "old bike");
    try (Client.Stream stream = client.stream("GET", "/v1/changes?every_ms=0", "")) {
      assertThat(stream.headers().firstValueAsLong("Nearwatch-After")).hasValue(old);
      assertThat(stream.next("progress").get("position").asLong()).isEqualTo(old);
      long fresh = client.postAt(0.001, "new bike");

      JsonNode change = stream.next("change");
      assertThat(change.get("id").asText()).isEqualTo(id);
      assertThat(change.get("order").toString()).isEqualTo("[" + fresh + "," + old + "]");
      assertThat(change.get("added")).hasSize(1);
      var read = (ObjectNode) client.get("/v1/subscriptions/" + id).json().at("/matches/0");
      assertThat(change.at("/added/0")).isEqualTo(read.put("cause", "new"));
      assertThat(change.has("owner")).isFalse();
      assertThat(stream.next("progress").get("position").asLong()).isEqualTo(fresh);
      assertThat(stream.next("progress").get("position").asLong()).as("at rest").isEqualTo(fresh);
    }
  }

  @Test
  void aChangeNamesItsOwnerOnOneLine() throws IOException {
    String body =
        "{\"lat\":0,\"lon\":0,\"keywords\":[\"desk\"],\"k\":1,\"owner\":\"\\\"é\\u2028\"}";
    client.post("/v1/subscriptions", body).expect(201);
    long post = client.postAt(0, "desk");

    try (Client.Stream stream = client.stream("GET", "/v1/changes?after=" + (post - 1), "")) {
      String data =
          stream
              .lines()
              .lines()
              .filter(line -> line.startsWith("data: {\"id\""))
              .findFirst()
              .orElseThrow();
      assertThat(data).doesNotContain("\u2028");
      assertThat(OpenApi.parse(data.substring(6)).get("owner").asText()).isEqualTo("\"é\u2028");
    }
  }

  @Test
  void aClientThatComesBackWithTheLastEventIdMissesNothing() throws IOException {
    List<String> ids = List.of(client.subscribe("lamp", 1), client.subscribe("lamp", 1));
    String lastId;
    long post;
    try (Client.Stream stream = client.stream("GET", "/v1/changes?every_ms=0", "")) {
      stream.next("progress");
      post = client.postAt(0, "lamp");
      Stream<String> lines = stream.lines().lines();
      lastId =
          lines
              .dropWhile(line -> !line.equals("event: change"))
              .skip(1)
              .findFirst()
              .orElseThrow()
              .substring("id: ".length());
    }

    assertThat(changedBy(post, "", "Last-Event-ID", lastId)).hasSameElementsAs(ids);
    assertThat(changedBy(post, "?lastEventId=" + lastId)).hasSameElementsAs(ids);
    assertThat(changedBy(post, "?after=" + lastId)).hasSameElementsAs(ids);
    assertThat(changedBy(post, "?after=0", "Last-Event-ID", "" + post)).isEmpty();
    assertThat(changedBy(post, "?after=" + post, "Last-Event-ID", lastId)).hasSameElementsAs(ids);
    assertThat(client.get("/v1/changes", "Last-Event-ID", "x").expect(400).body())
        .contains("Last-Event-ID");
  }

  /** The subscriptions that a stream names before its progress at a position. */
  private static List<String> changedBy(long position, String query, String... headers)
      throws IOException {
    try (Client.Stream stream = client.stream("GET", "/v1/changes" + query, "", headers)) {
      return stream
          .lines()
          .lines()
          .takeWhile(line -> !line.startsWith("data: {\"position\":" + position + ","))
          .filter(line -> line.startsWith("data: {\"id\""))
          .map(line -> OpenApi.parse(line.substring(6)).get("id").asText())
          .toList();
    }
  }

  @Test
  void thePartsTogetherHaveEachSubscriptionOnce() throws IOException {
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      ids.add(client.subscribe("sofa", 1));
    }
    long after = client.postAt(0, "sofa") - 1;

    List<String> seen = new ArrayList<>();
    for (int part = 0; part < 3; part++) {
      seen.addAll(changedBy(after + 1, "?after=" + after + "&part=" + part + "/3"));
    }
    assertThat(seen).containsExactlyInAnyOrderElementsOf(ids);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "part=1/1",
        "part=0/0",
        "part=1",
        "part=-1/2",
        "part=0/65537",
        "after=x",
        "every_ms=-1"
      })
  void aBadValueIsNamed(String query) {
    assertThat(client.get("/v1/changes?" + query).expect(400).json().get("detail").asText())
        .startsWith(query.substring(0, query.indexOf('=')));
  }
}
