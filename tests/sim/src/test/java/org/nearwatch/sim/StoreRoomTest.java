package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.record.Records;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.Problem;
import org.nearwatch.testkit.SimDisk;

/** A store node that is dead, full or without its shards, as the cluster's users meet it. */
class StoreRoomTest {
  private final Bazaar bazaar = new Bazaar(settings -> settings.with(Setting.RETENTION_BYTES, 0));
  private final Cluster cluster = bazaar.cluster;
  private final NodeSpec gateway = cluster.all(Role.GATEWAY).getFirst();

  @Test
  void aDeadStoreNodeFillsTheLogOnlyIfNoneCanReplaceItAndUntilItIsReleased() {
    Subscription nearest = bazaar.subscribe(false);
    List<NodeSpec> stores = cluster.all(Role.STORE);
    assertThat(release(stores.getFirst())).contains("is still up");
    stores.subList(1, stores.size()).forEach(store -> cluster.machine(store).kill());
    long lamp = bazaar.write(Bazaar.lamp(1));
    for (int steps = 100; steps < 3000; steps += 100) {
      bazaar.write(IntStream.range(steps, steps + 100).mapToObj(Bazaar::lamp).toList());
      bazaar.world.runFor(500);
    }
    for (NodeSpec log : cluster.all(Role.LOG)) {
      SimDisk disk = cluster.machine(log).disk();
      disk.setCapacityBytes(disk.usedBytes() + Cluster.DISK_RESERVE_BYTES - 10_000);
    }
    bazaar.world.runFor(5000);

    Outcome refused = outcome(Bazaar.lamp(2));
    assertThat(refused.status()).isEqualTo(Outcome.Status.DISK_FULL);
    assertThat(refused.reason()).contains("add a store node", "`nearwatch release s");

    stores.subList(1, stores.size()).forEach(store -> assertThat(release(store)).isEmpty());
    bazaar.world.runFor(5000);
    long next = bazaar.write(Bazaar.lamp(2));
    assertThat(bazaar.result(nearest)).containsExactly(lamp);
    bazaar.write(Bazaar.withdrawal(1));
    bazaar.heal();
    cluster.machine(stores.getFirst()).kill();
    assertThat(bazaar.result(bazaar.subscribe(true))).containsExactly(next);
  }

  @Test
  void withEveryCopyGoneTheClusterSaysSoTakesPostsAndWaitsForADisk() {
    long lamp = bazaar.write(Bazaar.lamp(2));
    bazaar.awaitTrimmed(lamp);
    List<NodeSpec> stores = cluster.all(Role.STORE);
    stores.forEach(store -> cluster.machine(store).kill());
    List<SimDisk> disks = stores.stream().map(store -> cluster.machine(store).disk()).toList();
    bazaar.world.runFor(5000);
    assertThat(release(holder())).contains("has no sound copy, and may need the disk of");
    stores.forEach(store -> cluster.machine(store).replaceDisk(new SimDisk()));
    stores.forEach(cluster::start);
    bazaar.world.runFor(30_000);

    assertThat(bazaar.problems()).anyMatch(line -> line.contains("have no live copies"));
    assertThat(outcome(Bazaar.withdrawal(2)).status()).isEqualTo(Outcome.Status.NO_STORE);
    bazaar.write(Bazaar.lamp(3));
    Subscription waiting = bazaar.subscribe(true);
    assertThat(bazaar.read(waiting, GatewayNode.NEWEST))
        .isInstanceOf(ReadOutcome.Unavailable.class);

    for (int i = 0; i < stores.size(); i++) {
      cluster.machine(stores.get(i)).kill();
      cluster.machine(stores.get(i)).replaceDisk(disks.get(i));
    }
    bazaar.heal();
    assertThat(bazaar.result(waiting)).containsExactly(lamp);
  }

  @Test
  void aFullStoreRefusesPostsAndSubscribesAndTakesRemovals() {
    Subscription nearest = bazaar.subscribe(false);
    Write keyed = new Write(Bazaar.search(0, false).record(), new byte[] {1});
    Subscription ending = bazaar.feed.subscription(bazaar.write(keyed));
    bazaar.write(Bazaar.lamp(1));
    long next = bazaar.write(Bazaar.lamp(2));
    SimDisk disk = cluster.machine(holder()).disk();
    disk.setCapacityBytes(disk.usedBytes() + Cluster.DISK_RESERVE_BYTES);
    bazaar.await("the problem", () -> bazaar.problems().toString().contains("no disk for more"));

    assertThat(refusal(Bazaar.lamp(3))).hasMessageContainingAll("no disk", holder().name());
    assertThat(refusal(Bazaar.search(0, false)))
        .hasMessageContainingAll("no disk", holder().name());
    assertThat(bazaar.write(keyed)).as("a retry").isEqualTo(ending.key.position());
    bazaar.write(new Write(Records.unsubscribe(ending.key), null));
    bazaar.write(Bazaar.withdrawal(1));
    assertThat(bazaar.result(nearest)).containsExactly(next);

    disk.setCapacityBytes(SimDisk.AMPLE_BYTES);
    bazaar.heal();
    assertThat(bazaar.result(bazaar.subscribe(true))).containsExactly(next);
  }

  private NodeSpec holder() {
    return cluster.named(bazaar.feed.plan().shards().getFirst().stores().getFirst());
  }

  private Problem refusal(Write write) {
    List<Problem> refusals = new ArrayList<>();
    cluster.call(gateway, node -> refusals.add(node.write(List.of(write), _ -> {})));
    bazaar.await("an answer", () -> !refusals.isEmpty());
    return refusals.getFirst();
  }

  private Outcome outcome(Write write) {
    List<Outcome> outcomes = new ArrayList<>();
    cluster.call(
        gateway, node -> assertThat(node.write(List.of(write), outcomes::addAll)).isNull());
    bazaar.await("an answer", () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }

  /** Why the order was refused; empty if it was carried out. */
  private String release(NodeSpec store) {
    List<String> answers = new ArrayList<>();
    cluster.call(
        gateway,
        node ->
            node.changePlan(
                plan -> node.view().release(plan.members().get(store.name())),
                _ -> answers.add(""),
                problem -> answers.add(problem.getMessage())));
    bazaar.await("an answer", () -> !answers.isEmpty());
    return answers.getFirst();
  }
}
