package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.log.Samples.post;
import static org.nearwatch.log.Samples.posts;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.feed.Outcome;
import org.nearwatch.testkit.KnownBug;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

/** Damage that leaves no majority of sound log nodes. */
class SharedDamageTest {
  private final SimWorld world = new SimWorld(5);
  private final SimLog log = new SimLog(world, Settings.DEFAULTS);
  private final NodeSpec leader = log.awaitReady();
  private final List<NodeSpec> followers =
      log.specs().stream().filter(node -> !node.equals(leader)).toList();

  @Test
  @KnownBug("two log nodes with the same fork outvote the sound one")
  void twoNodesWithOneForkDoNotStoreARetryAgain() {
    log.append(posts("a", 3));
    world.runFor(1500);
    followers.forEach(this::fork);

    log.append(List.of(post("a0")));
    world.runFor(10_000);

    assertThat(log.append(List.of(post("a0"))).getFirst().position()).isOne();
  }

  @Test
  @KnownBug("writes wait while two log nodes differ and the third is down")
  void aDisputeIsSettledWhileTheThirdNodeIsDown() {
    log.append(posts("a", 3));
    world.runFor(1500);
    fork(followers.getFirst());
    machine(followers.getLast()).kill();

    log.append(List.of(post("a0")));
    world.runFor(30_000);

    assertThat(log.append(posts("b", 1))).allMatch(Outcome::isInFeed);
  }

  @Test
  void aTickThatNobodyHasStopsNoWrite() {
    rotOnAll(Checkpoint.TICKS);

    assertThat(log.append(posts("b", 1))).allMatch(Outcome::isInFeed);
  }

  @Test
  @KnownBug("the log stays down while one frame of retry keys is damaged on all of its disks")
  void retryKeysThatNobodyHasStopNoWrite() {
    rotOnAll(Checkpoint.KEYS);

    assertThat(log.append(posts("b", 1))).allMatch(Outcome::isInFeed);
  }

  private void rotOnAll(String series) {
    for (int batch = 0; batch < 8; batch++) {
      log.append(posts(batch + " ", 1000));
    }
    world.runFor(135_000);
    log.specs().forEach(node -> machine(node).cutPower());
    for (NodeSpec node : log.specs()) {
      machine(node).disk().flipBit(series + "0".repeat(16), 50, 3);
      log.start(node);
    }
    world.runFor(30_000);
  }

  private void fork(NodeSpec node) {
    machine(node).kill();
    Forks.forgetRetryKeys(machine(node).disk());
    log.start(node);
    log.awaitReady();
  }

  private SimNode machine(NodeSpec node) {
    return world.node(node.address());
  }
}
