package org.nearwatch.matcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Rescue;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.matcher.transfer.GroupBackup;
import org.nearwatch.testkit.KnownBug;
import org.nearwatch.testkit.SimDisk;

/** Disks that fail their reads, hang or rot, when the feed can no longer rebuild a group. */
class DamageTest {
  private static final List<String> HOLDERS = List.of("m1", "m2");

  private BackEnd cluster = BackEnd.pastItsStart(1);

  @Test
  void readsThatFailOnAllHoldersForAWhileLoseNothing() {
    restartAtRest();
    HOLDERS.forEach(name -> disk(name).failReads(""));
    assertThat(cluster.readAll("m1").values()).anyMatch(ReadOutcome.Unavailable.class::isInstance);
    assertThat(cluster.readAll("m2").values()).anyMatch(ReadOutcome.Unavailable.class::isInstance);
    assertThat(cluster.status("m1").troubles()).isNotEmpty();

    HOLDERS.forEach(name -> disk(name).failReads(null));

    cluster.assertExact();
    cluster.await("m1 to be well", () -> cluster.status("m1").troubles().isEmpty());
  }

  @Test
  void aSpellOfFailedReadsPilesUpNoCopiesOfTheBodies() {
    restartAtRest();
    long bodies = cluster.figure("m1", "bodies");
    disk("m1").failReads("bodies");

    for (int round = 0; round < 5; round++) {
      assertThat(cluster.readAll("m1").values()).allMatch(ReadOutcome.Found.class::isInstance);
      cluster.world.runFor(5000);
    }

    assertThat(cluster.figure("m1", "bodies_mended_total")).isLessThanOrEqualTo(bodies);
    disk("m1").failReads(null);
    cluster.assertExact();
    cluster.await("m1 to be whole", () -> cluster.figure("m1", "bodies_missing") == 0);
  }

  @Test
  void aCheckpointThatCannotBeReadHoldsTheFeedUntilItCan() {
    HOLDERS.forEach(name -> cluster.node(name).kill());
    cluster.cutFromLog("m1");
    cluster.start("m1");
    cluster.world.runFor(1000);
    disk("m1").failReads("checkpoint");
    cluster.wipe("m2");
    cluster.world.network().heal();
    cluster.world.runFor(90_000);
    assertThat(cluster.status("m1").comingGroups()).containsExactly(1, 2);
    assertThat(cluster.status("m1").troubles()).asString().contains("fails to read checkpoint-");

    disk("m1").failReads(null);

    cluster.assertExact();
  }

  @Test
  void aCheckpointThatStaysUnreadableIsReplacedFromAnotherHolder() {
    cluster.node("m1").kill();
    cluster.cutFromLog("m1");
    cluster.start("m1");
    cluster.world.runFor(1000);
    disk("m1").failReads("checkpoint");
    cluster.world.network().heal();

    cluster.assertExact();
    assertThat(cluster.status("m1").troubles()).isEmpty();
  }

  @Test
  void holdersWithDifferentDamagedBodiesMendEachOther() throws IOException {
    restartAtRest();
    rot("m1", 0);
    rot("m2", 1);

    cluster.assertExact();

    for (String name : HOLDERS) {
      assertThat(cluster.figure(name, "copies_abandoned_total")).isZero();
    }
  }

  @Test
  void aFileThatCannotBeReadIsMendedThoughNobodyReadsOrWrites() throws IOException {
    restartAtRest();
    for (String file : cluster.files("m1", "bodies")) {
      disk("m1").open(file).truncate(disk("m1").readAll(file).length / 2);
    }
    cluster.world.runFor(45_000);

    cluster.wipe("m2");

    cluster.assertExact();
  }

  @Test
  void theOnlyHolderMendsABodyFromTheFeed() throws IOException {
    cluster = new BackEnd(2, BackEnd.PATIENT.with(Setting.CHECKPOINT_MILLIS, 500));
    restartAtRest();
    cluster.node("m2").kill();
    rot("m1", 0);

    cluster.assertExact();

    assertThat(cluster.figure("m1", "copies_abandoned_total")).isZero();
  }

  @Test
  void aBodyThatNoNodeHasCostsOnlyTheSubscriptionThatNamesIt() throws IOException {
    restartAtRest();
    SubscriptionKey victim = rot("m1", 0);
    cluster.node("m2").kill();
    SimDisk sound = disk("m2");
    cluster.wipe("m2");
    cluster.awaitCopies();

    for (String name : HOLDERS) {
      Map<SubscriptionKey, ReadOutcome> outcomes = cluster.readAll(name);
      assertThat(outcomes.remove(victim)).isInstanceOf(ReadOutcome.Unavailable.class);
      assertThat(outcomes.values()).allMatch(ReadOutcome.Found.class::isInstance);
      assertThat(cluster.status(name).damagedGroups())
          .containsExactly(cluster.plan().locate(victim).id());
    }

    cluster.restartOn("m2", sound);
    cluster.assertExact();
  }

  @Test
  void givingUpADamagedGroupEndsOnlyTheSubscriptionThatNamesTheBody() throws IOException {
    restartAtRest();
    SubscriptionKey victim = rot("m1", 0);
    rot("m2", 0);
    SimDisk before = disk("m2").copy();
    HOLDERS.forEach(cluster::readAll);
    cluster.await("the damage", () -> !cluster.status("m1").missingBodies().isEmpty());
    List<Long> missing = cluster.status("m1").missingBodies();
    assertThat(missing).containsExactly(victim.position());
    cluster.node("m2").kill();

    Rescue rescue = Rescue.without(missing);
    List<SubscriptionKey> others = new ArrayList<>(cluster.history.standing());
    others.removeIf(
        key ->
            key.equals(victim)
                || !cluster.plan().locate(key).equals(cluster.plan().locate(victim)));
    cluster.stopWatching();
    cluster.history.end(others.get(0));
    cluster.await("the unsubscribe", cluster.history::isQuiet);
    cluster.watchFrom(0);
    cluster.world.runFor(1000);
    cluster.giveUp(cluster.plan().locate(victim).id(), rescue, key -> !key.equals(victim));
    cluster.assertExact();
    cluster.history.end(others.get(1));
    cluster.stopWatching();
    cluster.setLoaded(true);
    cluster.assertExact();
    cluster.node("m1").kill();
    cluster.restartOn("m2", before);
    cluster.assertExact();
    cluster.await("m2 to be well", () -> cluster.status("m2").troubles().isEmpty());
    cluster.split(cluster.plan().locate(victim).id(), 2);
    cluster.assertExact();
    assertThat(cluster.read("m2", others.subList(0, 2)).values())
        .allMatch(ReadOutcome.Gone.class::isInstance);
  }

  @Test
  @KnownBug(
      value = "a subscription that names a body which no node has holds up its stream's progress",
      failsWith = "waited in vain for the watcher")
  void aStreamGoesOnBesideABodyThatNoNodeHas() throws IOException {
    restartAtRest();
    long post = oldestPostInAResult();
    restartAtRest();
    rotBody("m1", post);
    rotBody("m2", post);
    cluster.awaitProgress();
  }

  @Test
  void aBackupTakesAllButABodyThatNoNodeHas() throws IOException {
    restartAtRest();
    SubscriptionKey victim = rot("m1", 0);
    rot("m2", 0);
    int group = cluster.plan().locate(victim).id();
    Env env = cluster.node("backup").boot();
    List<GroupBackup> tries = new ArrayList<>();
    while (tries.size() < 2) {
      List<Long> nowhere = cluster.status("m1").missingBodies();
      int serial = tries.size() + 1;
      GroupBackup.take(
          env,
          cluster.logAddresses(),
          serial,
          BackEnd.address("m1"),
          group,
          0,
          nowhere::contains,
          tries::add);
      cluster.await("the try", () -> tries.size() == serial);
      cluster.await("the list", () -> !cluster.status("m1").missingBodies().isEmpty());
    }

    assertThat(tries.getFirst()).as("while another node may have it").isNull();
    assertThat(tries.getLast()).isNotNull().matches(GroupBackup::lacksBodies);
  }

  private long oldestPostInAResult() {
    return cluster.read("m1", cluster.history.standing()).values().stream()
        .flatMap(outcome -> ((ReadOutcome.Found) outcome).matches().stream())
        .mapToLong(SharedPost::position)
        .min()
        .orElseThrow();
  }

  @Test
  void aBodyIsReportedAsMissingOnlyWhileEveryOtherMatcherHasSaidThatItLacksIt() throws IOException {
    restartAtRest();
    SubscriptionKey victim = rot("m1", 0);
    rot("m2", 0);
    cluster.node("m3").kill();
    cluster.readAll("m1");
    cluster.world.runFor(5000);
    assertThat(cluster.status("m1").damagedGroups()).isNotEmpty();
    assertThat(cluster.status("m1").missingBodies()).as("one is down").isEmpty();

    cluster.cutFromLog("m3");
    cluster.start("m3");
    cluster.world.runFor(5000);
    assertThat(cluster.status("m1").missingBodies()).as("one may not lend yet").isEmpty();

    cluster.world.network().heal();
    cluster.await("the list", () -> !cluster.status("m1").missingBodies().isEmpty());
    assertThat(cluster.status("m1").missingBodies()).containsExactly(victim.position());
  }

  @Test
  void aBodyThatOnlyAnOldCheckpointNamesIsNoReasonToGiveUpItsGroup() throws IOException {
    restartAtRest();
    SubscriptionKey victim = rot("m1", 0);
    cluster.node("m2").kill();
    cluster.readAll("m1");
    cluster.await("the damage", () -> cluster.status("m1").damagedGroups().length > 0);
    disk("m1").setCapacityBytes(0);

    cluster.history.end(victim);

    cluster.await("it to be taken back", () -> cluster.status("m1").damagedGroups().length == 0);
    assertThat(cluster.figure("m1", "bodies_missing")).isPositive();
  }

  @Test
  void aCopyIsNotHandedOverToOneThatLacksItsBodies() {
    restartAtRest();
    cluster.node("m2").kill();
    disk("m1").failReads("bodies");
    cluster.change(new Step.AddCopy(1, "m3", "test"));
    cluster.await("m3's copy", () -> cluster.figure("m3", "copies_durable") == 1);
    cluster.change(new Step.DropCopy(1, "m1", false));
    cluster.world.runFor(5000);
    assertThat(cluster.liveGroups("m1")).contains(1);

    disk("m1").failReads(null);

    cluster.assertExact();
  }

  @ParameterizedTest
  @ValueSource(strings = {"moved", "split", "head damaged"})
  void anOutdatedCopyKeepsItsBodiesUntilTheHoldersHaveThem(String meanwhile) throws IOException {
    restartAtRest();
    cluster.node("m2").kill();
    rot("m1", 0);
    for (int group : List.of(1, 2)) {
      cluster.change(new Step.DropCopy(group, "m2", false));
      if (meanwhile.equals("split")) {
        cluster.split(group, 2);
      }
    }
    if (meanwhile.equals("head damaged")) {
      cluster.files("m2", "checkpoint").forEach(file -> disk("m2").flipBit(file, 20, 0));
    }
    cluster.setLoaded(true);
    cluster.world.runFor(10_000);
    cluster.awaitTrimmed(cluster.history.position());
    cluster.readAll("m1");

    cluster.world.network().cut(BackEnd.address("m1"), BackEnd.address("m2"));
    cluster.start("m2");
    cluster.world.runFor(10_000);
    cluster.restartOn("m2", disk("m2"));
    cluster.world.runFor(10_000);
    long lending = cluster.figure("m2", "copies_lending");
    cluster.world.network().heal();
    cluster.assertExact();
    assertThat(lending).isEqualTo(2);
    cluster.await("its bodies to go", () -> cluster.files("m2", "bodies").isEmpty());
  }

  @Test
  void aMatcherWhoseDiskHangsServesWhatOthersLendIt() {
    restartAtRest();
    disk("m1").setSlowestMillis(1_000_000_000);

    assertThat(cluster.readAll("m1").values()).allMatch(ReadOutcome.Found.class::isInstance);

    cluster.await("the hang to be named", () -> cluster.figure("m1", "disk_failing") == 1);
    assertThat(cluster.status("m1").troubles()).asString().contains("does not answer");
  }

  @Test
  void aMatcherWhoseDiskIsDeadServesWhatOthersLendItThoughItCanStoreNoMore() {
    cluster = new BackEnd(1, BackEnd.FORGETFUL.with(Setting.UNWRITTEN_BYTES, 1 << 20));
    for (int i = 0; i < 1000; i++) {
      cluster.history.hoard(15_000);
    }
    cluster.await("the subscribes", cluster.history::isQuiet);
    cluster.awaitTrimmed(cluster.history.position());
    restartAtRest();
    disk("m1").failReads("");

    for (SubscriptionKey key : cluster.history.subscriptions()) {
      assertThat(cluster.read("m1", List.of(key)).get(key)).isInstanceOf(ReadOutcome.Found.class);
      cluster.world.runFor(20);
    }
    cluster.world.runFor(5000);
    assertThat(cluster.status("m1").damagedGroups()).isEmpty();
  }

  @Test
  void aMatcherWithNoCopiesSaysThatItsDiskFailsItsFetches() {
    disk("m3").failReads("bodies");
    cluster.change(new Step.AddCopy(1, "m3", "test"));

    cluster.await("the disk to be named", () -> cluster.figure("m3", "disk_failing") == 1);
    assertThat(cluster.status("m3").troubles()).asString().contains("takes no writes");

    disk("m3").failReads(null);
    cluster.assertExact();
    assertThat(cluster.status("m3").troubles()).isEmpty();
  }

  @Test
  void aMatcherThatWasEmptiedWhileItsDiskFailedDoesNotCountAsFailingForEver() {
    cluster.setLoaded(false);
    cluster.world.runFor(3000);
    cluster.change(new Step.AddCopy(1, "m3", "test"));
    cluster.awaitCopies();
    disk("m3").setCapacityBytes(0);
    cluster.change(new Step.SetCopies(2));
    cluster.await("the disk to be named", () -> cluster.figure("m3", "disk_failing") == 1);
    cluster.change(new Step.DropCopy(1, "m3", false));
    cluster.await("the copy to go", () -> cluster.figure("m3", "copies") == 0);

    disk("m3").setCapacityBytes(SimDisk.AMPLE_BYTES);
    cluster.await("the disk to be cleared", () -> cluster.figure("m3", "disk_failing") == 0);
  }

  @Test
  void aWriteThatHangsIsNamed() {
    cluster.stopWatching();
    cluster.setLoaded(false);
    cluster.world.runFor(3000);
    cluster.change(new Step.AddCopy(1, "m3", "test"));
    disk("m3").setSlowestMillis(1_000_000_000);

    cluster.await("the hang to be named", () -> cluster.figure("m3", "disk_failing") == 1);
    assertThat(cluster.figure("m3", "body_disk_reads_total")).isZero();
    assertThat(cluster.status("m3").troubles()).asString().contains("does not answer");
  }

  @Test
  void filesOfBodiesThatCannotBeReadAtTheStartAreKeptAndTriedAgain() {
    restartAtRest();
    cluster.node("m2").kill();
    disk("m1").failReads("bodies");
    cluster.restartOn("m1", disk("m1"));
    cluster.world.runFor(10_000);

    disk("m1").failReads(null);

    cluster.assertExact();
  }

  @Test
  void aFileOfBodiesThatStaysUnreadableGoesOnceItIsReplaced() {
    restartAtRest();
    String file = cluster.files("m1", "bodies").getFirst();
    disk("m1").failReads(file);
    cluster.restartOn("m1", disk("m1"));

    cluster.await("the file to go", () -> cluster.files("m1", file).isEmpty());

    cluster.node("m2").kill();
    cluster.node("m1").cutPower();
    cluster.start("m1");
    cluster.assertExact();
  }

  @Test
  void aMarkThatCannotBeReadAtTheStartIsNamed() {
    disk("m1").failReads("cluster");

    assertThatThrownBy(
            () -> {
              cluster.restartOn("m1", disk("m1"));
              cluster.assertExact();
            })
        .hasStackTraceContaining("cluster cannot be read");
  }

  /** Afterwards no body is in memory, and no watcher brings one there. */
  private void restartAtRest() {
    cluster.setLoaded(false);
    cluster.world.runFor(3000);
    cluster.stopWatching();
    HOLDERS.forEach(name -> cluster.restartOn(name, disk(name)));
    cluster.awaitCopies();
  }

  /** Flips a bit in a standing subscribe, wherever the matcher has it. */
  private SubscriptionKey rot(String name, int index) throws IOException {
    SubscriptionKey key = cluster.history.standing().get(index);
    rotBody(name, key.position());
    return key;
  }

  private void rotBody(String name, long body) throws IOException {
    int flipped = 0;
    for (String file : cluster.files(name, "bodies")) {
      WireReader head = new WireReader(disk(name).readAll(file));
      int offset = 2 * Integer.BYTES + head.i32();
      head.i32();
      head.string();
      head.varint();
      long position = 0;
      for (WireReader gaps = new WireReader(head.bytes()); gaps.hasMore(); ) {
        position += gaps.varlong();
        if (position == body) {
          disk(name).flipBit(file, offset, 0);
          flipped++;
        }
        offset += head.varint() + Integer.BYTES;
      }
    }
    assertThat(flipped).isPositive();
  }

  private SimDisk disk(String name) {
    return cluster.node(name).disk();
  }
}
