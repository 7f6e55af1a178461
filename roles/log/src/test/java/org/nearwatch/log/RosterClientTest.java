package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.PresenceReporter;
import org.nearwatch.core.cluster.RosterClient;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.testkit.SimWorld;

class RosterClientTest {
  @ParameterizedTest
  @CsvSource({"true, true, true", "true, false, false", "false, true, false"})
  void oneLogNodeOfThreeIsEnoughOnlyIfItCommitsAlone(boolean leads, boolean ready, boolean enough) {
    SimWorld world = new SimWorld(1);
    ClusterSpec cluster = new ClusterSpec(SimLog.threeNodes(), Settings.DEFAULTS);
    NodeSpec survivor = cluster.nodes().getFirst();
    Env env = world.node(survivor.address()).boot();
    var _ = new PresenceBoard(env);
    PresenceReporter.start(env, cluster, survivor, status -> status.leader(leads).ready(ready));
    RosterClient rosters = new RosterClient(world.node(new Address("planner", 1)).boot(), cluster);

    world.runFor(5000);
    assertThat(rosters.isCurrent()).isEqualTo(enough);
  }
}
