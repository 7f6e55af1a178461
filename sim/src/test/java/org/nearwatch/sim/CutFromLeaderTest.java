package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.gateway.GatewayNode;

class CutFromLeaderTest {
  @Test
  void aGatewayCutFromTheLeaderAloneGoesOnThroughAnotherLogNode() {
    Simulation simulation = new Simulation(1);
    simulation.calm();
    simulation.world.runFor(1000);
    Cluster cluster = simulation.cluster;
    NodeSpec cut = cluster.all(Role.GATEWAY).getFirst();
    simulation.world.network().cut(cut.address(), cluster.log.awaitReady().address());
    simulation.world.runFor(3000);
    assertThat(cluster.gateway(cut).whyNotReady()).isNull();

    List<ReadOutcome> outcomes = new ArrayList<>();
    var key = simulation.feed.standing().getLast().key;
    long shown = simulation.feed.shown();
    cluster.call(cut, gateway -> gateway.read(key, GatewayNode.NEWEST, outcomes::add));
    simulation.world.await("the read", 2000, () -> !outcomes.isEmpty());
    assertThat(outcomes.getFirst())
        .isInstanceOfSatisfying(
            ReadOutcome.Found.class,
            found -> assertThat(found.position()).isGreaterThanOrEqualTo(shown));

    cluster.machine(cluster.all(Role.GATEWAY).getLast()).kill();
    simulation.world.runFor(500);
    LongSupplier stored = () -> simulation.trace.counts().getOrDefault("write: STORED", 0L);
    long before = stored.getAsLong();
    simulation.world.await(
        "a write through the cut gateway", 2000, () -> stored.getAsLong() > before);
    cluster.start(cluster.all(Role.GATEWAY).getLast());

    simulation.world.network().heal();
    simulation.calm();
  }

  @Test
  void aGatewayCutFromTheWholeLogTurnsClientsAwayAndStillServesWhatNeedsNoLeader() {
    Simulation simulation = new Simulation(1);
    simulation.calm();
    simulation.world.runFor(1000);
    Cluster cluster = simulation.cluster;
    NodeSpec cut = cluster.all(Role.GATEWAY).getFirst();
    cluster.log.addresses().forEach(log -> simulation.world.network().cut(cut.address(), log));
    simulation.world.await("a refusal", 2000, () -> cluster.gateway(cut).whyNotReady() != null);
    long before = simulation.feed.end();
    simulation.world.runFor(3000);
    assertThat(cluster.gateway(cluster.all(Role.GATEWAY).getLast()).whyNotReady()).isNull();
    assertThat(simulation.feed.end()).isGreaterThan(before);

    Map<Long, ReadOutcome> outcomes = new HashMap<>();
    var key = simulation.feed.standing().getLast().key;
    long end = simulation.feed.end();
    for (long least : List.of(end, GatewayNode.NEWEST)) {
      cluster.call(cut, gateway -> gateway.read(key, least, got -> outcomes.put(least, got)));
    }
    simulation.world.await("the reads", 6000, () -> outcomes.size() == 2);
    assertThat(outcomes.get(end)).isNotInstanceOf(ReadOutcome.Unavailable.class);
    assertThat(outcomes.get(GatewayNode.NEWEST)).isInstanceOf(ReadOutcome.Unavailable.class);

    simulation.world.network().heal();
    simulation.calm();
  }
}
