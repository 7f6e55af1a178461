package org.nearwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.testkit.SimDisk;

/** What a copy cannot tell of itself never counts as having seen less. */
class UnknownCopyTest {
  private final Rig rig = Rig.trimmed("a", "b");
  private final Rig.LogImage behind = rig.imageOfLog();

  @Test
  void aRecoveryWaitsUntilACheckpointThatStaysUnreadableIsGivenUp() {
    rig.churn(60);
    rig.world.runFor(5000);
    ruinCheckpoint("s0");
    rig.forceRecoveryFrom(behind);
    rig.world.runFor(30_000);
    assertThat(rig.answers()).isFalse();
    rig.awaitProblem("its checkpoint cannot be read");

    rig.giveUpCopies("s0", 0);
    LeapTest.checkEachAndGoOn(rig);
  }

  @Test
  void aCopyThatHasServedSinceTheRecoveryIsReplacedWithNoOperator() {
    rig.churn(60);
    rig.world.runFor(5000);
    rig.forceRecoveryFrom(behind);
    LeapTest.checkEachAndGoOn(rig);

    ruinCheckpoint("s0");
    rig.churn(3);

    LeapTest.checkEachAndGoOn(rig);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateCopyIsKeptWhileItsCheckpointCannotBeRead(boolean isSpare) throws IOException {
    Map<Long, Truth.Draft> chosen = LeapTest.leaveBehind(rig, "s0");
    rig.machine("s1").kill();
    rig.start("s0");
    rig.forceRecoveryFrom(behind);
    LeapTest.expect(rig, chosen);
    rig.await("an answer", rig::answers);
    if (isSpare) {
      rig.replace("s1", "s2");
    }
    SimDisk disk = rig.machine("s1").disk();
    byte[] checkpoint = disk.readAll("shard-0");

    disk.failReads("shard-0");
    rig.start("s1");
    rig.world.runFor(30_000);
    disk.failReads(null);

    assertThat(disk.readAll("shard-0")).isEqualTo(checkpoint);
    rig.awaitProblem("shard 0, shard 1, shard 2, shard 3, and answers nothing from it (another");
  }

  @Test
  void aRecoveryWaitsForADiskThatHangs() {
    LeapTest.leaveBehind(rig, "s0");
    rig.machine("s1").kill();
    rig.forceRecoveryFrom(behind);
    rig.start("s1");
    rig.world.await("a plan", 10_000, () -> !rig.status("s1").shards().isEmpty());
    rig.machine("s1").disk().setSlowestMillis(200_000);
    rig.start("s0");
    rig.world.runFor(60_000);
    assertThat(rig.plan().shards()).noneMatch(shard -> shard.isSettled(rig.plan().losses()));

    rig.machine("s1").disk().setSlowestMillis(1);
    rig.world.runFor(200_000);
    LeapTest.checkEachAndGoOn(rig);
  }

  @ParameterizedTest
  @ValueSource(strings = {"segments", "checkpoint", "feed"})
  void aCopyOfAnotherFeedIsKeptThroughARestart(String lost) throws IOException {
    rig.machine("s0").kill();
    Map<Long, Truth.Draft> old = new TreeMap<>(rig.truth.live);
    rig.churn(60);
    rig.world.runFor(5000);
    rig.machine("s1").kill();
    rig.rollBackTo(behind);
    rig.forgetFeed();
    rig.log.awaitReady();
    LeapTest.expect(rig, old);
    rig.start("s0");
    rig.churn(300);
    rig.start("s1");
    rig.awaitProblem("has seen another feed");
    rig.machine("s1").kill();
    switch (lost) {
      case "segments" -> rig.damage("s1", 0, 1);
      case "checkpoint" -> ruinCheckpoint("s1");
      default -> {
        rig.replace("s1", "s2");
        rig.trimPast(rig.end);
      }
    }
    SimDisk disk = rig.machine("s1").disk();
    byte[] checkpoint = disk.readAll("shard-0");

    rig.restartOn("s1", disk);
    rig.world.runFor(30_000);

    assertThat(disk.readAll("shard-0")).isEqualTo(checkpoint);
    rig.awaitProblem("s1: it keeps its copy of shard 0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatCannotReadACheckpointDoesNotSayThatItHasSeenNothing(boolean hasAPlan) {
    if (hasAPlan) {
      rig.machine("s0").kill();
      ruinCheckpoint("s1");
      rig.world.runFor(5000);
    }
    rig.log.addresses().forEach(node -> rig.world.node(node).kill());
    if (!hasAPlan) {
      ruinCheckpoint("s1");
    }

    assertThat(rig.askWitnesses(behind).silent()).containsExactly(rig.machine("s1").address());
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("store.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theFurthestCopyWinsWhateverReadsAndWritesFailMeanwhile(int seed) throws IOException {
    Rig three = new Rig(seed, "a", "b", "c");
    SplittableRandom dice = new SplittableRandom(seed);
    three.awaitWhole();
    three.churn(300);
    three.trimPast(three.end);
    for (int round = 0; round < 2; round++) {
      Rig.LogImage survivor = three.imageOfLog();
      int first = dice.nextInt(3);
      List<String> stale = List.of("s" + first, "s" + (first + 1) % 3);
      stale.forEach(store -> LeapTest.leaveBehind(three, store));
      stale.forEach(
          store -> three.machine(store).disk().failReads(dice.nextBoolean() ? "shard-" : null));
      three.forceRecoveryFrom(survivor);
      stale.forEach(three::start);
      for (int fault = 0; fault < 25; fault++) {
        String store = "s" + dice.nextInt(3);
        SimDisk disk = three.machine(store).disk();
        switch (dice.nextInt(8)) {
          case 0 -> disk.failReads("shard-");
          case 1 -> disk.failReads("shard-" + dice.nextInt(Rig.SHARDS) + "-");
          case 2 -> disk.setCapacityBytes(disk.usedBytes());
          case 3, 4 -> three.restartOn(store, disk);
          default -> mend(disk);
        }
        three.world.runFor(dice.nextInt(dice.nextInt(4) == 0 ? 12_000 : 300));
        if (dice.nextInt(4) == 0) {
          var _ = three.answers();
        }
      }
      three.stores.keySet().forEach(store -> mend(three.machine(store).disk()));
      three.churn(3);
      LeapTest.checkEachAndGoOn(three);
      three.checkFiles();
    }
  }

  private static void mend(SimDisk disk) {
    disk.failReads(null);
    disk.setCapacityBytes(SimDisk.AMPLE_BYTES);
  }

  private void ruinCheckpoint(String store) {
    rig.machine(store).kill();
    SimDisk disk = rig.machine(store).disk();
    disk.flipBit("shard-0", 20, 1);
    disk.flipBit("shard-0", (int) disk.open("shard-0").size() / 2 + 20, 1);
    rig.start(store);
  }
}
