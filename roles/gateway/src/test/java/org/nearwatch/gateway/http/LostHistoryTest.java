package org.nearwatch.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.gateway.http.TestCluster.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Two clusters from one seed are the same until each has a leader of its own, like a cluster and
 * what becomes of its old disks. Clients of the one that is lost then come to the other.
 */
@Timeout(120)
class LostHistoryTest {
  private static final String SUBSCRIPTIONS = "/v1/subscriptions/";

  private TestCluster cluster;
  private Client client;
  private String shared;
  private String lostId;
  private long lostAt;
  private String lostRun;

  @BeforeEach
  void part() throws Exception {
    try (var lost = new TestCluster(null, TestCluster.ROOMY);
        var before = new Client(lost, null)) {
      shared = before.subscribe("bike", 2);
      before.postAt(1, "bike of both");
      // Far more draws than real time can put between the two clusters.
      lost.restartLog(5_000_000);
      lostId = before.subscribe("bike", 1);
      lostAt = before.postAt(2, "lost bike");
      try (var stream = watch(before, shared, "")) {
        lostRun = stream.next("progress").get("run").asText();
      }
    }
    cluster = new TestCluster(null, TestCluster.ROOMY);
    client = new Client(cluster, null);
    assertThat(client.subscribe("bike", 2)).isEqualTo(shared);
    client.postAt(1, "bike of both");
    cluster.restartLog(2);
  }

  @AfterEach
  void close() {
    client.close();
    cluster.close();
  }

  @Test
  void aWatchFromAPositionThatWasUsedAgainGetsEverythingAndTheClusterSaysSo() throws Exception {
    usePositionsAgain();
    String resume =
        ",\"known_at\":%d,\"min_position\":%1$d,\"run\":\"%s\"".formatted(lostAt, lostRun);

    try (var stream = watch(client, shared, resume)) {
      assertThat(stream.headers().firstValue(Exchange.AFRESH)).isPresent();
      assertThat(texts(stream.next("result").get("added")))
          .containsExactly("bike of both", "new bike");
    }
    await("the problem", this::saysHistoryIsLost);
    assertThat(client.get("/metrics").body())
        .containsPattern("nearwatch_node_lost_history\\{.*} 1");

    cluster.leap();
    await("the end of the problem", () -> !saysHistoryIsLost());
  }

  @Test
  void aProofStandsUntilItIsDismissedAndMeanwhileNoPositionIsTrustedWithoutItsRun()
      throws Exception {
    usePositionsAgain();
    cluster.raiseLevel();
    client.get(SUBSCRIPTIONS + lostId).expect(410);
    await("the problem", this::saysHistoryIsLost);

    try (var changes = client.stream("GET", "/v1/changes?after=" + lostAt, "");
        var watch = watch(client, shared, ",\"known_at\":" + lostAt)) {
      client.postAt(2, "last bike");
      assertThat(texts(changes.next("change").get("added"))).contains("bike of both");
      assertThat(texts(watch.next("result").get("added"))).contains("bike of both");
    }

    cluster.skip(1000);
    client.post("/v1/cluster/dismiss-loss", "").expect(200);
    await("the end of the problem", () -> !saysHistoryIsLost());
  }

  @Test
  void noCallWaitsForALostPositionThatTheFeedHasNotReached() throws IOException {
    String from = "?run=" + lostRun + "&min_position=" + lostAt;
    assertThat(texts(client.get(SUBSCRIPTIONS + shared + from).expect(200).json().get("matches")))
        .containsExactly("bike of both");
    String events = SUBSCRIPTIONS + shared + "/events?run=" + lostRun;
    try (var stream = client.stream("GET", events, "", "Last-Event-ID", "" + lostAt)) {
      assertThat(texts(stream.next("result").get("matches"))).containsExactly("bike of both");
    }
  }

  @Test
  void aReaderOfChangesGetsEveryMatchAgainAndOneOfTheFeedIsRefused() throws IOException {
    usePositionsAgain();
    String from = "?after=" + lostAt + "&run=" + lostRun;
    try (var stream = client.stream("GET", "/v1/changes" + from, "")) {
      JsonNode change = stream.next("change");
      assertThat(change.has("run")).isTrue();
      assertThat(texts(change.get("added"))).contains("new bike");
    }
    client.get("/v1/feed" + from).expect(410);
  }

  @Test
  void anEventSourceOnChangesComesBackWithItsLatestRun() throws IOException {
    cluster.raiseLevel();
    String url =
        "/v1/changes?after=0&run=" + client.get(SUBSCRIPTIONS + shared).header(Exchange.RUN);
    cluster.restartLog(0);
    String lastId = lastIdOfEventSource(url, client.postAt(3, "bike after an election"));
    client.postAt(2, "new bike");

    try (var stream = client.stream("GET", url, "", "Last-Event-ID", lastId)) {
      assertThat(texts(stream.next("change").get("added"))).containsExactly("new bike");
    }
  }

  @Test
  void anEventSourceFromALostHistoryGetsEveryMatchThoughItsUrlHasNoRun() throws IOException {
    usePositionsAgain();

    try (var stream =
        client.stream("GET", "/v1/changes", "", "Last-Event-ID", lostAt + "." + lostRun)) {
      assertThat(texts(stream.next("change").get("added"))).contains("bike of both");
    }
  }

  @Test
  void anEventSourceOnChangesIsToldToReturnWhereAProgramGets503() throws IOException {
    cluster.setLogPaused(true);

    client.get("/v1/changes").expect(503);
    assertThat(client.rawAnswer("GET /v1/changes HTTP/1.0\r\nAccept: text/event-stream\r\n\r\n"))
        .contains(" 200 OK")
        .containsPattern("\nretry: [0-9]+\n\n");
  }

  /** The id that it would come back with, once the feed has come to rest at a position. */
  private String lastIdOfEventSource(String url, long position) throws IOException {
    try (var stream = client.stream("GET", url, "", "Accept", "text/event-stream")) {
      while (stream.next("progress").get("position").asLong() < position) {}
      return stream
          .lines()
          .lines()
          .takeWhile(line -> !line.startsWith("event:"))
          .filter(line -> line.startsWith("id: "))
          .reduce("id: " + position, (_, later) -> later)
          .substring("id: ".length());
    }
  }

  @Test
  void aClientThatSendsNoRunIsCaughtWhileItsPositionIsPastTheEnd() throws IOException {
    try (var changes = client.stream("GET", "/v1/changes?after=" + lostAt, "");
        var watch = watch(client, shared, ",\"known_at\":" + lostAt)) {
      assertThat(texts(changes.next("change").get("added"))).containsExactly("bike of both");
      usePositionsAgain();
      assertThat(texts(watch.next("result").get("added")))
          .containsExactly("bike of both", "new bike");
    }
  }

  @Test
  void aLostIdIsNeverTakenForOneWithItsPositionPinAndKeyword() throws Exception {
    client.get(SUBSCRIPTIONS + lostId).expect(410);
    String twin = usePositionsAgain();

    assertThat(twin).isNotEqualTo(lostId);
    assertThat(client.get(SUBSCRIPTIONS + lostId).expect(410).body()).contains("was lost");
    try (var stream = watch(client, lostId, "")) {
      assertThat(stream.next("end").get("reason").asText()).isEqualTo("lost");
    }
    client.call("DELETE", SUBSCRIPTIONS + lostId, "").expect(200);
    client.get(SUBSCRIPTIONS + twin).expect(200);
    await("the problem", this::saysHistoryIsLost);
  }

  @Test
  void aRestartEndsNoStreamAndMakesNoClientStartOver() throws Exception {
    var read = client.get(SUBSCRIPTIONS + shared);
    String resume =
        ",\"known_at\":%s,\"min_position\":%1$s,\"run\":\"%s\""
            .formatted(read.json().get("position"), read.header(Exchange.RUN));
    try (var open = watch(client, shared, "")) {
      open.next("result");
      cluster.restartLog(0);
      client.postAt(3, "new bike");

      assertThat(texts(open.next("result").get("added"))).containsExactly("new bike");
    }
    try (var resumed = watch(client, shared, resume)) {
      assertThat(resumed.headers().firstValue(Exchange.AFRESH)).isEmpty();
      assertThat(texts(resumed.next("result").get("added"))).containsExactly("new bike");
    }
  }

  @Test
  void whatACallerMakesUpGetsItEverythingAndRaisesNoAlarm() {
    String ended = client.get(SUBSCRIPTIONS + shared).header(Exchange.RUN);
    cluster.restartLog(0);
    long end = client.postAt(3, "new bike");

    for (String from :
        List.of(
            "r" + "A".repeat(43) + "&min_position=1",
            "r" + shared.substring(1),
            ended + "&min_position=" + end,
            ended + "&min_position=" + (end + 1000))) {
      var answer = client.get(SUBSCRIPTIONS + shared + "?run=" + from).expect(200);
      assertThat(answer.header(Exchange.AFRESH)).as(from).isNotNull();
    }
    assertThat(client.get(SUBSCRIPTIONS + shared + "?run=7").expect(400).body()).contains("run");
    cluster.skip(3000);
    assertThat(saysHistoryIsLost()).isFalse();
  }

  private String usePositionsAgain() {
    String twin = client.subscribe("bike", 1);
    assertThat(client.postAt(3, "new bike")).isEqualTo(lostAt);
    return twin;
  }

  private boolean saysHistoryIsLost() {
    return client.get("/v1/cluster").json().get("problems").toString().contains("log lacks");
  }

  private static Client.Stream watch(Client client, String id, String more) {
    String body = "{\"subscriptions\":[\"%s\"],\"delta\":true%s}".formatted(id, more);
    return client.stream("POST", "/v1/watch", body);
  }

  private static List<String> texts(JsonNode matches) {
    return matches.findValuesAsText("text");
  }
}
