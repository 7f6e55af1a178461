package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Node;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Readiness;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.testkit.SimDisk;

/** A node's probe passes only when another of its role could be stopped. */
class ReadinessTest extends FourMatchers {
  private final Map<String, Readiness> probes = new HashMap<>();
  private List<Address> unanswered = List.of();

  @Override
  Node reporting(NodeSpec self, Node node, Env env) {
    Readiness readiness = new Readiness(env, cluster);
    probes.put(self.name(), readiness);
    return status -> {
      node.report(status.unanswered(unanswered));
      readiness.observe(status.build());
    };
  }

  @BeforeEach
  void startAllTogether() {
    beginWithATrimmedFeed();
    probes.keySet().forEach(this::awaitReady);
  }

  @Test
  void aMatcherWaitsForItsCopiesSoThatBothHoldersCanLoseTheirDisksInTurn() {
    String one = holders().getFirst();
    String other = holders().getLast();
    world.network().cut(address(one), address(other));
    restart(one, new SimDisk());
    world.runFor(20_000);
    assertThat(probes.get(one).obstacle()).contains("some of its copies are not live yet");

    world.network().heal();
    awaitReady(one);
    restart(other, new SimDisk());

    assertThat(read(first)).isInstanceOf(ReadOutcome.Found.class);
    awaitReady(other);
  }

  @Test
  void aNodeWaitsUntilItsCallersReachIt() {
    restart("router", new SimDisk());
    world.runFor(4000);
    unanswered = List.of(address("router"));
    world.runFor(20_000);
    assertThat(probes.get("router").obstacle()).contains("some node cannot reach it");

    unanswered = List.of();
    awaitReady("router");
  }

  @Test
  void theOthersStayReadyWhileTheyRepairALossAndOneCanReturnMeanwhile() {
    String lost = holders().getFirst();
    machine(lost).kill();
    probes.remove(lost);
    assertThat(
            world.runUntil(
                () -> probes.values().stream().anyMatch(each -> each.obstacle().isPresent()),
                20_000))
        .isFalse();
    assertThat(holders()).doesNotContain(lost);

    restart("planner", new SimDisk());
    awaitReady("planner");
    assertThat(problems()).contains(lost + " is down");
  }

  @Test
  void aNodeThatLosesTheFeedIsNoLongerReady() {
    log.addresses().forEach(each -> world.network().cut(each, address("router")));
    world.runFor(10_000);

    assertThat(probes.get("router").obstacle()).contains("it has not caught up with the log");
  }

  private void restart(String name, SimDisk disk) {
    machine(name).kill();
    machine(name).replaceDisk(disk);
    others.stream().filter(node -> node.name().equals(name)).forEach(this::start);
  }

  private void awaitReady(String name) {
    world.await(name + " to be ready", LIMIT_MILLIS, () -> probes.get(name).obstacle().isEmpty());
  }
}
