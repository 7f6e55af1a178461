package org.nearwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.ShardState;
import org.nearwatch.feed.Write;
import org.nearwatch.testkit.SimDisk;

/** Damage in every copy of a shard at once, while the feed no longer has what is damaged. */
class MendingTest {
  @ParameterizedTest
  @CsvSource({"0.05, 0.25", "0.45, 0.55", "0.6, 0.7", "0.1, 1", "1, 1"})
  void twoCopiesMendEachOtherWhilePostsAreRemoved(double here, double there) {
    Rig rig = stopped("a", "b");
    rig.damage("s0", 0, here);
    rig.damage("s1", 0, there);
    rig.stores.keySet().forEach(rig::start);
    rig.churn(200);
    checkMended(rig);
  }

  @Test
  void aSegmentThatIsGoneIsMadeAgainFromADamagedCopy() {
    Rig rig = stopped("a", "b");
    SimDisk disk = rig.machine("s0").disk();
    rig.segments("s0").stream().filter(name -> ShardDraft.owns(0, name)).forEach(disk::delete);
    rig.start("s1");
    rig.churn(200);
    rig.await("a later checkpoint", () -> rig.status("s1").durablePosition() >= rig.end);
    rig.machine("s1").kill();
    rig.damage("s1", 0, 1);
    rig.stores.keySet().forEach(rig::start);
    checkMended(rig);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.7, 0.85, 1})
  void theOnlyCopyMakesItsTablesAgain(double where) {
    Rig rig = stopped("a");
    rig.damage("s0", 0, where);
    rig.start("s0");
    rig.churn(200);
    checkMended(rig);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 0.45})
  void oneFlippedBitIsTurnedBackIfNoOtherNodeHasTheRecord(double where) {
    Rig rig = stopped("a");
    rig.flip(1, "s0", 0, where);
    rig.start("s0");
    checkMended(rig);
  }

  @Test
  void readsThatFailNowAndThenDuringAMendDoubleNoPost() throws IOException {
    Rig rig = Rig.trimmed("a", "b");
    SplittableRandom dice = new SplittableRandom(1);
    for (int round = 0; round < 12; round++) {
      rig.churn(60);
      rig.world.runFor(5000);
      rig.stores.keySet().forEach(store -> rig.machine(store).disk().failReads("shard-"));
      assertThat(rig.answers()).isFalse();
      for (int step = 0; step < 1500; step++) {
        rig.machine("s" + dice.nextInt(2)).disk().failReads(dice.nextInt(3) == 0 ? "shard-" : null);
        rig.world.runFor(2);
      }
      rig.stores.keySet().forEach(store -> rig.machine(store).disk().failReads(null));
      rig.awaitWhole();
      rig.checkFiles();
    }
  }

  @Test
  void aBadBitInEveryCheckpointLosesNothing() {
    Rig rig = stopped("a", "b");
    rig.stores.keySet().forEach(store -> rig.machine(store).disk().flipBit("shard-0", 20, 1));
    rig.stores.keySet().forEach(rig::start);
    rig.churn(3);
    LeapTest.checkEachAndGoOn(rig);
  }

  @Test
  void aPostThatNoNodeCanReadDoesNotEndTheCopyWhenItsIdIsUsedAgain() {
    Rig rig = stopped("a");
    rig.damage("s0", 0, 0.1);
    rig.start("s0");
    rig.log.append(
        rig.truth.live.values().stream().map(each -> new Write(each.record(), null)).toList());

    rig.await("the sweep of the others", () -> rig.swept.size() > rig.truth.live.size() - 15);
    assertThat(rig.swept.size()).isLessThan(rig.truth.live.size());
    assertThat(rig.status("s0").shards()).allMatch(ShardState::live);
  }

  /** All of the shard's segments are damaged, and the disk has room for only some at a time. */
  @Test
  void aCopyIsMendedIfTheDiskHasNoRoomToFetchIt() throws IOException {
    Rig rig = withoutRoomForAShard(0.4);
    double fetched = rig.figure("s0", "copies_fetched_total");

    rig.await("a mend", () -> rig.figure("s0", "shard_mends_total") > 0);
    rig.awaitWhole();

    assertThat(rig.figure("s0", "shard_mends_total")).isGreaterThan(1);
    assertThat(rig.figure("s0", "copies_fetched_total")).isEqualTo(fetched);
    rig.checkFiles();
  }

  @Test
  void aCopyThatTheDiskHasNoRoomToMendIsAProblemUntilItHas() {
    Rig rig = withoutRoomForAShard(0);
    String words = "its copy of shard 0 is damaged";
    rig.awaitProblem(words);

    for (int second = 0; second < 40; second++) {
      rig.world.runFor(1000);
      assertThat(rig.problems()).anyMatch(each -> each.contains(words));
    }

    rig.machine("s0").disk().setCapacityBytes(SimDisk.AMPLE_BYTES);
    rig.await("a repair", () -> rig.problems().stream().noneMatch(each -> each.contains(words)));
    rig.checkAlone("s0");
  }

  /** The first node's disk has so great a share of its damaged shard free, beside the reserve. */
  private static Rig withoutRoomForAShard(double share) {
    StoreSizes manySegments = new StoreSizes(16 << 10, 32 << 10, 600_000);
    Rig rig = new Rig(1, each -> each.sizes = manySegments, "a", "b");
    rig.awaitWhole();
    for (int round = 0; round < 8; round++) {
      rig.churn(300);
    }
    rig.trimPast(rig.end);
    rig.world.runFor(5000);
    SimDisk disk = rig.machine("s0").disk();
    long shardBytes =
        rig.segments("s0").stream()
            .filter(name -> ShardDraft.owns(0, name))
            .mapToLong(name -> disk.open(name).size())
            .sum();
    long keptFree = rig.spec.settings().get(Setting.DISK_RESERVE_BYTES) / 2;
    disk.setCapacityBytes(disk.usedBytes() + keptFree + (long) (share * shardBytes));
    rig.world.runFor(1000);
    rig.damage("s0", 0, 0.1);
    rig.await("the damage", () -> rig.answers() && rig.figure("s0", "shard_damages_total") > 0);
    return rig;
  }

  private static Rig stopped(String... hosts) {
    Rig rig = Rig.trimmed(hosts);
    rig.world.runFor(5000);
    rig.stores.keySet().forEach(store -> rig.machine(store).kill());
    return rig;
  }

  private static void checkMended(Rig rig) {
    rig.await(
        "a mend",
        () -> {
          var _ = rig.answers();
          return rig.stores.keySet().stream()
              .anyMatch(each -> rig.figure(each, "shard_mends_total") > 0);
        });
    rig.churn(3);
    LeapTest.checkEachAndGoOn(rig);
  }
}
