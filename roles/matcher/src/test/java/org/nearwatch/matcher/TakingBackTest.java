package org.nearwatch.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Step;
import org.nearwatch.log.ModelConsensus;
import org.nearwatch.testkit.SimDisk;

/** An operator goes back to log disks from before a forced recovery. The feed is trimmed. */
class TakingBackTest {
  private static final List<String> OTHERS = List.of("r1", "r2", "m1", "m2", "m3");

  private record LogImage(
      Plan plan,
      long entries,
      ModelConsensus.Image consensus,
      List<SimDisk> disks,
      Runnable truth) {}

  private final BackEnd cluster =
      new BackEnd(5, BackEnd.FORGETFUL.with(Setting.RETENTION_BYTES, 16 << 10));

  @BeforeEach
  void outliveTheFeed() {
    cluster.setLoaded(true);
    cluster.awaitTrimmed(Math.max(cluster.plan().position(), cluster.history.position()));
    rest();
  }

  @Test
  void groupsThatMovedSplitAndMergedSinceComeBackWithPostsThatHadLeftTheirResults() {
    LogImage first = image();
    cluster.leapByTheClock();
    int merged = cluster.merge(1, 2);
    cluster.awaitCopies();
    cluster.split(merged, 2).forEach(this::moveToThird);
    outliveTheFeed();

    recoverFrom(first);

    assertWhole();
  }

  @Test
  void groupsThatWereGivenUpAfterARecoveryFromAStaleDiskComeBack() {
    LogImage stale = image();
    outliveTheFeed();
    LogImage best = image();
    recoverFrom(stale);
    cluster.stopWatching();
    cluster.giveUp(1);
    cluster.giveUp(2);
    cluster.awaitCopies();
    outliveTheFeed();

    recoverFrom(best);

    assertWhole();
  }

  @ParameterizedTest
  @ValueSource(strings = {"01", "10", "021"})
  void afterTwoRecoveriesItGoesBackToEachHistoryInAnyOrder(String order) {
    LogImage first = image();
    cluster.leapByTheClock();
    moveToThird(1);
    outliveTheFeed();
    LogImage second = image();
    cluster.leapByTheClock();
    cluster.split(1, 2);
    outliveTheFeed();
    List<LogImage> images = List.of(first, second, image());

    for (int i = 0; i < order.length(); i++) {
      recoverFrom(images.get(order.charAt(i) - '0'));
      assertWhole();
    }
  }

  @Test
  void aMatcherThatBeganEmptyUnderARecoveryKeepsThatHistoryToo() {
    LogImage first = image();
    cluster.leapByTheClock();
    cluster.wipe("m3");
    moveToThird(1);
    outliveTheFeed();
    LogImage second = image();

    for (LogImage next : List.of(first, second)) {
      recoverFrom(next);
      assertWhole();
    }
  }

  @Test
  void powerCutsWhileFilesAreKeptAndPutBackLoseNone() {
    LogImage first = image();
    recoverFrom(first);
    cutPowerAtEachChange("m1");
    outliveTheFeed();
    LogImage second = image();

    for (LogImage next : List.of(first, second, first)) {
      recoverFrom(next);
      cutPowerAtEachChange("m1");
      assertWhole();
    }
  }

  @Test
  void oldLogDisksThatStartWithNoRecoveryTakeNoWritesAndPutNothingBack() {
    LogImage first = image();
    cluster.leapByTheClock();
    outliveTheFeed();

    startLogFrom(first);
    List<String> checkpoints = cluster.files("m1", "checkpoint");
    OTHERS.forEach(cluster::start);
    cluster.world.runFor(10_000);

    assertThat(cluster.takesWrites()).isFalse();
    assertThat(cluster.files("m1", "checkpoint")).isEqualTo(checkpoints);
    recoverFrom(first);
    assertWhole();
  }

  @Test
  void keptFilesDoNotGrowAndAreNamedOnATightDiskUntilTheOperatorDeletesThem() {
    SimDisk disk = cluster.node("m1").disk();
    long before = disk.usedBytes();
    cluster.leapByTheClock();
    outliveTheFeed();
    outliveTheFeed();
    List<String> kept = cluster.files("m1", "kept-");
    assertThat(kept.stream().mapToLong(name -> disk.open(name).size()).sum()).isBetween(1L, before);
    assertThat(cluster.figure("m1", "folders_kept")).isOne();
    assertThat(cluster.status("m1").troubles()).isEmpty();

    disk.delete("ballast");
    disk.setCapacityBytes(disk.usedBytes());
    rest();
    assertThat(cluster.status("m1").troubles())
        .extracting(Trouble::words)
        .anyMatch(words -> words.contains("files/kept-*"));

    kept.forEach(disk::delete);
    rest();
    assertThat(cluster.figure("m1", "folders_kept")).isZero();
    assertThat(cluster.status("m1").troubles()).isEmpty();
    cluster.restartOn("m1", disk);
    cluster.assertExact();
    assertThat(cluster.files("m1", "kept-")).isEmpty();
  }

  /** Starts a matcher again and again on its present disk, with a later power cut each time. */
  private void cutPowerAtEachChange(String matcher) {
    // The log trims nothing while a holder is silent.
    cluster.node("m2").kill();
    SimDisk before = cluster.node(matcher).disk().copy();
    cluster.awaitCopies();
    List<String> kept = cluster.files(matcher, "kept-");
    for (int changes = 0; changes < 60; changes++) {
      SimDisk disk = before.copy();
      disk.setLosesOutOfOrder(true);
      disk.crashAfter(changes, cluster.node(matcher)::cutPower);
      cluster.restartOn(matcher, disk);
      cluster.world.runFor(500);
      disk.crashAfter(0, null);
      cluster.restartOn(matcher, disk);
      cluster.awaitCopies();
      assertThat(cluster.files(matcher, "kept-")).as("after %d changes", changes).isEqualTo(kept);
    }
    cluster.assertExact();
    cluster.start("m2");
  }

  private void moveToThird(int group) {
    cluster.change(
        new Step.AddCopy(group, "m3", "test"),
        new Step.DropCopy(group, "m1", true),
        new Step.DropCopy(group, "m2", true));
    cluster.awaitCopies();
  }

  /** Every subscription is exact, with the right bodies, and stays so under new writes. */
  private void assertWhole() {
    cluster.assertExact();
    outliveTheFeed();
    cluster.assertExact();
  }

  private void rest() {
    cluster.setLoaded(false);
    cluster.world.runFor(3000);
  }

  private LogImage image() {
    return new LogImage(
        cluster.plan(),
        cluster.entries(),
        cluster.consensus().image(),
        cluster.logDisks(),
        cluster.history.wayBack());
  }

  private void startLogFrom(LogImage image) {
    OTHERS.forEach(name -> cluster.node(name).kill());
    cluster.consensus().goBackTo(image.consensus());
    cluster.loseAfter(
        image.entries(), image.plan(), image.disks().stream().map(SimDisk::copy).toList());
    image.truth().run();
    cluster.restartGateway();
  }

  private void recoverFrom(LogImage image) {
    startLogFrom(image);
    cluster.leapByTheClock();
    cluster.history.postUnwanted(1);
    cluster.await("the writer to learn where the feed ends", cluster.history::isQuiet);
    OTHERS.forEach(cluster::start);
  }
}
