package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In a cluster with a store, matchers lose their disks while posts come and go. */
class RebuildIT {
  private static final String LAYOUT =
      "--stores 1 --matchers 3 --routers 1 --gateways 1 --set store_shards=2"
          + " --set checkpoint_millis=2000 --set group_subscriptions=50";

  @Test
  void everyGroupComesBackAndNoClientIsToldAnythingWrong() throws Exception {
    try (var cluster = Cluster.start("rebuild", LAYOUT);
        var load = new Load(cluster)) {
      cluster.insist("POST", "/v1/planner/pause", "");
      load.recorder.trade(100);
      load.awaitService();
      splitAheadOfTheMatchers(cluster);
      load.awaitService();

      List<NodeProcess> matchers = cluster.withRole("matcher");
      for (NodeProcess matcher : matchers) {
        matcher.kill();
        matcher.wipe();
      }
      for (NodeProcess matcher : matchers) {
        matcher.start();
      }
      cluster.awaitStatus("a rebuild", _ -> !load.history.rebuilds.isEmpty());
      cluster.awaitHealthy();
      load.awaitService();

      load.assertPromisesKept();
      assertThat(load.history.removals).isNotEmpty();
    }
  }

  /** With their only router frozen, no matcher reaches the split, and the parents stay on offer. */
  private static void splitAheadOfTheMatchers(Cluster cluster) throws Exception {
    NodeProcess router = cluster.node("router-1");
    JsonNode before =
        cluster.awaitStatus(
            "groups that are too large",
            status ->
                status.path("healthy").asBoolean()
                    && total(status, "copies_durable") == total(status, "copies")
                    && total(status, "subscriptions") > 50 * total(status, "copies"));
    router.pause();
    cluster.insist("POST", "/v1/planner/resume", "");
    int groups = before.path("groups").asInt();
    cluster.awaitStatus("a split", status -> status.path("groups").asInt() > groups);
    cluster.awaitDown(router);
    cluster.awaitStatus("every group", status -> total(status, "groups_without_copy") == 0);
    router.resume();
  }

  private static long total(JsonNode status, String figure) {
    return status.path("nodes").findValues(figure).stream().mapToLong(JsonNode::asLong).sum();
  }
}
