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
      // Too soon for any repair: the copies that were elsewhere must do.
      simulation.world.runFor(1500);
      simulation.recovery.checkFresh(gateways, List.of());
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
      simulation.recovery.checkFresh(gateways, List.of());

      simulation.world.network().heal();
      lost.forEach(node -> cluster.machine(node).setPaused(false));
      lost.forEach(cluster::start);
      calmUnderASupervisor(simulation, loss == Loss.POWER_CUT ? List.of() : lost);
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

  /**
   * It is a known issue that a matcher which ran on, but was away from an election until a trim,
   * may stop. Each may do so once.
   */
  private static void calmUnderASupervisor(Simulation simulation, List<NodeSpec> returned) {
    try {
      simulation.calm();
    } catch (IllegalStateException stop) {
      assertThat(stop).hasMessageStartingWith("the log has had a new leader, and no longer has");
      NodeSpec stopped = simulation.cluster.named(simulation.trace.lastNode().host());
      assertThat(returned).as("the nodes that may stop").contains(stopped);
      simulation.cluster.machine(stopped).kill();
      simulation.cluster.start(stopped);
      calmUnderASupervisor(simulation, returned.stream().filter(n -> !n.equals(stopped)).toList());
    }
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
