package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.log.Samples.post;
import static org.nearwatch.log.Samples.posts;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.testkit.KnownBug;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

/** Damage that leaves no majority of sound log nodes. */
class SharedDamageTest {
  private final SimWorld world = new SimWorld(5);
  private final SimLog log = new SimLog(world, Settings.DEFAULTS);
  private final NodeSpec leader = log.awaitReady();
  private final List<NodeSpec> followers =
      log.specs().stream().filter(node -> !node.equals(leader)).toList();

  /** No rule could tell this from one fault in the third node; see docs/reference/guarantees.md. */
  @Test
  void aSoundFeedThatTwoNodesWithOneForkOutvoteIsKeptWhole() throws IOException {
    log.append(posts("a", 3));
    world.runFor(135_000);
    Forks.awaitCheckpointsPastTheAudit(world, log, followers);
    followers.forEach(node -> machine(node).kill());
    followers.forEach(node -> Forks.forgetRetryKeys(machine(node).disk()));
    followers.forEach(log::start);
    log.awaitReady();

    log.append(List.of(post("a0")));
    world.runFor(10_000);

    log.awaitReady();
    world.runFor(135_000);

    assertThat(log.figure(leader, "feed_forks_total")).isOne();
    SimDisk kept = new SimDisk();
    SimDisk disk = machine(leader).disk();
    for (String name : disk.list()) {
      if (name.startsWith("spare-")) {
        byte[] data = disk.readAll(name);
        kept.writeAtomically(name.replaceFirst("spare-\\d+-", ""), data, data.length);
      }
    }
    FeedState sound = Ledger.open(kept, Settings.DEFAULTS, 0, LogCheckpoint.readOwn(kept)).state();
    assertThat(sound.position()).isEqualTo(3);
    assertThat(sound.keys().oldest()).as("the oldest retry key").isLessThanOrEqualTo(1);
  }

  @Test
  void aForkIsMendedBeforeItShowsSoThatASecondFindsNoAlly() {
    log.append(posts("a", 3));
    world.runFor(1500);
    for (NodeSpec node : followers) {
      fork(node);
      world.runFor(2000);
    }

    assertThat(log.append(List.of(post("a0"))).getFirst().position()).isOne();
  }

  @Test
  void aForkThatHasNotShownIsNotCopiedToAnEmptyNode() {
    log.append(posts("a", 3));
    world.runFor(135_000);
    NodeSpec emptied = followers.getLast();
    machine(emptied).kill();
    machine(emptied).replaceDisk(new SimDisk());
    fork(followers.getFirst());
    log.start(emptied);
    world.runFor(10_000);

    assertThat(log.figure(emptied, "feed_copies_total")).isZero();
    assertThat(log.status(leader).troubles()).singleElement().asString().contains("trust less");
    assertThat(log.append(posts("b", 1))).allMatch(Outcome::isInFeed);

    machine(followers.getFirst()).kill();
    world.await("a copy", 10_000, () -> log.figure(emptied, "feed_copies_total") > 0);
    log.start(followers.getFirst());
    log.awaitReady();
    assertThat(log.append(List.of(post("a0"))).getFirst().position()).isOne();
  }

  @Test
  void twoThatDifferOnlyInAnAuditCanBeBackedUp() {
    log.append(posts("a", 3));
    machine(followers.getLast()).kill();
    fork(followers.getFirst());
    world.runFor(5000);
    FeedBackup backup =
        new FeedBackup(world.node(new Address("backup", 1)).boot(), log.addresses());
    for (int round = 0; round < 6 && backup.extent() == null; round++) {
      List<Boolean> ended = new ArrayList<>();
      backup.catchUp(() -> ended.add(true));
      world.await("a round", 35_000, () -> !ended.isEmpty());
    }

    assertThat(backup.extent()).isNotNull().returns(3L, FeedBackup.Extent::end);
  }

  @Test
  void aForkIsNotCopiedBeforeASlowerNodeHasHadItsSay() {
    log.append(posts("a", 3));
    world.runFor(135_000);
    NodeSpec emptied = followers.getLast();
    machine(emptied).kill();
    machine(emptied).replaceDisk(new SimDisk());

    log.consensus().holdBack(leader.address());
    log.consensus().hideNextWrites(followers.getFirst().address());
    WireWriter entry = Entry.begin(1, world.nowMillis(), Rules.proposed(Settings.DEFAULTS), 64);
    entry.u8(Entry.Item.WRITES.ordinal()).varint(1).i64(7).i64(0).i64(0);
    log.consensus().commit(entry.bytes(Samples.postRecord("b")).toBytes());
    world.runFor(200);
    log.start(emptied);
    world.runFor(700);
    log.consensus().letGo(leader.address());
    world.runFor(10_000);

    log.awaitReady();
    assertThat(log.figure(leader, "feed_forks_total")).isZero();
    assertThat(log.append(posts("c", 1)).getFirst().position()).isEqualTo(5);
  }

  @Test
  void aNodeThatReturnsChangedIsOutvotedByWhatItHadAgreedThoughTheThirdIsDown() {
    NodeSpec victim = followers.getFirst();
    log.append(posts("a", 3));
    world.runFor(3000);
    machine(followers.getLast()).kill();
    machine(victim).kill();
    Forks.forgetRetryKeys(machine(victim).disk());
    log.start(victim);
    world.runFor(3000);

    assertThat(log.append(List.of(post("a0"))).getFirst().position()).isOne();
  }

  @Test
  @KnownBug(
      value = "writes wait while two log nodes differ and the third is down",
      failsWith = "did not: Outcome[status=UNKNOWN")
  void aDisputeIsSettledWhileTheThirdNodeIsDown() {
    log.append(posts("a", 3));
    world.runFor(1500);
    machine(followers.getLast()).kill();
    fork(followers.getFirst());

    log.append(List.of(post("a0")));
    world.runFor(30_000);

    assertThat(log.append(posts("b", 1))).allMatch(Outcome::isInFeed);
  }

  @Test
  void aTickThatNobodyHasStopsNoWrite() {
    rotOnAll(LogCheckpoint.TICKS);

    assertThat(log.append(posts("b", 1))).allMatch(Outcome::isInFeed);
  }

  @Test
  @KnownBug(
      value = "the log stays down while one frame of retry keys is damaged on all of its disks",
      failsWith = "did not: Outcome[status=UNKNOWN")
  void retryKeysThatNobodyHasStopNoWrite() {
    rotOnAll(LogCheckpoint.KEYS);

    assertThat(log.append(posts("b", 1))).allMatch(Outcome::isInFeed);
  }

  @ParameterizedTest
  @CsvSource({"50, 0, 1000", "5, 0, 1000", "26050, 0, 2000", "50, 100, 2000"})
  void anOperatorDropsThoseKeysOnOneDiskAndNoOthers(int moreDamageAt, int cutBytes, int lost)
      throws IOException {
    rotOnAll(LogCheckpoint.KEYS);
    String name = LogCheckpoint.KEYS + "0".repeat(16);
    for (NodeSpec node : log.specs()) {
      machine(node).disk().flipBit(name, moreDamageAt, 4);
      try (DiskFile file = machine(node).disk().open(name)) {
        file.truncate(file.size() - cutBytes);
      }
    }
    assertThat(log.status(leader).troubles()).asString().contains("--drop-damaged-keys");
    machine(leader).kill();

    assertThat(dropKeys(followers).join().getCount()).isEqualTo(lost);
    log.start(leader);
    log.awaitReady();

    assertThat(log.append(List.of(post("2 0"), post("6 999"), post("0 0"))))
        .extracting(Outcome::position)
        .containsExactly(2001L, 7000L, 8001L);
    world.await(
        "all to be mended",
        30_000,
        () -> log.specs().stream().allMatch(node -> log.status(node).troubles().isEmpty()));
  }

  /** A frame takes about 26,000 bytes. Of the second to fourth, all lack just the middle one. */
  @Test
  void thatDropsNoKeyWhichAnotherNodeCanRead() {
    rotOnAll(LogCheckpoint.KEYS);
    machine(leader).kill();
    String name = LogCheckpoint.KEYS + "0".repeat(16);
    machine(leader).disk().flipBit(name, 26050, 4);
    log.specs().forEach(node -> machine(node).disk().flipBit(name, 53000, 4));
    machine(leader).disk().flipBit(name, 79000, 4);
    machine(followers.getFirst()).disk().flipBit(name, 79000, 4);

    assertThat(dropKeys(followers).join().getCount()).isEqualTo(2000);
    log.start(leader);
    log.awaitReady();

    assertThat(log.append(List.of(post("1 0"), post("3 999"))))
        .extracting(Outcome::position)
        .containsExactly(1001L, 4000L);
  }

  @Test
  void thatWaitsForANodeThatIsDownUnlessItIsGone() {
    rotOnAll(LogCheckpoint.KEYS);
    machine(leader).kill();
    machine(followers.getLast()).kill();

    assertThat(dropKeys(followers).exceptionNow())
        .hasMessageContaining("--without " + followers.getLast().name());
    assertThat(dropKeys(followers.subList(0, 1)).join().getCount()).isEqualTo(1000);
  }

  private CompletableFuture<LongSummaryStatistics> dropKeys(List<NodeSpec> asked) {
    var result = new CompletableFuture<LongSummaryStatistics>();
    LostKeys.drop(machine(leader).boot(), asked, result::complete, result::completeExceptionally);
    world.await("the drop", 120_000, result::isDone);
    machine(leader).kill();
    return result;
  }

  @Test
  void aRetryIsNoDuplicateAtAPositionThatWasGivenOutTwice() {
    long lostFrom = log.consensus().nextIndex();
    log.append(posts("a", 3));
    log.specs().forEach(node -> machine(node).cutPower());
    log.consensus().loseFrom(lostFrom);
    log.specs().forEach(log::start);
    log.awaitReady();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(log.append(posts("b", 5))).noneMatch(Outcome::isInFeed);
    }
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
    Forks.awaitCheckpointsPastTheAudit(world, log, List.of(node));
    machine(node).kill();
    Forks.forgetRetryKeys(machine(node).disk());
    log.start(node);
    world.await("the node", 5000, () -> log.node(node).isReady());
  }

  private SimNode machine(NodeSpec node) {
    return world.node(node.address());
  }
}
