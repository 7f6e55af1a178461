package org.nearwatch.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.testkit.SimDisk;

/** Half of a merge keeps its group from counting as lost while that can be made whole. */
class LostHalfTest {
  /** Many rounds of every search, and of trimming. */
  private static final long LONG_MILLIS = 90_000;

  private BackEnd cluster = BackEnd.pastItsStart(1);

  @Test
  void aHalfWhoseOtherHalfIsLostIsNotServedOrWaitedFor() throws IOException {
    long after = mergeWithout(2, 2);

    cluster.world.runFor(LONG_MILLIS);

    assertThat(cluster.isTrimmed(after)).isFalse();
    assertThat(cluster.status("m1").comingGroups()).isEmpty();
    assertThat(cluster.readAll("m1").values())
        .isNotEmpty()
        .allMatch(ReadOutcome.Unavailable.class::isInstance);
  }

  @Test
  void halvesThatCannotReachEachOtherHoldTheFeed() throws IOException {
    cluster.world.network().cut(BackEnd.address("m1"), BackEnd.address("m2"));
    mergeWithout(1, 2);
    cluster.world.runFor(LONG_MILLIS);

    cluster.world.network().heal();

    cluster.assertExact();
  }

  @Test
  void halvesThatKnowOfEachOtherHoldTheFeedUntilADiskHasRoomForBoth() throws IOException {
    cluster.world.network().cut(BackEnd.address("m1"), BackEnd.address("m2"));
    mergeWithout(1, 2);
    cluster.world.runFor(10_000);
    setCapacityBytes(0);
    cluster.world.network().heal();
    cluster.world.runFor(LONG_MILLIS);

    setCapacityBytes(1 << 30);

    cluster.assertExact();
  }

  /** The first half has found no other, since that one's matcher has yet to replay a split. */
  @Test
  void aHalfThatHasLetGoSurvivesARestartWhileTheOtherIsStillOnItsWay() throws IOException {
    SimDisk beforeSplit = cluster.node("m2").disk().copy();
    cluster.node("m2").kill();
    cluster.world.runFor(2000);
    List<Integer> children = cluster.split(1, 2);
    cluster.awaitCopies();
    cluster.stopWithout("m1", children.getLast());
    cluster.world.runFor(2000);
    cluster.merge(children.getFirst(), children.getLast());
    for (String router : List.of("r1", "r2")) {
      cluster.world.network().cut(BackEnd.address("m2"), BackEnd.address(router));
    }
    cluster.restartOn("m2", beforeSplit);
    cluster.start("m1");
    cluster.world.runFor(LONG_MILLIS);
    cluster.node("m1").cutPower();
    cluster.start("m1");

    cluster.world.network().heal();

    cluster.assertExact();
  }

  @Test
  void aDiskThatTurnsUpBeforeTheFeedIsTrimmedMakesTheGroupWhole() throws IOException {
    cluster.stopWithout("m1", 2);
    cluster.stopWithout("m2", 1);
    SimDisk late = cluster.node("m2").disk();
    cluster.merge(1, 2);
    cluster.start("m1");
    cluster.restartOn("m2", new SimDisk());
    cluster.await("m1 to let go", () -> cluster.status("m1").durablePosition() == Long.MAX_VALUE);
    cluster.world.runFor(20_000);

    cluster.restartOn("m2", late);

    cluster.assertExact();
  }

  @Test
  void aHalfWhoseBodiesHaveRottedCountsAsLost() throws IOException {
    cluster.world.network().cut(BackEnd.address("m1"), BackEnd.address("m2"));
    long after = mergeWithout(1, 2);
    cluster.world.runFor(5000);
    for (String matcher : List.of("m1", "m2")) {
      cluster.restartOn(matcher, cluster.node(matcher).disk());
    }
    cluster.world.runFor(5000);
    for (String matcher : List.of("m1", "m2")) {
      SimDisk disk = cluster.node(matcher).disk();
      for (String file : cluster.files(matcher, "bodies")) {
        for (int at = disk.readAll(file).length - 1; at > 0; at -= 100) {
          disk.flipBit(file, at, 3);
        }
      }
    }

    cluster.world.network().heal();
    cluster.world.runFor(LONG_MILLIS);

    assertThat(cluster.isTrimmed(after)).isTrue();
  }

  private void setCapacityBytes(int bytes) {
    BackEnd.MATCHERS.forEach(matcher -> cluster.node(matcher).disk().setCapacityBytes(bytes));
  }

  private long mergeWithout(int lostOnFirst, int lostOnSecond) throws IOException {
    cluster.stopWithout("m1", lostOnFirst);
    cluster.stopWithout("m2", lostOnSecond);
    cluster.merge(1, 2);
    cluster.world.runFor(3000);
    cluster.start("m1");
    cluster.start("m2");
    return cluster.history.position();
  }
}
