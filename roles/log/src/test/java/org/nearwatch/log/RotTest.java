package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.log.Samples.posts;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

/** Damage to the feed's files, after the consensus log has dropped the entries that made them. */
class RotTest {
  private static final String TICKS = Checkpoint.TICKS + "0".repeat(16);
  private static final String KEYS = Checkpoint.KEYS + "0".repeat(16);

  private final SimWorld world = new SimWorld(3);
  private final SimLog log = new SimLog(world, Settings.DEFAULTS);
  private final NodeSpec leader = log.awaitReady();
  private final List<NodeSpec> followers =
      log.specs().stream().filter(node -> !node.equals(leader)).toList();
  private final Env client = world.node(new Address("client", 1)).boot();
  private long end;
  private byte[] sound;

  @ParameterizedTest
  @ValueSource(strings = {Checkpoint.TICKS, Checkpoint.KEYS})
  void threeDamagedNodesMendEachOtherAtAStartOfAll(String series) throws IOException {
    String name = series + "0".repeat(16);
    fill(name);
    log.specs().forEach(node -> machine(node).cutPower());
    rotInDifferentFrames(name, log.specs());
    log.specs().forEach(log::start);

    assertWhole(name);
  }

  @Test
  void threeDamagedNodesMendEachOtherWhileTheyRun() throws IOException {
    fill(TICKS);
    rotInDifferentFrames(TICKS, log.specs());
    log.specs().forEach(node -> new Tail(client, List.of(node.address()), 0));
    awaitDamageSeenBy(log.specs());

    assertWhole(TICKS);
  }

  @Test
  void twoDamagedNodesMendEachOtherAndFillAnEmptyThird() throws IOException {
    fill(TICKS);
    log.specs().forEach(node -> machine(node).cutPower());
    rotInDifferentFrames(TICKS, followers);
    machine(leader).replaceDisk(new SimDisk());
    log.specs().forEach(log::start);

    assertWhole(TICKS);
  }

  @Test
  void aFrameThatNobodyHasCostsNoOtherAndIsReported() throws IOException {
    fill(TICKS);
    log.specs().forEach(node -> machine(node).cutPower());
    log.specs().forEach(node -> machine(node).disk().flipBit(TICKS, 50, 3));
    log.specs().forEach(log::start);
    world.runFor(10_000);
    for (NodeSpec node : log.specs()) {
      assertThat(log.status(node).troubles()).singleElement().asString().contains(TICKS);
    }

    machine(leader).disk().flipBit(TICKS, 50, 3);
    assertWhole(TICKS);
  }

  @Test
  void anEmptyNodeIsFilledThoughEachSourceHasRotThatItHasNotSeen() throws IOException {
    fill(TICKS);
    keepWriting();
    NodeSpec empty = followers.getLast();
    machine(empty).cutPower();
    machine(empty).replaceDisk(new SimDisk());
    rotInDifferentFrames(TICKS, List.of(leader, followers.getFirst()));
    log.start(empty);
    world.await("a copy", 10_000, () -> log.figure(empty, "feed_copies_total") > 0);
    assertThat(machine(empty).disk().readAll(TICKS)).startsWith(sound);
    awaitDamageSeenBy(log.specs());

    assertWhole(TICKS);
  }

  @Test
  void theScanReturnsToOldTicksWhileTheFeedGrows() throws IOException {
    fill(TICKS);
    NodeSpec victim = followers.getFirst();
    keepWriting();
    machine(victim).disk().flipBit(TICKS, 50, 3);
    awaitDamageSeenBy(List.of(victim));

    assertWhole(TICKS);
  }

  @Test
  void anUnreadableSectorIsReplaced() throws IOException {
    fill(KEYS);
    machine(leader).disk().spoilSector(KEYS, sound.length / 2);
    awaitDamageSeenBy(List.of(leader));

    assertWhole(KEYS);
  }

  @Test
  void anUnreadableCheckpointIsReplaced() throws IOException {
    fill(TICKS);
    machine(leader).cutPower();
    machine(leader).disk().spoilSector(Checkpoint.FILE, 0);
    log.start(leader);

    assertWhole(TICKS);
  }

  @Test
  void syncsThatFailOnAllThreeAtOnceAreMadeGoodFromTheConsensusLog() throws IOException {
    fill(TICKS);
    log.specs().forEach(node -> machine(node).disk().failNextSync(Checkpoint.TICKS));
    end = log.append(posts("unsynced", 3)).getLast().position();
    awaitDamageSeenBy(log.specs());

    assertWhole(TICKS);
  }

  private void fill(String name) throws IOException {
    for (int batch = 0; batch < 8; batch++) {
      end = log.append(posts(batch + " ", 1000)).getLast().position();
    }
    world.runFor(135_000);
    sound = machine(leader).disk().readAll(name);
  }

  private void keepWriting() {
    client.loop().every(100, () -> log.writer().append(posts(world.nowMillis() + " ", 1), _ -> {}));
    world.runFor(10_000);
  }

  private void rotInDifferentFrames(String name, List<NodeSpec> nodes) {
    for (int at = 0; at < nodes.size(); at++) {
      machine(nodes.get(at)).disk().flipBit(name, sound.length * (at + 1) / 4 + 50, 3);
    }
  }

  private void awaitDamageSeenBy(List<NodeSpec> nodes) {
    world.await(
        "the damage to be seen",
        10_000,
        () -> nodes.stream().allMatch(node -> log.figure(node, "feed_damaged_files_total") > 0));
  }

  private void assertWhole(String name) throws IOException {
    log.awaitReady();
    assertThat(log.append(List.of(Samples.post("0 0"))).getFirst().position()).isOne();
    for (NodeSpec node : log.specs()) {
      Tail tail = new Tail(client, List.of(node.address()), 0);
      world.await("the feed", 5000, () -> tail.position >= end);
      assertThat(tail.records.headMap(end + 1)).hasSize((int) end);
      assertThat(machine(node).disk().readAll(name)).startsWith(sound);
      assertThat(log.status(node).troubles()).isEmpty();
    }
  }

  private SimNode machine(NodeSpec node) {
    return world.node(node.address());
  }
}
