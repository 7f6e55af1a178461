package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;

/** No storm of the seeds lasts long enough for the log to take a group for lost. */
class LongOutageTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void groupsThatHadNoLiveCopyForMinutesComeBackFromTheirDisks(long seed) {
    Simulation simulation = new Simulation(seed);
    Cluster cluster = simulation.cluster;
    simulation.calm();
    simulation.operator.setRestless(true);
    simulation.world.runFor(8000);
    for (NodeSpec matcher : cluster.all(Role.MATCHER)) {
      for (NodeSpec router : cluster.all(Role.ROUTER)) {
        simulation.world.network().cut(matcher.address(), router.address());
      }
      cluster.machine(matcher).cutPower();
      cluster.start(matcher);
    }

    simulation.world.runFor(90_000);

    assertThat(cluster.log.figure(cluster.log.awaitReady(), "feed_lost_groups")).isPositive();
    simulation.world.network().heal();
    simulation.calm();
    simulation.recovery.awaitTidiness();
  }
}
