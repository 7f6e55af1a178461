package org.nearwatch.faults;

import static org.nearwatch.faults.Programs.await;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.faults.history.RunHistory;

/** With five log nodes and a store, two machines are lost with their disks. */
class TwoMachinesIT {
  /** On one host, only zones give a shard its third copy. */
  static final String LAYOUT =
      "--zones 3 --logs 5 --stores 3 --matchers 3 --routers 2 --gateways 2 --set store_shards=2"
          + " --set checkpoint_millis=2000";

  @Test
  void everyResultComesBackWithoutThemAndNothingIsLost() throws Exception {
    try (var cluster = Cluster.start("two-machines", LAYOUT);
        var load = new Load(cluster)) {
      loseTwoMachines(cluster, load);

      load.assertPromisesKept();
    }
  }

  /** Returns their nodes, once the others serve every group. */
  static List<NodeProcess> loseTwoMachines(Cluster cluster, Load load) throws Exception {
    load.trade();
    load.awaitTrade();
    List<NodeProcess> lost = theWorstTwoMachines(cluster);
    lost.forEach(NodeProcess::strike);
    for (NodeProcess node : lost) {
      node.kill();
      node.wipe();
    }
    load.awaitTrade();
    long end = load.history.acks.stream().mapToLong(RunHistory.Ack::position).max().orElseThrow();
    await("the changes of every group", () -> load.changesProgress.getAsLong() >= end);
    return lost;
  }

  /** They have the leader, both copies of a group, and two of every shard's three. */
  private static List<NodeProcess> theWorstTwoMachines(Cluster cluster) throws Exception {
    List<NodeProcess> logs = cluster.withRole("log");
    NodeProcess leader = cluster.busiest("log");
    List<NodeProcess> nodes = new ArrayList<>(cluster.withRole("store").subList(0, 2));
    nodes.addAll(List.of(leader, logs.get((logs.indexOf(leader) + 1) % logs.size())));
    var holders = cluster.insist("GET", "/v1/plan", "").requiredAt("/groups/0/holders");
    for (int i = 0; i < 2; i++) {
      nodes.add(cluster.node(holders.required(i).asText()));
    }
    for (String role : List.of("gateway", "router", "planner")) {
      nodes.add(cluster.withRole(role).getFirst());
    }
    return nodes;
  }
}
