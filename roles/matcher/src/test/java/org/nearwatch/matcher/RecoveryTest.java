package org.nearwatch.matcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.testkit.SimDisk;

/** Restarts on an own, old, empty, damaged or full disk. */
class RecoveryTest {
  @Test
  void aRestartOnItsOwnDiskNeedsNoPeer() {
    BackEnd cluster = new BackEnd(1, BackEnd.FORGETFUL);
    cluster.awaitTrimmed(cluster.history.position());
    cluster.node("m1").cutPower();
    cluster.node("m2").cutPower();
    cluster.world.runFor(3000);

    cluster.start("m1");

    cluster.assertExact();
  }

  @Test
  void aCopyIsReportedLiveOnlyOnceItHasCaughtUp() {
    BackEnd cluster = new BackEnd(2, BackEnd.PATIENT);
    cluster.node("m1").kill();
    cluster.world.runFor(10_000);
    long missed = cluster.history.position() - 100;

    cluster.start("m1");
    cluster.world.await("a live copy", 10_000, () -> !cluster.liveGroups("m1").isEmpty());

    assertThat(cluster.status("m1").position()).isGreaterThan(missed);
  }

  @Test
  void anOldDiskReplaysWhileTheLogReachesBack() {
    BackEnd cluster = new BackEnd(3, BackEnd.PATIENT);
    SimDisk old = cluster.node("m1").disk().copy();
    cluster.split(1, 2);
    cluster.awaitCopies();

    cluster.restartOn("m1", old);

    cluster.assertExact();
    assertThat(cluster.figure("m1", "copies_fetched_total")).isZero();
  }

  @Test
  void anotherClustersDiskIsRefused() {
    SimDisk foreign = new BackEnd(30, BackEnd.PATIENT).node("m1").disk().copy();
    BackEnd cluster = new BackEnd(31, BackEnd.PATIENT);

    assertThatThrownBy(
            () -> {
              cluster.restartOn("m1", foreign);
              cluster.assertExact();
            })
        .hasStackTraceContaining("holds the data of another cluster");
  }

  @Test
  void aDiskThatNamesNoClusterIsAdopted() throws IOException {
    BackEnd cluster = new BackEnd(32, BackEnd.PATIENT);
    SimDisk old = cluster.node("m1").disk().copy();
    old.delete("cluster");
    old.syncNames();

    cluster.restartOn("m1", old);

    cluster.assertExact();
    assertThat(cluster.figure("m1", "copies_fetched_total")).isZero();
    assertThat(cluster.files("m1", "cluster")).hasSize(1);
  }

  @Test
  void anOldDiskFetchesOnceTheLogIsTrimmed() {
    BackEnd cluster = new BackEnd(4, BackEnd.FORGETFUL);
    SimDisk old = cluster.node("m1").disk().copy();
    cluster.split(1, 2);
    cluster.awaitTrimmed(cluster.history.position() + 200);

    cluster.restartOn("m1", old);

    cluster.assertExact();
    assertThat(cluster.figure("m1", "copies_fetched_total")).isEqualTo(3);
  }

  @Test
  void withEveryDiskWipedAGroupWithNoParentsIsReplayedFromItsBirth() {
    BackEnd cluster = new BackEnd(5, BackEnd.PATIENT);

    cluster.restartOn("m1", new SimDisk());
    cluster.restartOn("m2", new SimDisk());

    cluster.assertExact();
  }

  @Test
  void aLostGroupIsUnavailableAndNeverEmpty() {
    BackEnd cluster = new BackEnd(6, BackEnd.FORGETFUL);
    cluster.split(2, 2);
    cluster.awaitTrimmed(cluster.history.position() + 200);
    cluster.node("m2").kill();
    SimDisk last = cluster.node("m2").disk();

    cluster.restartOn("m1", new SimDisk());
    cluster.restartOn("m2", new SimDisk());

    assertThat(cluster.readAll("m1").values())
        .isNotEmpty()
        .allMatch(ReadOutcome.Unavailable.class::isInstance);
    assertThat(cluster.liveGroups("m1")).isEmpty();
    assertThat(cluster.figure("m1", "copies_lacking")).isEqualTo(3);

    cluster.restartOn("m2", last);
    cluster.assertExact();
  }

  @Test
  void theLogIsTrimmedPastLostGroupsOnceTheyAreGivenUp() {
    BackEnd cluster = new BackEnd(6, BackEnd.FORGETFUL);
    cluster.split(2, 2);
    cluster.awaitTrimmed(cluster.history.position() + 200);
    cluster.restartOn("m1", new SimDisk());
    cluster.restartOn("m2", new SimDisk());
    cluster.world.runFor(3000);
    long after = cluster.history.position();
    List.copyOf(cluster.plan().groups().keySet()).forEach(cluster::giveUp);

    cluster.awaitTrimmed(after);
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoint", "bodies"})
  void aTornFileIsRepairedFromAnotherHolder(String kind) throws IOException {
    BackEnd cluster = new BackEnd(7, BackEnd.FORGETFUL);
    cluster.awaitTrimmed(cluster.history.position());
    cluster.node("m1").kill();
    SimDisk disk = cluster.node("m1").disk();
    for (String file : cluster.files("m1", kind)) {
      disk.open(file).truncate(disk.readAll(file).length * 9L / 10);
    }

    cluster.start("m1");
    cluster.assertExact();
    assertThat(cluster.figure("m1", "copies_fetched_total"))
        .isEqualTo(kind.equals("bodies") ? 0 : 2);
    cluster.await("m1 to be whole", () -> cluster.figure("m1", "bodies_missing") == 0);
    cluster.node("m2").kill();
    cluster.assertExact();
  }

  @Test
  void aRottenBodyIsNeverServedAndIsRepairedWithoutARestart() throws IOException {
    BackEnd cluster = new BackEnd(8, BackEnd.FORGETFUL);
    cluster.setLoaded(false);
    cluster.world.runFor(3000);
    cluster.restartOn("m1", cluster.node("m1").disk());
    cluster.awaitCopies();
    SimDisk disk = cluster.node("m1").disk();
    for (String file : cluster.files("m1", "bodies")) {
      for (int at = disk.readAll(file).length - 1; at > 0; at -= 100) {
        disk.flipBit(file, at, 3);
      }
    }

    cluster.assertExact();

    assertThat(cluster.figure("m1", "copies_abandoned_total")).isZero();
    assertThat(cluster.figure("m1", "bodies_mended_total")).isPositive();
    cluster.world.runFor(3000);
    cluster.node("m2").kill();
    cluster.restartOn("m1", disk);
    cluster.assertExact();
  }

  @Test
  void aFullDiskKeepsServingHoldsTheLogAndRecovers() {
    BackEnd cluster = new BackEnd(9, BackEnd.FORGETFUL);
    cluster.node("m1").disk().setCapacityBytes(0);
    cluster.world.runFor(4000);
    long durable = cluster.status("m1").durablePosition();

    cluster.assertExact();
    assertThat(cluster.figure("m1", "disk_failing")).isEqualTo(1);
    assertThat(cluster.status("m1").troubles())
        .singleElement()
        .asString()
        .contains("takes no writes");
    assertThat(cluster.isTrimmed(durable)).isFalse();

    cluster.node("m1").disk().setCapacityBytes(1 << 30);
    cluster.awaitTrimmed(cluster.history.position());
    cluster.node("m2").kill();
    cluster.node("m1").cutPower();
    cluster.start("m1");
    cluster.assertExact();
    assertThat(cluster.figure("m1", "disk_failing")).isZero();
    assertThat(cluster.status("m1").troubles()).isEmpty();
  }

  @Test
  void aDiskThatStaysFullStopsMatchingBeforeMemoryRunsOut() {
    BackEnd cluster = new BackEnd(12, BackEnd.PATIENT.with(Setting.UNWRITTEN_BYTES, 0));
    cluster.node("m1").disk().setCapacityBytes(0);
    cluster.split(1, 2);
    cluster.await("matching to stop", () -> !cluster.status("m1").ready());
    long position = cluster.status("m1").position();
    cluster.split(2, 2);
    cluster.world.runFor(3000);
    assertThat(cluster.status("m1").position()).isEqualTo(position);

    cluster.node("m1").disk().setCapacityBytes(1 << 30);

    cluster.assertExact();
    cluster.await("m1 to be ready", () -> cluster.status("m1").ready());
  }

  @Test
  void aRestartWhileTheFeedRestsComesBackLive() {
    BackEnd cluster = new BackEnd(13, BackEnd.FORGETFUL);
    cluster.setLoaded(false);
    cluster.world.runFor(3000);

    cluster.restartOn("m1", cluster.node("m1").disk());

    cluster.assertExact();
  }

  @Test
  void nothingIsWrittenWhileTheFeedRests() {
    BackEnd cluster = new BackEnd(10, BackEnd.FORGETFUL);
    cluster.setLoaded(false);
    cluster.world.runFor(3000);
    List<String> files = cluster.node("m1").disk().list();
    assertThat(cluster.status("m1").durablePosition()).isEqualTo(cluster.history.position());

    cluster.world.runFor(10_000);

    assertThat(cluster.node("m1").disk().list()).isEqualTo(files);
  }

  @Test
  void diskFollowsTheLiveResultsAndNotTheLengthOfTheFeed() {
    BackEnd cluster = new BackEnd(11, BackEnd.FORGETFUL);
    cluster.world.runFor(10_000);
    long early = cluster.node("m1").disk().usedBytes();

    cluster.world.runFor(60_000);

    assertThat(cluster.node("m1").disk().usedBytes()).isLessThan(2 * early);
    assertThat(cluster.node("m1").disk().list()).hasSizeLessThan(20);
    cluster.assertExact();
  }
}
