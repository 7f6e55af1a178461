package org.nearwatch.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;
import static org.nearwatch.faults.Programs.nearwatch;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.faults.record.ApiJson;

/** Store nodes as real processes, over TLS. */
class StoreNodesIT {
  private static final int POSTS = 100;

  @Test
  void aWipedStoreIsFetchedAgainAndThenServesAlone() throws Exception {
    Path dir = Programs.freshFolder("store-nodes");
    Path keys = dir.resolve("keys");
    Programs.run(nearwatch(List.of("keys", keys.toString())));
    String options =
        Cluster.SMALLEST + " --stores 2 --set checkpoint_millis=1000" + Cluster.FORGETFUL;
    try (var cluster = new Cluster(dir, Cluster.PORT, options, 256, keys)) {
      do {
        cluster.insist(
            "POST",
            "/v1/batch",
            "{\"op\":\"post\"," + fields("padding " + "x ".repeat(2000)) + "}\n");
      } while (cluster.answer("GET", "/v1/feed?after=0&limit=1", "").statusCode() != 410);
      for (int i = 0; i < POSTS; i++) {
        cluster.insist("PUT", "/v1/posts/p" + i, "{" + fields("bike " + i) + "}");
      }
      cluster.insist("DELETE", "/v1/posts/p0", "");
      cluster.insist(
          "PUT", "/v1/posts/p1", "{" + fields("old") + ",\"expires_at\":\"2001-01-01T00:00:00Z\"}");
      String subscribe =
          "{\"lat\":1,\"lon\":2,\"keywords\":[\"bike\"],\"k\":3,\"owner\":\"anna\",\"key\":\"a\"}";
      String id = cluster.insist("POST", "/v1/subscriptions", subscribe).path("id").asText();

      NodeProcess wiped = cluster.node("store-1");
      wiped.kill();
      cluster.awaitDown(wiped);
      wiped.wipe();
      wiped.start();
      cluster.awaitNode(wiped, "to fetch", node -> node.path("copies_fetched_total").asInt() == 4);
      cluster.awaitHealthy();
      cluster.node("store-2").kill();

      await("the expiry", () -> cluster.answer("GET", "/v1/posts/p1", "").statusCode() == 404);
      assertThat(cluster.answer("GET", "/v1/posts/p0", "").statusCode()).isEqualTo(404);
      for (int i = 2; i < POSTS; i++) {
        assertThat(cluster.insist("GET", "/v1/posts/p" + i, "").path("text").asText())
            .isEqualTo("bike " + i);
      }
      JsonNode listed =
          ApiJson.parse(cluster.answer("GET", "/v1/subscriptions?owner=anna", "").body());
      assertThat(listed.findValuesAsText("id")).containsExactly(id);
      cluster.awaitStatus(
          "the risk",
          status -> status.toString().contains("4 of 4 shards of the store have fewer"));

      String description = "--cluster=" + dir.resolve("description.json");
      Process backup =
          nearwatch(
                  List.of(
                      "backup", dir.resolve("backup").toString(), description, "--keys=" + keys))
              .start();
      assertThat(new String(backup.getInputStream().readAllBytes(), UTF_8))
          .contains("backed up 4 shards");
      assertThat(backup.waitFor()).isZero();
    }
  }

  private static String fields(String text) {
    return "\"lat\":1,\"lon\":2,\"text\":\"" + text + "\"";
  }
}
