package org.nearwatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Address;
import org.nearwatch.storage.Stored;
import org.nearwatch.store.index.Image;
import org.nearwatch.testkit.SimDisk;
import org.nearwatch.testkit.SimNode;

class RecoveryTest {
  @Test
  void aStoreOnAnEmptyDiskFetchesBeforeItAnswers() {
    Rig rig = Rig.trimmed("a", "b");
    rig.machine("s1").kill();
    rig.restartOn("s0", new SimDisk());
    rig.world.runFor(3000);
    assertThat(rig.answers()).isFalse();

    rig.start("s1");
    rig.awaitWhole();

    assertThat(rig.figure("s0", "copies_fetched_total")).isEqualTo(Rig.SHARDS);
    rig.checkAlone("s0");
  }

  @Test
  void aStoreOnAnOldDiskBringsNoRemovedPostBack() {
    Rig rig = Rig.trimmed("a", "b");
    SimDisk old = rig.machine("s0").disk().copy();
    rig.churn(300);
    rig.trimPast(rig.end);
    rig.machine("s1").kill();
    rig.restartOn("s0", old);
    Rig.Heard<List<Stored>> heard =
        rig.call(reply -> rig.client.lookUp(new byte[] {'x'}, 0, reply));
    assertThat(heard.position).as("even for a caller that would take any position").isNegative();

    rig.start("s1");
    rig.awaitWhole();

    rig.checkAlone("s0");
  }

  @Test
  void aCopyOfAnotherHistoryIsReplacedOnlyOnAnOperatorsWord() throws IOException {
    Rig rig = Rig.trimmed("a", "b");
    rig.machine("s0").kill();
    SimDisk disk = rig.machine("s0").disk();
    ShardCheckpoint own = ShardCheckpoint.load(0, disk, "shard-0");
    new ShardCheckpoint(
            0, own.position(), own.checksum() + 1, own.trail(), own.ancestry(), Image.EMPTY)
        .save(disk, "shard-0");
    rig.start("s0");
    rig.awaitProblem("has seen another feed");
    assertThat(rig.answers()).isTrue();
    assertThat(rig.figure("s0", "copies_fetched_total")).isZero();

    rig.giveUpCopies("s0", 0);
    rig.awaitWhole();

    assertThat(rig.figure("s0", "copies_fetched_total")).isOne();
    rig.checkAlone("s0");
  }

  @Test
  void anotherClustersFolderIsLeftAlone() {
    Rig other = new Rig(2, "a", "b");
    other.awaitWhole();
    other.churn(100);
    other.trimPast(other.end);
    SimDisk foreign = other.machine("s0").disk().copy();
    List<String> files = foreign.list();
    Rig rig = Rig.trimmed("a", "b");

    rig.restartOn("s0", foreign);

    assertThatThrownBy(() -> rig.world.runFor(5000)).hasMessageContaining("another cluster");
    assertThat(foreign.list()).isEqualTo(files);
  }

  @ParameterizedTest
  @ValueSource(strings = {"shard-1", "shard-1-"})
  void damageIsFoundAndNothingIsDeletedBeforeItsReplacementIsDurable(String prefix) {
    Rig rig = Rig.trimmed("a", "b");
    rig.machine("s0").kill();
    rig.machine("s1").kill();
    SimDisk disk = rig.machine("s0").disk();
    String file = disk.list().stream().filter(name -> name.startsWith(prefix)).findFirst().get();
    // Less than this the node would mend by itself.
    for (int at = 20; at < disk.open(file).size(); at += 20) {
      disk.flipBit(file, at, 1);
    }
    List<String> segments = rig.segments("s0");
    rig.start("s0");
    rig.await("the complaint", () -> rig.figure("s0", "shards_sourceless") == 1);
    rig.world.runFor(30_000);
    assertThat(disk.list())
        .containsAll(segments.stream().filter(name -> name.startsWith("shard-1-")).toList());

    rig.start("s1");
    rig.awaitWhole();

    assertThat(rig.figure("s0", "copies_fetched_total")).isOne();
    rig.checkAlone("s0");
    rig.await(
        "the old files to go",
        () ->
            rig.segments("s0").stream()
                .noneMatch(each -> each.startsWith("shard-1-") && segments.contains(each)));
  }

  @Test
  void rotInAnIdleCopyIsFoundWithoutAQuestion() {
    Rig rig = Rig.trimmed("a", "b");
    rig.world.runFor(5000);
    rig.machine("s0").disk().flipBit(rig.segments("s0").getFirst(), 20, 1);

    double fetchedAtFounding = rig.figure("s0", "copies_fetched_total");

    rig.world.runFor(610_000);

    assertThat(rig.figure("s0", "copies_fetched_total")).isEqualTo(fetchedAtFounding + 1);
    rig.checkAlone("s0");
  }

  /** The log may trim to the old one at any moment, on a report from before the damage. */
  @Test
  void aCopyThatIsMadeAgainSavesNoEarlierCheckpoint() throws IOException {
    Rig rig = new Rig(1, "a");
    rig.awaitWhole();
    rig.churn(100);
    rig.await("a checkpoint", () -> rig.status("s0").durablePosition() >= rig.end);
    SimDisk disk = rig.machine("s0").disk();
    List<String> old = rig.segments("s0");
    disk.failReads("shard-1-");
    rig.restartOn("s0", disk);
    rig.world.await("the damage", 5000, () -> rig.figure("s0", "shard_damages_total") > 0);
    disk.failReads(null);

    for (int millis = 0; millis < 3000; millis++) {
      rig.world.runFor(1);
      assertThat(ShardCheckpoint.load(1, disk, "shard-1").position())
          .isGreaterThanOrEqualTo(rig.end);
    }

    assertThat(rig.segments("s0").containsAll(old)).as("has its old files").isFalse();
    rig.checkAlone("s0");
  }

  @Test
  void theOnlyCopyOutlivesReadsThatFailForAWhile() {
    Rig rig = Rig.trimmed("a");
    rig.machine("s0").disk().failReads("shard-");
    rig.restartOn("s0", rig.machine("s0").disk());
    rig.world.runFor(5000);
    assertThat(rig.answers()).isFalse();

    rig.machine("s0").disk().failReads(null);
    rig.awaitWhole();

    rig.checkAlone("s0");
  }

  @Test
  void aDiskWhoseReadsFailIsSentItsShardEverMoreSeldom() {
    Rig rig = Rig.trimmed("a", "b");
    SimDisk disk = rig.machine("s0").disk();
    disk.failReads("shard-0-");
    rig.restartOn("s0", disk);
    rig.world.runFor(60_000);

    List<String> own = rig.segments("s0");
    int fetches = 0;
    boolean wasFetching = false;
    for (int millis = 0; millis < 60_000; millis++) {
      rig.world.runFor(1);
      boolean isFetching = !own.containsAll(rig.segments("s0"));
      fetches += isFetching && !wasFetching ? 1 : 0;
      wasFetching = isFetching;
    }

    assertThat(fetches).isBetween(1, 4);
    disk.failReads(null);
    rig.churn(3);
    LeapTest.checkEachAndGoOn(rig);
  }

  @Test
  void theLogNeverTrimsWhatOneCopyLacksOnDisk() {
    Rig rig = Rig.trimmed("a", "b", "c");
    long durable = rig.status("s2").durablePosition();
    rig.machine("s2").cutPower();
    for (int second = 0; second < 40; second++) {
      rig.churn(30);
      rig.pad();
      rig.world.runFor(1000);
    }
    assertThat(rig.oldestPosition()).isLessThanOrEqualTo(durable);

    rig.machine("s0").kill();
    rig.machine("s1").kill();
    rig.start("s2");
    rig.await("the last copy", () -> rig.status("s2").ready());

    rig.checkAlone("s2");
  }

  @Test
  void aShardWithNoCopyIsNamedAndNothingAnswersWithoutIt() {
    Rig rig = Rig.trimmed("a", "b");
    rig.machine("s0").kill();
    rig.machine("s1").kill();
    SimDisk whole = rig.machine("s1").disk().copy();
    for (String store : rig.stores.keySet()) {
      rig.machine(store).disk().delete("shard-2");
      rig.start(store);
    }
    rig.await("the complaint", () -> rig.problems().toString().contains("needs a copy of shard 2"));
    assertThat(rig.problems())
        .anyMatch(
            line -> line.startsWith("1 of 4 shards of the store have no live copies (shard 2)"));
    assertThat(rig.answers()).isFalse();

    rig.churn(100);
    rig.restartOn("s1", whole);
    rig.awaitWhole();

    rig.checkAlone("s0");
  }

  @Test
  void aShardIsMadeAgainFromAFeedThatIsStillWhole() {
    Rig rig = new Rig(1, "a");
    rig.await("a plan", () -> rig.plan().hasStore());
    rig.machine("s0").kill();
    rig.churn(300);

    rig.restartOn("s0", new SimDisk());
    rig.awaitWhole();

    rig.checkAlone("s0");
  }

  @Test
  void aShardThatIsMadeAgainDoesNotCountItsOldCheckpoint() {
    Rig rig = new Rig(1, "a", "b");
    rig.await("a plan", () -> rig.plan().hasStore());
    rig.machine("s1").kill();
    rig.machine("s0").kill();
    rig.churn(30);
    rig.start("s0");
    rig.await("a checkpoint", () -> rig.status("s0").durablePosition() >= rig.end);
    rig.machine("s0").kill();
    SimDisk disk = rig.machine("s0").disk();
    rig.damage("s0", 0, 1);
    disk.setCapacityBytes(0);
    // While another holder has no checkpoint, the log keeps its whole feed.
    rig.start("s0");

    rig.await("the rebuild", () -> rig.status("s0").ready());

    assertThat(rig.status("s0").shards().getFirst().durablePosition()).isZero();
  }

  @Test
  void theOnlyCopySurvivesAPowerCutAtEveryStepOfItsWrites() {
    Rig rig = Rig.trimmed("a");
    SimNode machine = rig.machine("s0");
    machine.disk().setLosesOutOfOrder(true);
    for (int round = 0; round < 120; round++) {
      machine.disk().crashAfter(round % 30, machine::cutPower);
      while (machine.isRunning()) {
        rig.churn(10);
        rig.world.runFor(500);
      }
      rig.start("s0");
      rig.await("its copies", () -> rig.status("s0").ready());
    }

    rig.await("the client to give up its link to the dead machine", rig::answers);
    rig.checkAlone("s0");
  }

  @Test
  void aFullDiskSaysSoAndLosesNothing() {
    Rig rig = Rig.trimmed("a");
    SimDisk disk = rig.machine("s0").disk();
    disk.setCapacityBytes(disk.usedBytes());
    for (int round = 0; round < 10; round++) {
      rig.churn(300);
      rig.world.runFor(1000);
    }
    assertThat(rig.figure("s0", Signal.DISK_SHEDDING.label())).isOne();
    assertThat(rig.problems()).anyMatch(line -> line.contains("s0: its disk takes no writes"));
    assertThat(rig.status("s0").shards())
        .as("its heap is bounded")
        .anyMatch(each -> each.position() < rig.end);

    disk.setCapacityBytes(SimDisk.AMPLE_BYTES);
    rig.awaitWhole();
    rig.trimPast(rig.end);

    rig.checkAlone("s0");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void answersStayRightThroughOneWayCuts(int seed) {
    Rig rig = new Rig(seed, "a", "b", "c", "a");
    rig.awaitWhole();
    SplittableRandom dice = new SplittableRandom(seed);
    List<Address> stores = rig.stores.values().stream().map(NodeSpec::address).toList();
    List<List<Address>> sides = List.of(rig.log.addresses(), stores, List.of(Rig.USER));
    int answered = 0;
    for (int round = 0; round < 24; round++) {
      if (round % 4 == 0) {
        rig.world.network().heal();
        rig.restartOn("s1", new SimDisk());
      }
      Address store = stores.get(dice.nextInt(stores.size()));
      boolean deaf = dice.nextBoolean();
      for (Address other : sides.get(dice.nextInt(sides.size()))) {
        rig.world.network().cutOneWay(deaf ? other : store, deaf ? store : other);
      }
      rig.churn(dice.nextInt(1, 100));
      rig.pad();
      rig.world.runFor(dice.nextInt(8000));
      answered += rig.answers() ? 1 : 0;
    }
    rig.world.network().heal();
    rig.awaitWhole();
    rig.trimPast(rig.end);

    assertThat(answered).isGreaterThan(12);
    rig.checkAlone("s1");
    rig.checkAlone("s2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void answersStayRightThroughRandomFaults(int seed) {
    Rig rig = new Rig(seed, "a", "b", "c", "a");
    rig.awaitWhole();
    SplittableRandom dice = new SplittableRandom(seed);
    List<String> stores = List.copyOf(rig.stores.keySet());
    SimDisk old = new SimDisk();
    for (int round = 0; round < 25; round++) {
      String store = stores.get(dice.nextInt(stores.size()));
      SimNode machine = rig.machine(store);
      machine.disk().setLosesOutOfOrder(true);
      machine.disk().setSlowestMillis(dice.nextInt(1, 100));
      // Only one node's disk goes bad, since two could hold a shard's only good copies.
      switch (dice.nextInt(store.equals("s1") ? 8 : 5)) {
        case 0 -> machine.cutPower();
        case 1 -> stores.forEach(each -> rig.machine(each).cutPower());
        case 2, 3 -> machine.disk().crashAfter(dice.nextInt(40), machine::cutPower);
        case 4 -> machine.disk().failNextSync("shard-");
        case 5 -> rig.restartOn(store, old.copy());
        case 6 -> old = machine.disk().copy();
        default ->
            rig.segments(store).stream()
                .limit(3)
                .filter(name -> machine.disk().open(name).size() > 0)
                .forEach(name -> machine.disk().flipBit(name, 0, 0));
      }
      rig.churn(dice.nextInt(1, 200));
      rig.pad();
      rig.world.runFor(dice.nextInt(4) == 0 ? 8000 : 300);
      stores.stream().filter(each -> !rig.machine(each).isRunning()).forEach(rig::start);
      var _ = rig.answers();
    }
    stores.forEach(each -> rig.machine(each).disk().crashAfter(0, null));
    stores.stream().filter(each -> !rig.machine(each).isRunning()).forEach(rig::start);
    rig.awaitWhole();
    rig.trimPast(rig.end);

    assertThat(rig.answers()).isTrue();
    rig.checkAlone("s1");
    rig.checkAlone("s2");
    rig.await(
        "unused files to go",
        () ->
            stores.stream()
                .allMatch(
                    each ->
                        rig.machine(each).disk().usedBytes()
                            < rig.figure(each, "stored_bytes") + 10_000));
  }
}
