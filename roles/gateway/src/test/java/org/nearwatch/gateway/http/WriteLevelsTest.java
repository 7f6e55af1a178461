package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A write follows the rules of the plan under which it is stored. */
@Timeout(90)
class WriteLevelsTest {
  private static final String POST = "{\"lat\":0,\"lon\":0,\"text\":\"iPhone 6s\"}";
  private static final String LINE = POST.replace("{", "{\"op\":\"post\",") + "\n";

  @Test
  void noWriteIsTakenBeforeTheFirstPlan() throws Exception {
    try (var cluster = TestCluster.unplanned();
        var client = new Client(cluster, null)) {
      assertThat(client.post("/v1/posts", POST).expect(503).body()).contains("no plan");
      assertThat(client.post("/v1/batch", LINE).expect(503).body()).contains("no plan");
    }
  }

  @Test
  void linesThatCameBeforeAFinalizeAreStoredWithTheNewWords() throws Exception {
    String head = "POST /v1/batch HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n";
    String length = "Expect: 100-continue\r\nContent-Length: " + 2 * LINE.length();
    try (var cluster = new TestCluster(null, TestCluster.ROOMY);
        var client = new Client(cluster, null)) {
      client.post("/v1/posts", POST).expect(201);
      try (Socket batch = client.raw(head + length + "\r\n\r\n" + LINE)) {
        assertThat(new String(batch.getInputStream().readNBytes(12), UTF_8)).endsWith("100");
        cluster.awaitEventLoops();
        cluster.raiseLevel();
        batch.getOutputStream().write(LINE.getBytes(UTF_8));

        assertThat(new String(batch.getInputStream().readAllBytes(), UTF_8))
            .containsPattern("(?s)position.*position")
            .doesNotContain("error");
      }

      assertNewWordsAfterTheFirst(cluster, 3);
    }
  }

  @Test
  void aPostIsSplitAgainIfTheFinalizeOvertakesItOnItsWayToTheLog() throws Exception {
    try (var cluster = new TestCluster(null, TestCluster.ROOMY);
        var client = new Client(cluster, null)) {
      client.post("/v1/posts", POST).expect(201);
      cluster.raiseLevelUnheard();

      client.post("/v1/posts", POST).expect(201);

      assertNewWordsAfterTheFirst(cluster, 2);
    }
  }

  private static void assertNewWordsAfterTheFirst(TestCluster cluster, int posts)
      throws InterruptedException {
    TestCluster.await("the posts", () -> cluster.wordsOfPosts.size() >= posts);
    List<String> words = cluster.wordsOfPosts;
    assertThat(words).hasSize(posts);
    assertThat(words.subList(1, posts)).doesNotContain(words.getFirst());
  }
}
