package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.log.Samples.posts;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimWorld;

/** Log nodes that share a host. */
class SharedHostTest {
  private final SimWorld world = new SimWorld(1);
  private SimLog log;

  @Test
  void noWriteIsAcknowledgedThatOnlyOneOfTwoHostsHas() {
    start("a", "a", "b");
    NodeSpec far = log.specs().getLast();
    world.node(far.address()).kill();

    assertThat(takesAWrite()).isFalse();
    assertThat(log.status(log.leaders().getFirst()).troubles().toString()).contains("log-3");

    world.node(far.address()).replaceDisk(new SimDisk());
    log.start(far);
    log.awaitReady();
    assertThat(takesAWrite()).isTrue();
    assertThat(log.status(log.awaitReady()).troubles()).isEmpty();
  }

  @Test
  void theTwoThatShareAHostFillTheThirdAfterAStartOfAll() {
    start("a", "a", "b");
    world.runFor(135_000);
    log.addresses().forEach(address -> world.node(address).cutPower());
    world.node(log.addresses().getLast()).replaceDisk(new SimDisk());
    log.specs().forEach(log::start);

    log.awaitReady();
    assertThat(takesAWrite()).isTrue();
  }

  @Test
  void eitherOfTheTwoThatShareAHostMayBeDown() {
    start("a", "a", "b");
    world.node(log.addresses().getFirst()).kill();

    assertThat(takesAWrite()).isTrue();
  }

  @Test
  void threeOfFiveThatShareAHostNeedEitherOfTheOthers() {
    start("a", "a", "a", "b", "c");
    world.node(log.addresses().get(3)).kill();
    assertThat(takesAWrite()).isTrue();

    world.node(log.addresses().get(4)).kill();
    assertThat(takesAWrite()).isFalse();
  }

  @Test
  void onOneHostAnyTwoWillDo() {
    start("a", "a", "a");
    world.node(log.addresses().getLast()).kill();

    assertThat(takesAWrite()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"a, b, true", "b, a, false"})
  void aNodeThatHasMovedCountsForItsNewHost(String from, String to, boolean takesWrites) {
    start("a", from, "c");
    electFirst();
    NodeSpec moving = log.specs().get(1);
    world.node(moving.address()).kill();
    log.startOn(moving, to);
    log.awaitReady();
    // Its first report.
    world.runFor(600);
    assertThat(log.leaders()).containsExactly(log.specs().getFirst());
    world.node(log.addresses().getLast()).kill();

    assertThat(takesAWrite()).isEqualTo(takesWrites);
  }

  /** The model draws its leader, so each other winner is restarted. */
  private void electFirst() {
    NodeSpec leader = log.awaitReady();
    for (int draw = 0; draw < 50 && !leader.equals(log.specs().getFirst()); draw++) {
      world.node(leader.address()).kill();
      log.start(leader);
      leader = log.awaitReady();
    }
    assertThat(takesAWrite()).isTrue();
  }

  private boolean takesAWrite() {
    return log.append(posts("at " + world.nowMillis(), 1)).getFirst().isInFeed();
  }

  private void start(String... hosts) {
    List<NodeSpec> nodes = new ArrayList<>();
    for (String host : hosts) {
      String name = "log-" + (nodes.size() + 1);
      nodes.add(new NodeSpec(name, Role.LOG, host, new Address(name, 7000), 0));
    }
    log = new SimLog(world, new ClusterSpec(nodes, Settings.DEFAULTS));
    log.awaitReady();
    assertThat(takesAWrite()).isTrue();
  }
}
