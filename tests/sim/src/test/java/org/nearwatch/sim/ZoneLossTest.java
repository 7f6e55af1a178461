package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Shard;

/** Clusters in three zones, with a delay between them. */
class ZoneLossTest {
  private static final int ZONES = 3;

  private boolean zoneIsDown;

  enum Loss {
    POWER_CUT,
    FREEZE,
    PARTITION
  }

  @ParameterizedTest(name = "seed {0}, {1}, {2}, {3} ms")
  @CsvSource({
    "1, PLAIN, POWER_CUT, 1", "2, PLAIN, FREEZE, 10", "3, PLAIN, PARTITION, 3",
    "4, STORE, POWER_CUT, 10", "5, STORE, FREEZE, 3", "6, STORE, PARTITION, 1"
  })
  void serviceGoesOnWithoutEachZoneInTurn(long seed, Offering offering, Loss loss, int delay) {
    Simulation simulation = inZones(seed, offering, delay);
    Cluster cluster = simulation.cluster;
    simulation.calm();
    keepStreamsFresh(simulation);
    for (String zone : cluster.all().stream().map(NodeSpec::zone).distinct().toList()) {
      List<NodeSpec> lost = cluster.all().stream().filter(n -> n.zone().equals(zone)).toList();
      List<NodeSpec> left = cluster.all().stream().filter(n -> !lost.contains(n)).toList();
      List<NodeSpec> gateways = left.stream().filter(n -> n.role() == Role.GATEWAY).toList();
      for (NodeSpec node : lost) {
        switch (loss) {
          case POWER_CUT -> cluster.machine(node).cutPower();
          case FREEZE -> cluster.machine(node).setPaused(true);
          case PARTITION ->
              left.forEach(other -> cluster.world.network().cut(node.address(), other.address()));
        }
      }
      simulation.watchers.forEach(watcher -> watcher.keepTo(gateways));
      zoneIsDown = true;
      // Too soon for any repair: the copies that were elsewhere must do.
      simulation.world.runFor(1500);
      long end = simulation.feed.end();
      simulation.recovery.checkFresh(gateways);
      simulation.world.await("a write", 500, () -> simulation.feed.end() > end);
      // A shard's third copy needs a third store node.
      boolean storesSuffice = left.stream().filter(n -> n.role() == Role.STORE).count() >= 3;
      simulation.recovery.await(
          Promise.THE_CLUSTER_HEALS,
          Recovery.HEAL_MILLIS,
          () ->
              holders(simulation.feed.plan())
                  .filter(n -> storesSuffice || n.role() == Role.MATCHER)
                  .filter(lost::contains)
                  .map(n -> n.name() + " is still a holder")
                  .toList());
      simulation.recovery.checkFresh(gateways);

      zoneIsDown = false;
      simulation.watchers.forEach(watcher -> watcher.keepTo(cluster.all(Role.GATEWAY)));
      simulation.world.network().heal();
      lost.forEach(node -> cluster.machine(node).setPaused(false));
      lost.forEach(cluster::start);
      simulation.calm();
      Plan plan = simulation.feed.plan();
      for (Shard shard : plan.shards()) {
        assertThat(plan.nodes(shard.stores()).stream().map(NodeSpec::zone).distinct())
            .hasSize(ZONES);
      }
    }
  }

  @ParameterizedTest(name = "seed {0}, {1}, {2} ms")
  @CsvSource({
    "1, PLAIN, 1",
    "2, PLAIN, 3",
    "3, PLAIN, 10",
    "4, STORE, 1",
    "5, STORE, 3",
    "6, STORE, 10"
  })
  void everyPromiseHoldsThroughStorms(long seed, Offering offering, int delay) {
    Simulation simulation = inZones(seed, offering, delay);
    simulation.run();

    assertThat(simulation.trace.counts().keySet()).anyMatch(kind -> kind.startsWith("fault: "));
  }

  private void keepStreamsFresh(Simulation simulation) {
    for (Watcher watcher : zoneIsDown ? simulation.watchers : List.<Watcher>of()) {
      assertThat(simulation.feed.millisPast(watcher.progress()))
          .as("a stream's wait while a zone is down")
          .isLessThanOrEqualTo(Recovery.FRESH_MILLIS);
    }
    simulation.world.after(50, () -> keepStreamsFresh(simulation));
  }

  private static Simulation inZones(long seed, Offering offering, int delayMillis) {
    Simulation simulation = new Simulation(seed, offering, UnaryOperator.identity(), ZONES);
    for (NodeSpec from : simulation.cluster.all()) {
      for (NodeSpec to : simulation.cluster.all()) {
        if (!from.zone().equals(to.zone())) {
          simulation.world.network().delayOneWay(from.address(), to.address(), delayMillis);
        }
      }
    }
    return simulation;
  }

  private static Stream<NodeSpec> holders(Plan plan) {
    return Stream.concat(
            plan.groups().values().stream().map(Group::matchers),
            plan.shards().stream().map(Shard::stores))
        .flatMap(names -> plan.nodes(names).stream());
  }
}
