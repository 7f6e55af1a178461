package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;

/** No storm of the seeds leaves a group without a live copy for minutes. */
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

  /** The simulation's operator asks all the while to give groups up, and must never get a yes. */
  @Test
  void whileEveryHolderIsDownSubscribesAreRefusedAndNothingIsLost() {
    Simulation simulation = new Simulation(4);
    Cluster cluster = simulation.cluster;
    simulation.calm();
    simulation.recovery.awaitTidiness();

    cluster.all(Role.MATCHER).forEach(matcher -> cluster.machine(matcher).cutPower());
    simulation.world.runFor(5000);
    int subscribed = simulation.writers.known().size();
    simulation.world.runFor(20_000);
    assertThat(simulation.writers.known()).hasSize(subscribed);
    assertThat(simulation.trace.counts()).containsKey("write: UNSERVED");

    cluster.all(Role.MATCHER).forEach(cluster::start);
    simulation.calm();
  }
}
