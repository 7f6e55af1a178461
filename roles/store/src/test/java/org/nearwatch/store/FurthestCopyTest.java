package org.nearwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.testkit.SimDisk;

/** A copy that has seen more is never dropped for, or replaced by, one that has seen less. */
class FurthestCopyTest {
  private final Rig rig = Rig.trimmed("a", "b");
  private final Rig.LogImage behind = rig.imageOfLog();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeposedLeadersLastWritesAreLeftOut(boolean storeRestarts) {
    goOnUnderAnotherLeader();
    rig.log.addresses().forEach(node -> rig.world.node(node).kill());
    if (storeRestarts) {
      rig.restartOn("s1", rig.machine("s1").disk());
    }
    rig.start("s0");

    rig.forceRecoveryFromDeposed(behind, 5);
    LeapTest.checkEachAndGoOn(rig);
  }

  @Test
  void aCopyThatWasNotHeardInTimeHoldsUpTheChoiceUntilTheRecoveryIsRepeated() {
    goOnUnderAnotherLeader();
    rig.log.addresses().forEach(node -> rig.world.node(node).kill());
    rig.start("s0");
    rig.world.network().cut(Rig.USER, rig.machine("s1").address());
    rig.forceRecoveryFromDeposed(behind, 5);
    rig.world.network().heal();
    rig.world.runFor(30_000);
    assertThat(rig.answers()).isFalse();
    rig.awaitProblem("has seen another feed");

    rig.stores.keySet().forEach(store -> rig.machine(store).kill());
    rig.log.addresses().forEach(node -> rig.world.node(node).kill());
    rig.restartOn("s0", new SimDisk());
    rig.start("s1");
    rig.forceRecoveryFromDeposed(behind, 5);
    LeapTest.checkEachAndGoOn(rig);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5, 1})
  void damageDoesNotLetAStalerCopyWin(double where) {
    LeapTest.leaveBehind(rig, "s0");
    rig.machine("s1").kill();
    SimDisk sound = rig.machine("s1").disk().copy();
    rig.damage("s1", 0, where);
    rig.start("s1");
    rig.await("the damage", () -> rig.figure("s1", "shard_damages_total") > 0);

    rig.forceRecoveryFrom(behind);
    rig.start("s0");
    rig.world.runFor(30_000);
    var _ = rig.answers();
    assertThat(rig.figure("s1", "copies_fetched_total")).isZero();

    rig.restartOn("s1", sound);
    // The other node may be live already, with the damaged copy.
    rig.await(
        "an answer, and a sound copy",
        () -> {
          boolean answers = rig.answers();
          boolean isSound = rig.figure("s0", "shards_sourceless") == 0;
          assertThat(isSound || !rig.status("s0").troubles().isEmpty()).isTrue();
          return answers && isSound;
        });
    LeapTest.checkEachAndGoOn(rig);
  }

  @Test
  void anUnreadCheckpointDoesNotLetAStalerCopyWin() {
    LeapTest.leaveBehind(rig, "s0");
    rig.machine("s1").kill();
    SimDisk disk = rig.machine("s1").disk();
    disk.failReads("shard-0");
    rig.start("s1");

    rig.forceRecoveryFrom(behind);
    rig.start("s0");
    rig.world.runFor(30_000);
    disk.failReads(null);
    rig.await("the copies", () -> rig.figure("s1", "shards_live") == Rig.SHARDS);

    assertThat(rig.figure("s1", "copies_fetched_total"))
        .as("staler copies fetched over the furthest")
        .isZero();
    LeapTest.checkEachAndGoOn(rig);
  }

  @Test
  void anOperatorCanChooseTheFurtherCopyThoughTheFeedIsWhole() {
    Rig whole = new Rig(1, "a", "b", "c");
    whole.await("a plan", () -> whole.plan().hasStore());
    // While a holder has no checkpoint, the log keeps its whole feed.
    whole.machine("s2").kill();
    whole.machine("s2").replaceDisk(new SimDisk());
    whole.churn(60);
    whole.world.runFor(5000);
    whole.machine("s0").kill();
    Rig.LogImage early = whole.imageOfLog();
    whole.churn(60);
    whole.world.runFor(5000);
    whole.machine("s1").kill();
    whole.forceRecoveryFrom(early);
    whole.start("s0");
    whole.await("the staler copy", () -> whole.figure("s0", "shards_live") == Rig.SHARDS);
    whole.start("s1");
    whole.awaitProblem("s1: it keeps its copy");
    assertThat(whole.oldestPosition()).isZero();

    whole.giveUpCopies("s0", 0, 1, 2, 3);
    whole.world.runFor(10_000);
    whole.forceRecoveryFrom(whole.imageOfLog());
    whole.start("s2");
    whole.world.runFor(Rig.LIMIT_MILLIS);

    assertThat(whole.figure("s1", "shards_live"))
        .as("live shards of the further copy")
        .isEqualTo(Rig.SHARDS);
    LeapTest.checkEachAndGoOn(whole);
  }

  @Test
  void aLateCopyWhoseFurtherRecordsChangedNothingNeedsNoOperator() {
    rig.machine("s0").kill();
    rig.pad();
    rig.world.runFor(5000);
    rig.machine("s1").kill();
    rig.forceRecoveryFrom(behind);
    rig.start("s0");
    rig.await("an answer", rig::answers);

    rig.start("s1");
    LeapTest.checkEachAndGoOn(rig);
  }

  @Test
  void aFullDiskDoesNotLetAStalerCopyWin() {
    LeapTest.leaveBehind(rig, "s0");
    SimDisk disk = rig.machine("s1").disk();
    disk.setCapacityBytes(disk.usedBytes());
    rig.forceRecoveryFrom(behind);
    rig.start("s0");
    rig.world.runFor(30_000);
    assertThat(rig.answers()).isFalse();

    disk.setCapacityBytes(SimDisk.AMPLE_BYTES);
    LeapTest.checkEachAndGoOn(rig);
  }

  @Test
  void aRestoreWaitsForTheCopiesThatHaveWhatAnEarlierRecoveryKept() throws IOException {
    Rig old = new Rig(1, "a", "b");
    old.await("a plan", () -> old.plan().hasStore());
    // While a holder has no checkpoint, the log keeps its whole feed.
    old.machine("s1").kill();
    Rig.LogImage early = old.imageOfLog();
    old.churn(60);
    old.world.runFor(10_000);
    old.forceRecoveryFrom(early);
    old.await("an answer", old::answers);
    old.end = old.plan().position();
    Rig.LogImage backup = old.backUpLog();
    SimDisk restored = old.machine("s0").disk().copy();
    restored.list().stream().filter(name -> !Shelf.isState(name)).forEach(restored::delete);

    Rig fresh = new Rig(2, each -> each.rollBackTo(backup), "a", "b");
    fresh.machine("s0").kill();
    fresh.truth.inherit(old.truth);
    fresh.world.runFor(40_000);
    assertThat(fresh.answers()).isFalse();
    fresh.restartOn("s0", restored);
    fresh.churn(3);
    LeapTest.checkEachAndGoOn(fresh);
  }

  @Test
  void takingARecoveryBackKeepsWhatHadNotBeenSavedBeforeIt() {
    rig.churn(30);
    rig.await(
        "checkpoints",
        () ->
            rig.status("s0").durablePosition() >= rig.end
                && rig.status("s1").durablePosition() >= rig.end);
    Rig.LogImage better = rig.imageOfLog();
    rig.churn(30);
    rig.world.runFor(50);
    rig.forceRecoveryFrom(behind);
    rig.await("an answer", rig::answers);

    LeapTest.takeBackTo(rig, better);
    LeapTest.checkEachAndGoOn(rig);
  }

  @Test
  void aNodeThatOnlyTheLostHistoryMadeAHolderServesAlone() {
    rig.join("s2", "c");
    rig.await("its copies", () -> rig.figure("s2", "shards_live") == Rig.SHARDS);
    rig.churn(30);
    rig.world.runFor(100);
    rig.machine("s0").kill();
    rig.machine("s1").kill();
    rig.forceRecoveryFrom(behind);
    rig.await("an answer", rig::answers);
  }

  /** Only s1 sees it. */
  private void goOnUnderAnotherLeader() {
    rig.machine("s0").kill();
    rig.world.node(rig.log.awaitReady().address()).kill();
    rig.churn(60);
    rig.world.runFor(5000);
  }
}
