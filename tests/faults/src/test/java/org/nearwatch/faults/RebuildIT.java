package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;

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
      load.recorder.trade(100);
      load.awaitService();
      cluster.awaitStatus(
          "a split",
          status -> status.findValues("splits_total").stream().anyMatch(it -> it.asInt() > 0));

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
}
