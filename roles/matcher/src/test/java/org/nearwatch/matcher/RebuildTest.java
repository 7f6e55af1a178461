package org.nearwatch.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Step;
import org.nearwatch.testkit.SimDisk;

/** Groups of which no matcher has any state, while the feed reaches back to their origin. */
class RebuildTest {
  @Test
  void groupsThatWereSplitAndMergedAreRebuiltAndSurviveARestart() {
    BackEnd cluster = new BackEnd(1, BackEnd.PATIENT.with(Setting.CHECKPOINT_MILLIS, 500));
    List<Integer> west = cluster.split(1, 3);
    cluster.world.runFor(2000);
    cluster.split(2, 2);
    cluster.merge(west.get(0), west.get(1));
    cluster.world.runFor(2000);

    cluster.wipe("m1", "m2");

    cluster.assertExact();
    assertThat(rebuilt(cluster)).isGreaterThanOrEqualTo(cluster.plan().groups().size());
    cluster.world.runFor(3000);
    cluster.restartOn("m1", cluster.node("m1").disk());
    cluster.restartOn("m2", cluster.node("m2").disk());
    cluster.assertExact();
    assertThat(rebuilt(cluster)).as("the checkpoints were sound").isZero();
  }

  @Test
  void aSourceThatPausesBrieflyStartsNoRebuild() {
    BackEnd cluster = new BackEnd(9, BackEnd.PATIENT);
    cluster.split(1, 2);
    cluster.awaitCopies();
    cluster.node("m2").setPaused(true);
    cluster.wipe("m1");
    cluster.world.runFor(4500);
    cluster.node("m2").setPaused(false);

    cluster.assertExact();
    assertThat(rebuilt(cluster)).isZero();
  }

  @Test
  void aRebuildLetsOtherWorkInAfterEachTick() {
    BackEnd cluster = new BackEnd(10, BackEnd.PATIENT);
    cluster.setLoaded(false);
    int ticks = 500;
    for (int i = 0; i < ticks; i++) {
      cluster.history.post();
      cluster.await("the post", cluster.history::isQuiet);
    }
    cluster.split(1, 2);
    cluster.node("m2").kill();
    cluster.wipe("m1");

    int[] tasks = {0};
    cluster.world.await(
        "the rebuild",
        60_000,
        () -> {
          NodeStatus status = cluster.status("m1");
          tasks[0] += IntStream.of(status.comingGroups()).anyMatch(id -> id > 2) ? 1 : 0;
          return status.figures().getOrDefault("copies_rebuilt_total", 0.0) > 0;
        });
    assertThat(tasks[0]).isGreaterThan(ticks);
  }

  @Test
  void aGroupThatTheFeedHasRetiredIsNotLackingUnderAnOlderPlan() {
    BackEnd cluster = new BackEnd(11, BackEnd.PATIENT);
    cluster.cutFromLog("m1");
    List<Integer> children = cluster.split(1, 2);
    cluster.await("the split", () -> cluster.liveGroups("m1").containsAll(children));

    assertThat(cluster.figure("m1", "copies_lacking")).isZero();
  }

  @Test
  void aMatcherRebuildsOnlyTheGroupsThatItHolds() {
    BackEnd cluster = new BackEnd(2, BackEnd.PATIENT);
    int moved = cluster.split(1, 2).getFirst();
    cluster.change(
        new Step.AddCopy(moved, "m3", "test"),
        new Step.DropCopy(moved, "m1", true),
        new Step.DropCopy(moved, "m2", true));
    cluster.awaitCopies();

    cluster.wipe("m3");

    cluster.assertExact();
    assertThat(cluster.figure("m3", "copies_rebuilt_total")).isOne();
  }

  @Test
  void halfOfAMergeGivesWayToTheRebuiltWhole() throws IOException {
    BackEnd cluster = new BackEnd(3, BackEnd.PATIENT);
    cluster.stopWithout("m1", 2);
    cluster.stopWithout("m2", 2);
    cluster.merge(1, 2);

    cluster.start("m1");
    cluster.start("m2");

    cluster.assertExact();
    assertThat(rebuilt(cluster)).isPositive();
  }

  @Test
  void aRebuildWaitsForAFullDiskAndKeepsItsBodiesThroughCompaction() {
    BackEnd cluster =
        new BackEnd(
            4,
            BackEnd.PATIENT.with(Setting.CHECKPOINT_MILLIS, 50).with(Setting.UNWRITTEN_BYTES, 0));
    cluster.world.runFor(10_000);
    cluster.split(1, 2);
    cluster.node("m2").kill();
    SimDisk full = new SimDisk();
    full.setCapacityBytes(0);
    cluster.restartOn("m1", full);
    cluster.world.runFor(5000);

    full.setCapacityBytes(1 << 30);

    cluster.assertExact();
  }

  @Test
  void checkpointsFromAHistoryThatWasLostGiveWayToTheFeedThatSurvived() {
    BackEnd cluster = new BackEnd(5, BackEnd.PATIENT.with(Setting.CHECKPOINT_MILLIS, 500));
    int child = cluster.split(1, 2).getFirst();
    cluster.setLoaded(false);
    cluster.await("the writes", cluster.history::isQuiet);
    Plan survivor = cluster.plan();
    long kept = cluster.entries();
    List<String> others = List.of("r1", "r2", "m1", "m2", "m3");
    cluster.cutWatcher(true);
    cluster.splitUnseen(child, 2);
    cluster.awaitCopies();
    cluster.world.runFor(2000);

    others.forEach(name -> cluster.node(name).kill());
    cluster.loseAfter(kept, survivor);
    cluster.leap();
    // The surviving history gives the lost split's ids to other groups.
    cluster.split(2, 2);
    others.forEach(cluster::start);
    cluster.cutWatcher(false);
    cluster.setLoaded(true);

    cluster.assertExact();
    assertThat(rebuilt(cluster)).isPositive();
  }

  private static long rebuilt(BackEnd cluster) {
    return cluster.figure("m1", "copies_rebuilt_total")
        + cluster.figure("m2", "copies_rebuilt_total");
  }
}
