package org.nearwatch.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Batches whose first request to the log is answered only when it is sent again. */
@Timeout(90)
class BatchOrderTest {
  private static String post(String id, String text) {
    return "{'op':'post','id':'%s','lat':0,'lon':0,'text':'%s'}\n"
        .formatted(id, text)
        .replace('\'', '"');
  }

  @Test
  void aLineThatTheLogLetOthersPassIsRefusedSingly() throws Exception {
    List<JsonNode> answers = answersAfterLoss(post("taken", "other") + post("marked", "bike"));

    assertThat(answers.getFirst().at("/error/status").asInt()).isEqualTo(503);
    assertThat(answers.getFirst().at("/error/singly").asBoolean()).isTrue();
    assertThat(answers.getLast().has("position")).isTrue();
  }

  @Test
  void noLaterPieceIsSentAfterALineInDoubtThoughDuplicatesFollowIt() throws Exception {
    String longPost = post("long", "sofa ".repeat(3000));
    String batch =
        longPost + post("marked", "bike") + post("taken", "other") + longPost.repeat(100);

    List<JsonNode> answers = answersAfterLoss(batch + post("last", "bike"));

    assertThat(answers.get(2).at("/error/status").asInt()).isEqualTo(503);
    assertThat(answers.get(2).at("/error/singly").asBoolean()).isFalse();
    assertThat(answers.getLast().at("/error/status").asInt()).isEqualTo(503);
  }

  private static List<JsonNode> answersAfterLoss(String batch) throws Exception {
    try (var cluster = new TestCluster(null, TestCluster.ROOMY);
        var client = new Client(cluster, null)) {
      client.post("/v1/batch", post("taken", "first")).expect(200);
      cluster.loseAnswerTo("marked");
      return client.post("/v1/batch", batch).lines();
    }
  }
}
