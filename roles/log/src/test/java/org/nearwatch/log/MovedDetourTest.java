package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.LogAddresses;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.testkit.SimWorld;

/** A writer's cluster file has the leader's old address, and those of the log nodes its new one. */
class MovedDetourTest {
  private static final Address GATEWAY = new Address("gateway", 1);

  @Test
  void aDetourReachesALeaderThatHasMoved() {
    SimWorld world = new SimWorld(7);
    ClusterSpec now = new ClusterSpec(SimLog.threeNodes(), Settings.DEFAULTS);
    ModelConsensus consensus = new ModelConsensus(world, 3);
    List<LogNode> nodes = new ArrayList<>();
    for (NodeSpec log : now.nodes()) {
      Env env = new LogAddresses(now).followedIn(world.node(log.address()).boot());
      nodes.add(new LogNode(env, now, log, consensus.factory(env, log.address())));
    }
    world.await("the log", 30_000, () -> nodes.stream().allMatch(LogNode::isReady));
    NodeSpec leader = now.nodes().get(nodes.stream().map(LogNode::isLeader).toList().indexOf(true));
    NodeSpec old = new NodeSpec(leader.name(), Role.LOG, "old", new Address("old", 7000), 0);
    ClusterSpec before =
        new ClusterSpec(
            now.nodes().stream().map(each -> each.equals(leader) ? old : each).toList(),
            Settings.DEFAULTS);
    LogAddresses logs = new LogAddresses(before);
    logs.learn(now.nodes());
    world.network().cut(GATEWAY, leader.address());

    List<Outcome> outcomes = new ArrayList<>();
    new FeedWriter(logs.followedIn(world.node(GATEWAY).boot()), before.logAddresses())
        .append(Samples.posts("moved", 1), outcomes::addAll);
    world.await("an answer", 30_000, () -> !outcomes.isEmpty());

    assertThat(outcomes).containsExactly(new Outcome(Outcome.Status.STORED, 1, null));
  }
}
