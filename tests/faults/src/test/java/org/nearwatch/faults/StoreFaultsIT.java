package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.faults.history.RunHistory;

/** Store nodes die and lose their disks, and then all nodes restart, while posts come and go. */
class StoreFaultsIT {
  private static final String LAYOUT =
      "--stores 2 --matchers 2 --routers 1 --gateways 2 --set store_shards=4"
          + " --set checkpoint_millis=2000";

  @Test
  void noPostIsLostOrComesBackAndResultsStayExact() throws Exception {
    try (var cluster = Cluster.start("store-faults", LAYOUT);
        var load = new Load(cluster)) {
      List<NodeProcess> stores = cluster.withRole("store");
      NodeProcess first = stores.getFirst();
      NodeProcess second = stores.getLast();
      load.trade();
      load.awaitTrade();
      cluster.awaitNode(first, "to checkpoint", node -> node.path("checkpoints_total").asInt() > 8);
      first.backUp();

      second.kill();
      load.awaitTrade();
      second.wipe();
      second.start();
      JsonNode refilled = Cluster.entry(cluster.awaitHealthy(), second);

      // All now rests on the copies that were fetched.
      first.kill();
      load.awaitTrade();
      second.kill();
      first.restoreBackup();
      first.start();
      load.awaitTrade();
      second.start();
      JsonNode status = cluster.awaitHealthy();
      cluster.restartAll();
      load.awaitTrade();
      cluster.awaitHealthy();
      load.assertPromisesKept();

      assertThat(refilled.path("copies_fetched_total").asInt()).as("fetched").isPositive();
      assertThat(status.findValues("fills_total")).as("fills").anyMatch(it -> it.asInt() > 0);
      assertThat(load.history.removals)
          .extracting(RunHistory.Removal::reason)
          .contains("withdrawn", "replaced", "expired");
    }
  }
}
