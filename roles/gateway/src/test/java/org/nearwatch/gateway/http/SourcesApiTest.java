package org.nearwatch.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SourcesApiTest {
  private static final String FENCE = "Nearwatch-Fence";
  private static final String POST = "\"lat\":0,\"lon\":0,\"text\":\"bike\"}";

  private final TestCluster cluster = new TestCluster(null, TestCluster.ROOMY);
  private final Client client = new Client(cluster, null);

  SourcesApiTest() throws IOException {}

  @AfterEach
  void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void beforeTheFinalizeFencesAreIgnoredAndClaimsSaySo() {
    client.postAt(0, "bike", FENCE, "load@1000000");
    assertThat(client.post("/v1/sources/load/claim", "{}").expect(409).body())
        .contains("\"unfinalized\":true", "nearwatch finalize");
    assertThat(client.get("/v1/sources/load").expect(409).body()).contains("\"unfinalized\":true");
  }

  @Test
  void aClaimFencesRequestsAndLines() {
    cluster.raiseLevel();
    long before = client.postAt(0, "bike", FENCE, "load@0");
    long epoch = claim("{}").expect(200).json().get("epoch").asLong();

    JsonNode refusal =
        client.post("/v1/posts", "{" + POST, FENCE, "load@" + before).expect(409).json();
    assertThat(refusal.path("fenced").asBoolean()).isTrue();
    assertThat(refusal.path("position").asLong()).isEqualTo(epoch);
    String batch =
        "{\"op\":\"post\",%s\n{\"op\":\"post\",\"fence\":\"load@%d\",%s"
            .formatted(POST, epoch, POST);
    assertThat(client.post("/v1/batch", batch, FENCE, "load@0").expect(200).lines())
        .satisfiesExactly(
            line -> assertThat(line.at("/error/fenced").asBoolean()).isTrue(),
            line -> assertThat(line.path("position").asLong()).isEqualTo(epoch + 1));
  }

  @Test
  void aClaimCanBeRetriedAndMadeOnACondition() {
    cluster.raiseLevel();
    JsonNode unclaimed = client.get("/v1/sources/load").expect(200).json();
    assertThat(unclaimed.get("epoch").asLong()).isZero();
    String since = "\"since\":" + unclaimed.get("position") + "}";
    JsonNode epoch = claim("{\"key\":\"k\"," + since).expect(200).json().get("epoch");

    assertThat(claim("{\"key\":\"k\"," + since).expect(200).json())
        .hasToString("{\"source\":\"load\",\"epoch\":" + epoch + ",\"duplicate\":true}");
    assertThat(claim("{" + since).expect(409).body()).contains("\"fenced\":true");
    assertThat(claim("{\"key\":\"k\",\"since\":0,\"age_ms\":9}").expect(200).json())
        .hasToString("{\"source\":\"load\",\"epoch\":" + epoch + ",\"duplicate\":true}");
    assertThat(client.post("/v1/sources/other/claim", "{\"key\":\"k\"}").expect(409).body())
        .doesNotContain("fenced");
    assertThat(client.get("/v1/sources/load").json().get("epoch")).isEqualTo(epoch);
  }

  @Test
  void aSourceTellsHowLongAgoItsJobBegan() {
    cluster.raiseLevel();
    claim("{\"age_ms\":-1}").expect(400);
    claim("{\"age_ms\":3600000}").expect(200);
    assertThat(client.get("/v1/sources/load").expect(200).json().get("age_ms").asLong())
        .isBetween(3_600_000L, 7_200_000L);
  }

  @Test
  void aSourceTellsTheTimeOfDayThatItsLastClaimNamed() {
    cluster.raiseLevel();
    assertThat(client.get("/v1/sources/load").expect(200).json().has("began_by_ms")).isFalse();
    claim("{\"began_by_ms\":-1}").expect(400);
    claim("{\"began_by_ms\":1800000000000}").expect(200);
    assertThat(client.get("/v1/sources/load").expect(200).json().get("began_by_ms").asLong())
        .isEqualTo(1_800_000_000_000L);
  }

  @Test
  void aSourceTellsWhatHasHappenedToTheLogSinceARun() throws IOException {
    cluster.raiseLevel();
    String path =
        "/v1/sources/load?run=" + client.get("/v1/sources/load").json().get("run").asText();
    client.postAt(0, "bike", FENCE, "load@0");
    JsonNode same = client.get(path).expect(200).json();
    assertThat(same.get("since_run").asText()).isEqualTo("same_leader");

    cluster.restartLog(0);

    assertThat(client.get(path).json().get("since_run").asText()).isEqualTo("new_leader");
    String later = client.get(path).json().get("run").asText();
    client.get("/v1/sources/load?run=7").expect(400);
    try (var other = new TestCluster(null, TestCluster.ROOMY);
        var reader = new Client(other, null)) {
      other.raiseLevel();
      other.restartLog(5_000_000);
      assertThat(reader.get("/v1/sources/load?run=" + later).json().get("since_run").asText())
          .isEqualTo("lost");
    }
  }

  @Test
  void aFenceThatCannotBeReadIsRefused() {
    for (String bad : new String[] {"load", "@1", "load@-1", "a b@1", "a@1, b@2", ""}) {
      assertThat(client.post("/v1/posts", "{" + POST, FENCE, bad).expect(400).body())
          .contains("Nearwatch-Fence must be SOURCE@POSITION");
    }
    client.post("/v1/posts", "{" + POST, FENCE, "a@0", FENCE, "b@0").expect(400);
    client.get("/v1/sources/" + "a".repeat(129)).expect(400);
  }

  private Client.Answer claim(String body) {
    return client.post("/v1/sources/load/claim", body);
  }
}
