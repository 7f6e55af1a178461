package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.ShardState;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.feed.Write;
import org.nearwatch.storage.Listing;
import org.nearwatch.storage.Stored;
import org.nearwatch.testkit.SimDisk;

/** Forced recoveries from a log that lacks writes which the store has seen. */
class LeapTest {
  @ParameterizedTest
  @CsvSource({"0, 5000", "60, 5000", "60, 50"})
  void theStoreKeepsWhatItHasSeenWhetherSavedOrNot(int lostPosts, int idleMillis) {
    Rig rig = Rig.trimmed("a", "b");
    Rig.LogImage behind = rig.imageOfLog();
    if (lostPosts > 0) {
      rig.churn(lostPosts);
    }
    rig.world.runFor(idleMillis);

    rig.forceRecoveryFrom(behind);

    checkEachAndGoOn(rig);
  }

  @Test
  void theFurthestCopyWinsThoughItsNodeIsTheLastToLoadIt() {
    Rig rig = Rig.trimmed("a", "b", "c");
    Rig.LogImage behind = rig.imageOfLog();
    leaveBehind(rig, "s0");
    leaveBehind(rig, "s1");
    rig.machine("s2").cutPower();
    rig.machine("s2").disk().setSlowestMillis(1000);
    rig.stores.keySet().forEach(rig::start);

    rig.forceRecoveryFrom(behind);

    rig.await("the first answer, which must be right", rig::answers);
    rig.machine("s2").disk().setSlowestMillis(1);
    checkEachAndGoOn(rig);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachShardHasItsOwnFurthestCopy(boolean isSpareDamagedToo) {
    Rig rig = Rig.trimmed("a", "b");
    Rig.LogImage behind = rig.imageOfLog();
    rig.churn(60);
    rig.world.runFor(5000);
    rig.stores.keySet().forEach(store -> rig.machine(store).kill());
    SimDisk disk = rig.machine("s0").disk();
    disk.flipBit("shard-0", 20, 1);
    if (isSpareDamagedToo) {
      disk.flipBit("shard-0", (int) disk.open("shard-0").size() / 2 + 20, 1);
    }
    rig.machine("s1").disk().delete("shard-1");
    rig.stores.keySet().forEach(rig::start);

    rig.forceRecoveryFrom(behind);

    if (isSpareDamagedToo) {
      // Nothing tells how far that copy had come, so only the operator may end it.
      rig.awaitProblem("s0: it keeps its copy of shard 0");
      rig.giveUpCopies("s0", 0);
    }
    checkEachAndGoOn(rig);
  }

  @Test
  void aFurtherCopyThatReturnsLateChangesNoAnswer() {
    Rig rig = Rig.trimmed("a", "b");
    Rig.LogImage behind = rig.imageOfLog();
    Map<Long, Truth.Draft> seenByBoth = leaveBehind(rig, "s0");
    rig.machine("s1").kill();
    rig.start("s0");
    rig.forceRecoveryFrom(behind);
    expect(rig, seenByBoth);
    rig.await("an answer", rig::answers);
    rig.churn(60);

    rig.machine("s0").kill();
    rig.start("s1");
    rig.world.runFor(30_000);
    assertThat(rig.answers()).isFalse();
    assertThat(rig.problems()).anyMatch(line -> line.contains("another copy was chosen"));

    rig.start("s0");
    rig.await("an answer", rig::answers);
    rig.world.runFor(10_000);
    assertThat(rig.figure("s1", "copies_fetched_total")).isZero();
    rig.giveUpCopies("s1", 0, 1, 2, 3);

    checkEachAndGoOn(rig);
  }

  @Test
  void ifTheChosenCopyIsLostBeforeItIsFetchedTheNextOneWins() {
    Rig rig = Rig.trimmed("a", "b", "c");
    Rig.LogImage behind = rig.imageOfLog();
    leaveBehind(rig, "s0");
    Map<Long, Truth.Draft> second = leaveBehind(rig, "s1");
    for (String store : List.of("s0", "s1")) {
      rig.world.network().cutOneWay(rig.machine("s2").address(), rig.machine(store).address());
      rig.start(store);
    }
    rig.forceRecoveryFrom(behind);
    rig.await("a choice", () -> rig.plan().shards().stream().allMatch(s -> s.choice().at() > 0));
    rig.world.runFor(10_000);
    assertThat(rig.status("s2").shards()).noneMatch(ShardState::live);

    rig.machine("s2").kill();
    rig.world.network().heal();
    rig.world.runFor(30_000);
    assertThat(rig.answers()).isFalse();
    rig.awaitProblem("the furthest may be on s2");

    expect(rig, second);
    rig.restartOn("s2", new SimDisk());
    checkEachAndGoOn(rig);
  }

  @Test
  void aSecondRecoveryChoosesAnewOnceTheOnlyChosenCopyIsLost() {
    Rig rig = Rig.trimmed("a", "b");
    Rig.LogImage behind = rig.imageOfLog();
    Map<Long, Truth.Draft> left = leaveBehind(rig, "s0");
    rig.forceRecoveryFrom(behind);
    rig.await("an answer", rig::answers);
    rig.restartOn("s1", new SimDisk());
    rig.start("s0");
    rig.world.runFor(30_000);
    assertThat(rig.answers()).isFalse();

    rig.forceRecoveryFrom(rig.imageOfLog());

    expect(rig, left);
    checkEachAndGoOn(rig);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyThatWasPassedOverDoesNotWinTheNextRecovery(boolean awaitsAnAnswer) {
    Rig rig = Rig.trimmed("a", "b");
    Rig.LogImage behind = rig.imageOfLog();
    Map<Long, Truth.Draft> chosen = leaveBehind(rig, "s0");
    rig.machine("s1").kill();
    rig.start("s0");
    rig.forceRecoveryFrom(behind);
    expect(rig, chosen);
    rig.await("an answer", rig::answers);
    rig.world.network().cut(rig.machine("s0").address(), rig.machine("s1").address());
    rig.start("s1");

    rig.forceRecoveryFrom(rig.imageOfLog());
    rig.world.runFor(10_000);
    rig.world.network().heal();
    rig.world.runFor(10_000);
    assertThat(rig.figure("s0", "copies_fetched_total")).isZero();
    rig.awaitProblem("s1: it keeps its copy");
    if (awaitsAnAnswer) {
      rig.await("an answer", rig::answers);
    }

    rig.giveUpCopies("s1", 0, 1, 2, 3);
    checkEachAndGoOn(rig);
  }

  @Test
  void aSecondRecoveryThatLosesTheChoiceLosesNoWrite() {
    Rig rig = Rig.trimmed("a", "b");
    Rig.LogImage behind = rig.imageOfLog();
    leaveBehind(rig, "s0");
    rig.forceRecoveryFrom(behind);
    Rig.LogImage undecided = rig.imageOfLog();
    assertThat(rig.plan().shards()).allMatch(shard -> shard.choice().at() == 0);
    rig.await("an answer", rig::answers);
    rig.churn(60);
    rig.world.runFor(100);

    rig.forceRecoveryFrom(undecided);
    rig.start("s0");

    checkEachAndGoOn(rig);
  }

  @Test
  void shardsThatTheLostHistoryMovedAreFoundOnTheirNewNodes() {
    Rig rig = Rig.trimmed("a");
    Rig.LogImage behind = rig.imageOfLog();
    rig.join("s1", "a");
    rig.join("s2", "a");
    rig.drain("s0");
    rig.await("the move", () -> rig.segments("s0").isEmpty());
    rig.churn(60);
    rig.world.runFor(100);

    rig.forceRecoveryFrom(behind);

    rig.await("an answer", rig::answers);
  }

  @Test
  void aWholeFeedDoesNotStandInForLostWrites() {
    Rig rig = new Rig(1, "a", "b");
    rig.await("a plan", () -> rig.plan().hasStore());
    // While a holder has no checkpoint, the log keeps its whole feed.
    rig.machine("s1").kill();
    rig.machine("s1").replaceDisk(new SimDisk());
    rig.churn(60);
    Rig.LogImage behind = rig.imageOfLog();
    rig.churn(60);
    rig.world.runFor(10_000);
    rig.forceRecoveryFrom(behind);
    rig.await("an answer", rig::answers);

    rig.machine("s0").kill();
    rig.start("s1");
    rig.world.runFor(30_000);

    assertThat(rig.oldestPosition()).isZero();
    assertThat(rig.figure("s1", "checkpoints_total")).isZero();
    assertThat(rig.answers()).isFalse();
    rig.start("s0");
    checkEachAndGoOn(rig);
  }

  @Test
  void aSubscribeThatTheLogHasLostIsNotListed() {
    Rig rig = Rig.trimmed("a");
    long kept = subscribe(rig);
    Rig.LogImage behind = rig.imageOfLog();
    subscribe(rig);
    rig.world.runFor(5000);

    rig.forceRecoveryFrom(behind);

    assertThat(listed(rig)).containsExactly(kept);
    rig.await("its removal", () -> rig.figure("s0", "stored_subscribes") == 1);
  }

  @Test
  void takingARecoveryBackLosesNothingOfTheBetterLogAndCanBeTakenBackInTurn() {
    Rig rig = Rig.trimmed("a", "b");
    long early = subscribe(rig);
    Rig.LogImage behind = rig.imageOfLog();
    long seen = subscribe(rig);
    leaveBehind(rig, "s0");
    Map<Long, Truth.Draft> chosen = leaveBehind(rig, "s1");
    long unseen = subscribe(rig);
    Rig.LogImage better = rig.imageOfLog();
    Map<Long, Truth.Draft> all = new TreeMap<>(rig.truth.live);
    rig.forceRecoveryFrom(behind);
    rig.stores.keySet().forEach(rig::start);
    expect(rig, chosen);
    checkEachAndGoOn(rig);
    Rig.LogImage recovered = rig.imageOfLog();
    Map<Long, Truth.Draft> since = new TreeMap<>(rig.truth.live);

    takeBackTo(rig, better);

    expect(rig, all);
    assertThat(listed(rig)).containsExactly(early, seen, unseen);
    checkEachAndGoOn(rig);

    takeBackTo(rig, recovered);

    expect(rig, since);
    assertThat(listed(rig)).containsExactly(early);
    checkEachAndGoOn(rig);
  }

  @Test
  void aRecoveryCanBeTakenBackAfterTheShardsHaveMoved() {
    Rig rig = Rig.trimmed("a");
    Rig.LogImage behind = rig.imageOfLog();
    rig.churn(60);
    Rig.LogImage better = rig.imageOfLog();
    rig.forceRecoveryFrom(behind);
    rig.join("s1", "a");
    rig.join("s2", "a");
    rig.drain("s0");
    rig.await("the move", () -> rig.segments("s0").isEmpty());
    Map<Long, Truth.Draft> before = new TreeMap<>(rig.truth.live);
    leaveBehind(rig, "s1");

    takeBackTo(rig, better);

    expect(rig, before);
    rig.await("an answer", rig::answers);
  }

  @Test
  void aRunningNodeStopsWhenItsRecoveryIsTakenBack() {
    Rig rig = Rig.trimmed("a");
    Rig.LogImage better = rig.imageOfLog();
    rig.forceRecoveryFrom(better);
    checkEachAndGoOn(rig);

    assertThatThrownBy(
            () -> {
              rig.forceRecoveryFrom(better);
              rig.world.runFor(5000);
            })
        .hasMessageContaining("start it again");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLogThatIsRolledBackTakesNoWritesUntilItIsRecovered(boolean storesRestart) {
    Rig rig = Rig.trimmed("a", "b");
    Rig.LogImage old = rig.imageOfLog();
    rig.churn(60);
    rig.world.runFor(5000);
    if (storesRestart) {
      rig.stores.keySet().forEach(store -> rig.restartOn(store, rig.machine(store).disk()));
    }

    rig.rollBackTo(old);

    rig.await("the alarm", () -> rig.problems().toString().contains("lost acknowledged writes"));
    assertThat(rig.log.append(List.of(new Write(rig.truth.lasting().record(), null))))
        .noneMatch(outcome -> outcome.isInFeed());
    rig.forceRecoveryFrom(rig.imageOfLog());
    checkEachAndGoOn(rig);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void whatAllDisksHaveSeenOutlivesRecoveriesAndPowerCuts(int seed) {
    Rig rig = new Rig(seed, "a", "b", "c");
    SplittableRandom dice = new SplittableRandom(seed);
    for (int round = 0; round < 4; round++) {
      rig.awaitWhole();
      rig.churn(60);
      rig.trimPast(rig.end);
      Rig.LogImage behind = rig.imageOfLog();
      rig.churn(60);
      rig.world.runFor(5000);
      // Padding changes no answer, so the copies differ while every choice has the same truth.
      for (String store : rig.stores.keySet()) {
        rig.pad();
        rig.world.runFor(dice.nextInt(3000));
        rig.machine(store).disk().setLosesOutOfOrder(true);
        rig.machine(store).cutPower();
      }
      rig.forceRecoveryFrom(behind);
      for (int fault = 0; fault < 12; fault++) {
        String store = "s" + dice.nextInt(3);
        if (!rig.machine(store).isRunning()) {
          rig.start(store);
        }
        rig.machine(store).disk().crashAfter(dice.nextInt(80), rig.machine(store)::cutPower);
        rig.world.runFor(dice.nextInt(5000));
        var _ = rig.answers();
      }
      for (String store : rig.stores.keySet()) {
        rig.machine(store).disk().crashAfter(0, null);
        rig.restartOn(store, rig.machine(store).disk());
      }
      rig.await("an answer", rig::answers);
    }
    checkEachAndGoOn(rig);
  }

  /** Stops a node once it has saved more writes, and has the others save more. Gives its posts. */
  static Map<Long, Truth.Draft> leaveBehind(Rig rig, String store) {
    rig.churn(30);
    rig.world.runFor(5000);
    rig.machine(store).kill();
    Map<Long, Truth.Draft> seen = new TreeMap<>(rig.truth.live);
    rig.churn(30);
    rig.world.runFor(5000);
    return seen;
  }

  static void takeBackTo(Rig rig, Rig.LogImage image) {
    rig.stores.keySet().forEach(store -> rig.machine(store).cutPower());
    rig.forceRecoveryFrom(image);
    rig.stores.keySet().forEach(rig::start);
  }

  static void expect(Rig rig, Map<Long, Truth.Draft> posts) {
    rig.truth.live.clear();
    rig.truth.live.putAll(posts);
  }

  private static long subscribe(Rig rig) {
    byte[] record =
        Records.subscribe(
            1, 2, 3, "red".getBytes(UTF_8), SubscribeFacts.plain(4, false, 1), new byte[1]);
    return rig.log.append(List.of(new Write(record, null))).getFirst().position();
  }

  private static List<Long> listed(Rig rig) {
    rig.await("an answer", rig::answers);
    Rig.Heard<Listing> page = rig.call(reply -> rig.client.list(null, 0, rig.end, 10, reply));
    return page.answer.subscribes().stream().map(Stored::position).toList();
  }

  /** Every copy is right, the newest posts can be removed, and the log trims again. */
  static void checkEachAndGoOn(Rig rig) {
    rig.await("an answer", rig::answers);
    rig.awaitWhole();
    rig.stores.keySet().forEach(rig::checkAlone);
    rig.remove(rig.truth.live.descendingKeySet().stream().limit(5).sorted().toList());
    rig.churn(30);
    rig.trimPast(rig.end);
    rig.stores.keySet().forEach(rig::checkAlone);
  }
}
