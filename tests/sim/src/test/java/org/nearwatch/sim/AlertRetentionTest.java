package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.sim.AlertRun.RETENTION_SECONDS;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.testkit.SimDisk;

/**
 * How much feed the log keeps for alerts. The other seeds show that it keeps none if nothing
 * alerts.
 */
class AlertRetentionTest {
  @Test
  void theFeedIsKeptForTheRetentionAndNoLonger() {
    var run = new AlertRun(1);
    Simulation simulation = run.simulation;
    simulation.calm();
    run.settle();
    long then = simulation.feed.end();

    simulation.world.runFor(1000 * RETENTION_SECONDS - 1000);
    assertThat(oldestPositions(simulation)).allMatch(oldest -> oldest <= then);
    simulation.world.runFor(1000 * RETENTION_SECONDS);
    assertThat(oldestPositions(simulation)).allMatch(oldest -> oldest > then);

    // Their passes still have those alerts.
    for (NodeSpec store : simulation.cluster.all(Role.STORE)) {
      simulation.cluster.machine(store).kill();
      simulation.cluster.start(store);
    }
    simulation.calm();
    long gone = simulation.trace.counts().getOrDefault("alerts: gone", 0L);
    run.readers.getFirst().goBackTo(then);
    run.settle();
    run.requireFresh();
    assertThat(simulation.trace.counts().get("alerts: gone")).isGreaterThan(gone);
  }

  @Test
  void aDiskThatNearsItsReserveGivesUpOnlyItsOldestFeedAndWarns() {
    long reserve = 1 << 20;
    var run = new AlertRun(1, settings -> settings.with(Setting.DISK_RESERVE_BYTES, reserve));
    Simulation simulation = run.simulation;
    simulation.calm();
    simulation.world.runFor(20_000);
    assertThat(warnings(simulation))
        .noneMatch(warning -> warning.contains("alert_retention_seconds"));
    long then = simulation.feed.end();

    for (NodeSpec log : simulation.cluster.all(Role.LOG)) {
      SimDisk disk = simulation.cluster.machine(log).disk();
      disk.setCapacityBytes(disk.usedBytes() + 3 * reserve);
    }
    simulation.world.runFor(8000);
    assertThat(oldestPositions(simulation)).allMatch(oldest -> oldest > then / 8 && oldest < then);
    assertThat(warnings(simulation))
        .anyMatch(warning -> warning.contains("alert_retention_seconds"));
    simulation.calm();
  }

  @Test
  void aReaderIsNotToldOfAGapThatOnlyOneLogNodeHas() {
    long reserve = 1 << 20;
    var run = new AlertRun(1, settings -> settings.with(Setting.DISK_RESERVE_BYTES, reserve));
    Simulation simulation = run.simulation;
    simulation.calm();
    simulation.world.runFor(20_000);
    List<NodeSpec> logs = simulation.cluster.all(Role.LOG);
    SimDisk disk = simulation.cluster.machine(logs.getFirst()).disk();
    disk.setCapacityBytes(disk.usedBytes() + 3 * reserve);
    simulation.world.runFor(8000);
    run.settle();
    long trimmed = oldestPositions(simulation).getFirst();
    long kept = Collections.max(oldestPositions(simulation).subList(1, logs.size()));
    assertThat(kept).isLessThan(trimmed);
    for (NodeSpec store : simulation.cluster.all(Role.STORE)) {
      simulation.cluster.machine(store).kill();
      simulation.cluster.start(store);
    }
    simulation.calm();
    run.settle();
    long gone = simulation.trace.counts().getOrDefault("alerts: gone", 0L);

    List<NodeSpec> others = logs.subList(1, logs.size());
    others.forEach(log -> simulation.cluster.machine(log).setPaused(true));
    run.readers.getFirst().goBackTo(kept);
    simulation.world.runFor(6000);
    others.forEach(log -> simulation.cluster.machine(log).setPaused(false));

    simulation.calm();
    run.settle();
    run.requireFresh();
    assertThat(simulation.trace.counts().getOrDefault("alerts: gone", 0L)).isEqualTo(gone);
  }

  @Test
  void aReaderIsToldOfAHoleInEveryLogAndGoesOnBehindIt() {
    var run = new AlertRun(1, settings -> settings);
    Simulation simulation = run.simulation;
    simulation.calm();
    simulation.world.runFor(20_000);
    run.settle();
    List<SimDisk> disks =
        simulation.cluster.all(Role.LOG).stream()
            .map(log -> simulation.cluster.machine(log).disk())
            .toList();
    List<String> files =
        disks.getFirst().list().stream().filter(name -> name.startsWith("ticks-")).toList();
    String file = files.get(files.size() / 2);
    disks.forEach(disk -> disk.flipBit(file, 50, 3));
    for (NodeSpec store : simulation.cluster.all(Role.STORE)) {
      simulation.cluster.machine(store).kill();
      simulation.cluster.start(store);
      simulation.world.runFor(5000);
    }
    long gone = simulation.trace.counts().getOrDefault("alerts: gone", 0L);
    long before = Long.parseLong(file.substring("ticks-".length())) - 20;
    long end = simulation.feed.end();

    run.readers.getFirst().goBackTo(before);

    simulation.world.await("the reader", 60_000, () -> run.readers.getFirst().progress() >= end);
    assertThat(simulation.trace.counts().get("alerts: gone")).isEqualTo(gone + 1);
  }

  @Test
  void operatorsAreWarnedIfErasureCutsTheRetentionShort() {
    var run = new AlertRun(1, settings -> settings.with(Setting.ERASE_SECONDS, 86_400));
    run.simulation.calm();
    run.settle();
    assertThat(warnings(run.simulation))
        .anyMatch(warning -> warning.contains("alert_retention_seconds"));
  }

  private static List<Long> oldestPositions(Simulation simulation) {
    Cluster cluster = simulation.cluster;
    return cluster.all(Role.LOG).stream()
        .map(log -> cluster.log.node(log).oldestPosition())
        .toList();
  }

  private static List<String> warnings(Simulation simulation) {
    return simulation
        .cluster
        .gateway(simulation.cluster.all(Role.GATEWAY).getFirst())
        .view()
        .warnings();
  }
}
