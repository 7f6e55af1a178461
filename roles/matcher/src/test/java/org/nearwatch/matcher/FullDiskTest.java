package org.nearwatch.matcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.plan.Step;
import org.nearwatch.replica.Space;
import org.nearwatch.testkit.SimDisk;

/**
 * Far more passes through m1's disk than it holds, and all within one period of the clock. What is
 * needed at any one position fits, unless a test says otherwise.
 */
class FullDiskTest {
  private static final long DISK_BYTES = 2 << 20;
  private static final int BODY_BYTES = 10_000;

  /** So many fill over half of the disk. Two such hoards do not fit. */
  private static final int HOARD = 120;

  private final BackEnd cluster =
      new BackEnd(1, BackEnd.PATIENT.with(Setting.UNWRITTEN_BYTES, 256 << 10));
  private SimDisk disk = cluster.node("m1").disk();

  FullDiskTest() {
    disk.setCapacityBytes(DISK_BYTES);
    cluster.world.runFor(1000);
  }

  @Test
  void checkpointsAndCompactionKeepPaceWithTheBytesStored() {
    for (int i = 0; i < 4 * HOARD; i++) {
      hoard(1, 20);
      assertThat(cluster.status("m1").ready()).isTrue();
    }

    assertGotThrough();
  }

  /** The replay is inexact throughout, since m2 has narrowed the summaries. */
  @ParameterizedTest
  @ValueSource(strings = {"as it was", "split", "merged"})
  void aReplayWaitsForThem(String group) {
    stopWithAHoard();
    List<Integer> children = group.equals("as it was") ? List.of() : cluster.split(1, 2);
    passHoards(3);
    if (group.equals("merged")) {
      cluster.merge(children.getFirst(), children.getLast());
    }
    passHoards(1);

    cluster.start("m1");

    assertGotThrough();
  }

  @Test
  void aCheckpointOfAnInexactCopyGivesExactResultsWithNoPeer() {
    stopWithAHoard();
    passHoards(4);
    cluster.start("m1");
    cluster.await("some checkpoints", () -> cluster.figure("m1", "checkpoints_total") >= 4);
    assertThat(cluster.liveGroups("m1")).isEmpty();

    cluster.node("m2").kill();
    cluster.node("m1").cutPower();
    cluster.start("m1");

    assertGotThrough();
  }

  @Test
  void aRebuildKeepsOnlyWhatItsEnginesName() {
    passHoards(4);
    cluster.split(1, 2);
    cluster.split(2, 2);
    cluster.awaitCopies();

    cluster.node("m2").kill();
    disk = new SimDisk();
    disk.setCapacityBytes(DISK_BYTES);
    cluster.restartOn("m1", disk);

    assertGotThrough();
  }

  /** The one large file is mostly garbage, but must be rewritten before it can go. */
  @Test
  void aDiskThatAnotherProgramFillsForGoodIsFreedFromTheBallast() {
    disk.setCapacityBytes(SimDisk.AMPLE_BYTES);
    cluster.world.runFor(1000);
    hoard(HOARD, 20);
    cluster.split(1, 2);
    cluster.awaitCopies();
    cluster.world.runFor(1000);

    disk.setCapacityBytes(disk.usedBytes());

    assertGetsOut();
  }

  /** It has no garbage, and no period ends. Six times the file is not free, and three times is. */
  @Test
  void anOutsizedFileIsCutUpAsSoonAsItLeavesNothingSpare() throws IOException {
    disk.setCapacityBytes(SimDisk.AMPLE_BYTES);
    cluster.world.runFor(1000);
    hoard(HOARD, HOARD);
    cluster.split(1, 2);
    cluster.awaitCopies();
    cluster.world.runFor(1000);
    long outsized = largestFileOfBodies();
    assertThat(outsized).isGreaterThan(HOARD * BODY_BYTES / 2);

    disk.setCapacityBytes(cluster.figure("m1", "disk_bytes") + 7 * outsized / 2);
    cluster.world.runFor(3000);

    assertThat(largestFileOfBodies()).isLessThan(outsized / 6);
    assertExactAndDurable();
    assertThat(cluster.figure("m1", "disk_fallbacks_total")).isZero();
  }

  private long largestFileOfBodies() throws IOException {
    long largest = 0;
    for (String file : cluster.files("m1", "bodies")) {
      largest = Math.max(largest, disk.readAll(file).length);
    }
    return largest;
  }

  /** The copies have a claim to every file, so compaction can delete none. */
  @Test
  void ifItTakesTheBallastsSpaceTooTheCopiesFallBack() {
    disk.setCapacityBytes(8 * DISK_BYTES);
    cluster.world.runFor(1000);
    hoard(HOARD, 20);

    disk.setCapacityBytes(disk.usedBytes() - disk.open("ballast").size());
    cluster.node("m2").kill();

    assertGetsOut();
    assertThat(cluster.figure("m1", "disk_fallbacks_total")).isOne();
  }

  /** No replay can store the hoard, and no planner helps. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupsThatWereOnceLargerThanTheDiskGetThrough(boolean retiredSince) {
    cluster.node("m1").kill();
    hoard(3 * HOARD, 3 * HOARD);
    cluster.history.release(0);
    if (retiredSince) {
      int child = cluster.split(1, 2).getFirst();
      cluster.split(2, 2);
      cluster.change(new Step.DropCopy(child, "m1", false));
    }

    cluster.start("m1");

    assertExactAndDurable();
    cluster.await("m1 to be well", () -> cluster.status("m1").troubles().isEmpty());
    // No gateway kept the hoard out, and this is how the simulation would tell.
    assertThat(disk.failures(DISK_BYTES))
        .hasAtLeastOneElementOfType(Space.ExhaustedException.class);
    assertThat(disk.hasOverflowed(DISK_BYTES)).as("the disk overflowed").isFalse();
  }

  /** More is named than disk and memory hold, and only later in the feed is that ended. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resultsThatOutgrowTheOnlyHoldersDiskAreServedAndFreedByUnsubscribes(boolean restarts) {
    cluster.node("m2").kill();
    cluster.setLoaded(false);
    hoard(30 * HOARD, 30 * HOARD);
    if (restarts) {
      cluster.restartOn("m1", disk);
    }
    cluster.await("m1 to shed", () -> cluster.figure("m1", "disk_shedding") == 1);
    cluster.assertExact();
    assertThat(cluster.status("m1").troubles()).asString().contains("too full");

    cluster.history.release(HOARD / 2);

    cluster.await("m1 to be well", () -> cluster.status("m1").troubles().isEmpty());
    long end = cluster.history.position();
    assertExactAndDurable();
    cluster.await("checkpoints", () -> cluster.status("m1").durablePosition() >= end);
    cluster.restartOn("m1", disk);
    cluster.assertExact();
    assertThat(cluster.figure("m1", "bodies_mended_total")).isZero();
    assertThat(disk.hasOverflowed(DISK_BYTES)).as("the disk overflowed").isFalse();
  }

  /** Gateways judge by these sizes whether a matcher that is away has the disk to come back. */
  @Test
  void aGroupsShareOfTheDiskGoesByItsBodies() {
    cluster.history.hoard(10 * BODY_BYTES);
    cluster.world.runFor(100);
    cluster.split(1, 2);
    cluster.split(2, 2);
    cluster.awaitCopies();
    cluster.world.runFor(1000);

    NodeStatus status = cluster.status("m1");
    IntSummaryStatistics heap = Arrays.stream(status.liveBytes()).summaryStatistics();
    IntSummaryStatistics onDisk = Arrays.stream(status.liveDiskBytes()).summaryStatistics();
    assertThat((long) heap.getMax()).isLessThan(heap.getSum() / 2);
    assertThat(onDisk.getMax()).isGreaterThan(10 * BODY_BYTES);
    assertThat(onDisk.getSum()).isCloseTo(cluster.figure("m1", "disk_need_bytes"), within(10L));
  }

  private void assertGetsOut() {
    hoard(4 * HOARD, 20);
    assertExactAndDurable();
    cluster.await("m1 to be well", () -> cluster.status("m1").troubles().isEmpty());
    assertThat(cluster.figure("m1", "copies_fetched_total")).isZero();
  }

  private void stopWithAHoard() {
    hoard(HOARD, HOARD);
    cluster.split(2, 2);
    cluster.awaitCopies();
    cluster.node("m1").kill();
  }

  private void passHoards(int count) {
    for (int i = 0; i < count; i++) {
      cluster.history.release(0);
      hoard(HOARD, HOARD);
    }
    cluster.history.release(0);
  }

  private void hoard(int count, int mostAtOnce) {
    for (int i = 0; i < count; i++) {
      cluster.history.hoard(BODY_BYTES);
      cluster.world.runFor(40);
      cluster.history.release(mostAtOnce);
    }
  }

  /** The children of a split are checkpointed at once, which takes all bodies to the disk. */
  private void assertExactAndDurable() {
    cluster.assertExact();
    cluster.split(cluster.liveGroups("m1").getFirst(), 2);
    cluster.assertExact();
  }

  private void assertGotThrough() {
    assertExactAndDurable();
    assertThat(cluster.figure("m1", "copies_fetched_total")).isZero();
    assertThat(cluster.figure("m1", "body_writes_refused_total")).isZero();
    cluster.restartOn("m1", disk);
    cluster.assertExact();
    assertThat(disk.hasOverflowed(DISK_BYTES)).as("the disk overflowed").isFalse();
  }
}
