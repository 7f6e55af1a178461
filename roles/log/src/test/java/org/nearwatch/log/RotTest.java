package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.log.Samples.posts;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.feed.Outcome;
import org.nearwatch.testkit.KnownBug;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

/** Damage to the feed's files, after the consensus log has dropped the entries that made them. */
class RotTest {
  private static final String TICKS = LogCheckpoint.TICKS + "0".repeat(16);
  private static final String KEYS = LogCheckpoint.KEYS + "0".repeat(16);

  private final SimWorld world = new SimWorld(3);
  private final SimLog log = new SimLog(world, Settings.DEFAULTS);
  private final NodeSpec leader = log.awaitReady();
  private final List<NodeSpec> followers =
      log.specs().stream().filter(node -> !node.equals(leader)).toList();
  private final Env client = world.node(new Address("client", 1)).boot();
  private long end;
  private byte[] sound;

  @ParameterizedTest
  @ValueSource(strings = {LogCheckpoint.TICKS, LogCheckpoint.KEYS})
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
    awaitNoTrouble();
    assertWhole(TICKS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 7})
  void aTickThatNobodyHasKeepsOnlyItsOwnReadersWaiting(int batch) throws IOException {
    fill(TICKS);
    int offset = sound.length * batch / 8 + sound.length / 16;
    log.specs().forEach(node -> machine(node).disk().flipBit(TICKS, offset, 3));
    awaitDamageSeenBy(log.specs());
    log.awaitReady();
    end = log.append(posts("after", 1)).getFirst().position();
    NodeSpec replaced = followers.getFirst();
    machine(replaced).cutPower();
    machine(replaced).replaceDisk(new SimDisk());
    log.start(replaced);
    log.awaitReady();

    for (NodeSpec node : log.specs()) {
      Tail before = new Tail(client, List.of(node.address()), 0);
      Tail after = new Tail(client, List.of(node.address()), 1000L * (batch + 1));
      double damages = log.figure(node, "feed_damaged_files_total");
      world.runFor(25_000);
      assertThat(log.figure(node, "feed_oldest_position")).isEqualTo(1000 * (batch + 1));
      assertThat(before.records).hasSize(1000 * batch);
      assertThat(after.records).hasSize(8001 - 1000 * (batch + 1));
      assertThat(log.figure(node, "feed_damaged_files_total")).isEqualTo(damages);
      assertThat(log.status(node).troubles()).singleElement().asString().contains(TICKS);
    }
    machine(replaced).disk().flipBit(TICKS, offset, 3);
    awaitNoTrouble();
    assertWhole(TICKS);
  }

  @Test
  @KnownBug(
      value = "a reader of a tick that is damaged on every log disk waits, and is told nothing",
      failsWith = "for the feed, or where it goes on")
  void aReaderOfATickThatNobodyHasGetsAnAnswer() throws IOException {
    fill(TICKS);
    log.specs().forEach(node -> machine(node).disk().flipBit(TICKS, sound.length / 16, 3));
    awaitDamageSeenBy(log.specs());
    log.awaitReady();

    Tail tail = new Tail(client, log.addresses(), 0);
    world.await(
        "the feed, or where it goes on", 60_000, () -> tail.position >= end || tail.trimmedTo > 0);
  }

  @Test
  void aNodeThatIsAloneWithItsDamageIsMendedWhenTheOthersReturn() throws IOException {
    fill(TICKS);
    log.specs().forEach(node -> machine(node).cutPower());
    machine(leader).disk().spoilSector(TICKS, sound.length / 2 + 5000);
    log.start(leader);
    world.runFor(10_000);
    assertThat(log.figure(leader, "feed_bytes")).isEqualTo(sound.length);
    followers.forEach(log::start);

    awaitNoTrouble();
    assertWhole(TICKS);
  }

  @ParameterizedTest
  @ValueSource(strings = {LogCheckpoint.TICKS, LogCheckpoint.KEYS})
  void aNodeThatRejoinsKeepsTheOnlySoundFrameThroughACrash(String series) throws IOException {
    String name = series + "0".repeat(16);
    fill(name);
    NodeSpec rejoining = followers.getFirst();
    log.specs().forEach(node -> machine(node).cutPower());
    machine(leader).disk().flipBit(name, 50, 3);
    machine(followers.getLast()).replaceDisk(new SimDisk());
    for (int changes = 0; changes < 30; changes++) {
      log.consensus().rejoin(rejoining.address());
      machine(rejoining).disk().crashAfter(changes, machine(rejoining)::cutPower);
      log.start(rejoining);
      world.runFor(200);
      machine(rejoining).disk().crashAfter(0, null);
      machine(rejoining).cutPower();
    }
    log.specs().forEach(log::start);

    assertWhole(name);
    world.runFor(15_000);
    assertThat(machine(rejoining).disk().list()).noneMatch(file -> file.startsWith("spare"));
  }

  @Test
  void aNodeThatRejoinsGivesNoKeyOfALostHistory() throws IOException {
    fill(KEYS);
    NodeSpec rejoining = followers.getFirst();
    log.specs().forEach(node -> machine(node).cutPower());
    SimDisk before = machine(leader).disk().copy();
    log.specs().forEach(log::start);
    log.awaitReady();
    long lostFrom = log.consensus().nextIndex();
    log.append(posts("lost", 1));
    log.append(posts("lost too", 1));
    world.runFor(1500);
    log.specs().forEach(node -> machine(node).cutPower());
    log.consensus().loseFrom(lostFrom);
    log.consensus().leap();
    for (NodeSpec survivor : List.of(leader, followers.getLast())) {
      machine(survivor).replaceDisk(before.copy());
      log.start(survivor);
    }
    log.restartWriter();
    log.append(posts("kept", 1));
    world.runFor(135_000);
    for (NodeSpec survivor : List.of(leader, followers.getLast())) {
      machine(survivor).cutPower();
      machine(survivor).disk().flipBit(KEYS, machine(survivor).disk().readAll(KEYS).length - 1, 3);
    }
    log.consensus().rejoin(rejoining.address());
    log.specs().forEach(log::start);
    world.runFor(10_000);

    assertThat(log.status(leader).troubles()).singleElement().asString().contains(KEYS);
  }

  @Test
  void nodesWhoseFilesEndAtOtherPlacesMendEachOther() throws IOException {
    NodeSpec odd = followers.getFirst();
    Settings small = Settings.DEFAULTS.with(Setting.RETRY_WINDOW_POSITIONS, 16_000);
    machine(odd).kill();
    log.start(odd, small);
    fill(KEYS);
    log.specs().forEach(node -> machine(node).cutPower());
    String second =
        machine(odd).disk().list().stream()
            .filter(name -> name.startsWith(LogCheckpoint.KEYS))
            .toList()
            .get(1);
    machine(odd).disk().flipBit(second, 50, 3);
    machine(leader).disk().flipBit(KEYS, sound.length - 50, 3);
    machine(followers.getLast()).disk().flipBit(KEYS, sound.length - 50, 3);
    assertThat(machine(odd).disk().readAll(KEYS)).hasSizeLessThan(sound.length / 2);
    log.specs().forEach(log::start);

    log.awaitReady();
    assertThat(log.append(List.of(Samples.post("0 0"), Samples.post("7 999"))))
        .extracting(Outcome::position)
        .containsExactly(1L, end);
  }

  @Test
  void checkpointsThatCannotBeReadForAWhileOnAllThreeCostNothing() throws IOException {
    fill(TICKS);
    for (NodeSpec node : log.specs()) {
      machine(node).cutPower();
      machine(node).disk().failReads(LogCheckpoint.FILE);
      log.start(node);
    }
    world.runFor(10_000);
    log.specs().forEach(node -> machine(node).disk().failReads(null));

    assertWhole(TICKS);
  }

  @Test
  void anEmptyNodeIsFilledThoughNoSourceCanReadOneSector() throws IOException {
    fill(TICKS);
    log.specs().forEach(node -> machine(node).disk().spoilSector(TICKS, sound.length / 16));
    awaitDamageSeenBy(log.specs());
    log.awaitReady();
    NodeSpec empty = followers.getFirst();
    machine(empty).cutPower();
    machine(empty).replaceDisk(new SimDisk());

    log.start(empty);
    log.awaitReady();

    assertThat(log.figure(empty, "feed_copies_total")).isOne();
    assertThat(log.figure(empty, "feed_oldest_position")).isEqualTo(1000);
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
    machine(leader).disk().spoilSector(LogCheckpoint.FILE, 0);
    log.start(leader);

    assertWhole(TICKS);
  }

  @Test
  void syncsThatFailOnAllThreeAtOnceAreMadeGoodFromTheConsensusLog() throws IOException {
    fill(TICKS);
    log.specs().forEach(node -> machine(node).disk().failNextSync(LogCheckpoint.TICKS));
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

  private void awaitNoTrouble() {
    world.await(
        "all to be mended",
        30_000,
        () -> log.specs().stream().allMatch(node -> log.status(node).troubles().isEmpty()));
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
