package org.nearwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

  private void ruinCheckpoint(String store) {
    rig.machine(store).kill();
    SimDisk disk = rig.machine(store).disk();
    disk.flipBit("shard-0", 20, 1);
    disk.flipBit("shard-0", (int) disk.open("shard-0").size() - 1, 1);
    rig.start(store);
  }
}
