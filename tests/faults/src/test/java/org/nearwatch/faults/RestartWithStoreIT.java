package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nearwatch.faults.history.RunHistory;

/** Every node of a cluster with a store is killed at once, while posts come and go. */
class RestartWithStoreIT {
  private static final String LAYOUT =
      "--stores 2 --matchers 2 --routers 1 --gateways 1 --set store_shards=2"
          + " --set checkpoint_millis=2000 --set group_subscriptions=150";

  @Test
  void noPostIsLostOrComesBackAndResultsStayExact() throws Exception {
    try (var cluster = Cluster.start("restart-with-store", LAYOUT);
        var load = new Load(cluster)) {
      load.trade();
      load.awaitTrade();
      for (NodeProcess store : cluster.withRole("store")) {
        cluster.awaitNode(store, "to checkpoint", it -> it.path("checkpoints_total").asInt() > 4);
      }

      cluster.restartAll();
      load.awaitTrade();
      cluster.awaitHealthy();

      load.assertPromisesKept();
      assertThat(load.history.removals)
          .extracting(RunHistory.Removal::reason)
          .contains("withdrawn", "replaced", "expired");
    }
  }
}
