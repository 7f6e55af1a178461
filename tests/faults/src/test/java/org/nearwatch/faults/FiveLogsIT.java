package org.nearwatch.faults;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Two of five log nodes are harmed at a time, and one of them is always the leader. */
class FiveLogsIT {
  @Test
  void anyTwoMayBeDownRestartOrLoseTheirDisks() throws Exception {
    try (var cluster = Cluster.start("five-logs", Cluster.SMALLEST + " --logs 5");
        var load = new Load(cluster)) {
      load.awaitService();

      List<NodeProcess> wiped = killTwo(cluster);
      load.awaitService();
      for (NodeProcess node : wiped) {
        node.wipe();
        node.start();
      }
      cluster.awaitHealthy();
      for (NodeProcess node : cluster.withRole("log")) {
        node.backUp();
      }

      List<NodeProcess> stopped = killTwo(cluster);
      stopped.getFirst().start();
      cluster.awaitNode(
          stopped.getFirst(),
          "to be ready beside a dead node",
          node -> node.path("up").asBoolean() && node.path("ready").asBoolean());
      load.awaitService();
      stopped.getLast().start();

      for (NodeProcess node : killTwo(cluster)) {
        node.restoreBackup();
        node.start();
      }
      load.awaitService();
      cluster.awaitHealthy();
      load.assertPromisesKept();
    }
  }

  private static List<NodeProcess> killTwo(Cluster cluster) throws Exception {
    List<NodeProcess> logs = cluster.withRole("log");
    NodeProcess leader = cluster.busiest("log");
    List<NodeProcess> both = List.of(leader, logs.get((logs.indexOf(leader) + 1) % logs.size()));
    both.forEach(NodeProcess::strike);
    for (NodeProcess node : both) {
      node.kill();
      cluster.awaitDown(node);
    }
    return both;
  }
}
