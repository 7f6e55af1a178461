package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.log.Samples.post;
import static org.nearwatch.log.Samples.posts;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.feed.Outcome;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

/** Forks and damage among five log nodes, where one other node's word is not enough. */
class MajorityTest {
  private final SimWorld world = new SimWorld(5);
  private final SimLog log = new SimLog(world, new ClusterSpec(SimLog.nodes(5), Settings.DEFAULTS));
  private final NodeSpec leader = log.awaitReady();
  private final List<NodeSpec> followers =
      log.specs().stream().filter(node -> !node.equals(leader)).toList();
  private final Env client = world.node(new Address("client", 1)).boot();

  @BeforeEach
  void write() {
    log.append(posts("a", 3));
    world.runFor(1500);
  }

  @Test
  void trapTwoThatForkAlikeVouchForNothingAndAreMended() {
    List<NodeSpec> victims = followers.subList(0, 2);
    Tail tail = new Tail(client, List.of(victims.getFirst().address()), 0);
    world.await("the reader", 1000, () -> tail.position == 3);
    victims.forEach(victim -> log.consensus().hideNextWrites(victim.address()));
    log.writer().append(posts("b", 3), _ -> {});
    world.runFor(30);

    assertThat(log.append(posts("c", 1)).getFirst().position()).isEqualTo(7);
    world.await("the reader", 10_000, () -> tail.position == 7);
    assertThat(tail.records.get(4L)).isEqualTo(post("b0").record());
    log.awaitReady();
    assertThat(log.specs())
        .filteredOn(node -> log.figure(node, "feed_forks_total") > 0)
        .isEqualTo(victims);
  }

  @Test
  void aForkBesideADeadNodeStopsNoWrites() {
    NodeSpec victim = followers.getFirst();
    machine(followers.getLast()).kill();
    log.consensus().hideNextWrites(victim.address());

    assertThat(log.append(posts("b", 3))).allMatch(Outcome::isInFeed);
    world.await("the mending", 10_000, () -> log.node(victim).position() == 6);
    assertThat(log.figure(victim, "feed_forks_total")).isOne();
  }

  @Test
  void twoEmptyDisksAreFilledOnceTheEntriesAreGone() {
    world.runFor(135_000);
    for (NodeSpec node : List.of(leader, followers.getFirst())) {
      machine(node).kill();
      machine(node).replaceDisk(new SimDisk());
      log.start(node);
    }

    assertAllHaveTheFeed();
    assertThat(log.figure(leader, "feed_copies_total")).isOne();
  }

  @Test
  void twoSoundFeedsMendThreeDamagedOnesThoughNoMajorityCanVouchForThem() {
    world.runFor(135_000);
    log.specs().forEach(node -> machine(node).kill());
    for (NodeSpec node : followers.subList(0, 3)) {
      machine(node).disk().flipBit(LogCheckpoint.FILE, 30, 3);
    }
    log.specs().forEach(log::start);

    assertAllHaveTheFeed();
  }

  private void assertAllHaveTheFeed() {
    log.awaitReady();
    assertThat(log.append(List.of(post("a0"), post("b"))))
        .extracting(Outcome::position)
        .containsExactly(1L, 4L);
    for (Address node : log.addresses()) {
      Tail tail = new Tail(client, List.of(node), 0);
      world.await("the reader", 5000, () -> tail.records.size() == 4);
    }
  }

  private SimNode machine(NodeSpec node) {
    return world.node(node.address());
  }
}
