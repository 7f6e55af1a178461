package org.nearwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.testkit.SimDisk;

/** s1 was away during a forced recovery, and has writes that the chosen copy on s0 lacks. */
class ChoosingTest {
  private static final String OFFER = "another copy was chosen";
  private static final String NO_OFFER = "cannot take that one's place";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOperatorGoesOnFromIt(boolean isSpare) {
    Rig rig = Rig.trimmed("a", "b");
    recoverWithoutIt(rig);
    if (isSpare) {
      rig.replace("s1", "s2");
    }
    rig.start("s1");
    rig.awaitProblem(OFFER);

    List<String> others = isSpare ? List.of("s0", "s2") : List.of("s0");
    others.forEach(store -> rig.machine(store).kill());
    others.forEach(store -> rig.giveUpCopies(store, 0, 1, 2, 3));
    rig.forceRecoveryFrom(rig.imageOfLog());

    rig.await("an answer", rig::answers);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noCopyIsMadeFromAWholeFeedMeanwhile(boolean startsBeforeTheRecovery) {
    Rig rig = new Rig(1, "a", "b", "c");
    rig.await("a plan", () -> rig.plan().hasStore());
    // While a holder has no checkpoint, the log keeps its whole feed.
    rig.machine("s2").kill();
    rig.machine("s2").replaceDisk(new SimDisk());
    recoverWithoutIt(rig);
    rig.start("s1");
    rig.awaitProblem(OFFER);

    if (!startsBeforeTheRecovery) {
      rig.machine("s0").kill();
      rig.forceRecoveryFrom(rig.imageOfLog());
    }
    rig.restartOn("s1", rig.machine("s1").disk());
    rig.giveUpCopies("s0", 0, 1, 2, 3);
    rig.start("s2");
    if (startsBeforeTheRecovery) {
      rig.world.runFor(10_000);
      rig.forceRecoveryFrom(rig.imageOfLog());
    }

    LeapTest.checkEachAndGoOn(rig);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatCannotGoOnIsKeptButNeverOffered(boolean isTrimmed) {
    Rig rig = Rig.trimmed("a", "b");
    recoverWithoutIt(rig);
    if (isTrimmed) {
      rig.replace("s1", "s2");
      rig.trimPast(rig.plan().position());
    } else {
      for (int shard = 0; shard < Rig.SHARDS; shard++) {
        rig.damage("s1", shard, 1);
      }
    }

    rig.start("s1");
    for (int millis = 0; millis < 20_000; millis += 10) {
      rig.world.runFor(10);
      assertThat(rig.status("s1").troubles()).noneMatch(each -> each.words().contains(OFFER));
    }

    rig.awaitProblem(NO_OFFER);
    assertThat(Shelf.checkpointed(rig.machine("s1").disk().list())).hasSize(Rig.SHARDS);
  }

  @Test
  void oneWhoseFeedIsTrimmedWinsIfTheRecoveryIsRepeatedFromItsStart() {
    Rig rig = Rig.trimmed("a", "b");
    Rig.LogImage survivor = recoverWithoutIt(rig);
    rig.replace("s1", "s2");
    rig.trimPast(rig.plan().position());
    rig.start("s1");
    rig.awaitProblem(NO_OFFER);

    LeapTest.takeBackTo(rig, survivor);

    rig.await("an answer", rig::answers);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsKeptThoughTheChosenCopyHasMoreOfALaterRecoverysLostWrites(boolean isSpare) {
    Rig rig = Rig.trimmed("a", "b");
    Map<Long, Truth.Draft> chosen = new TreeMap<>(rig.truth.live);
    recoverWithoutIt(rig);
    LeapTest.expect(rig, chosen);
    Rig.LogImage behind = rig.imageOfLog();
    rig.churn(300);
    rig.world.runFor(5000);
    rig.forceRecoveryFrom(behind);
    rig.await("an answer", rig::answers);
    if (isSpare) {
      rig.replace("s1", "s2");
    }

    rig.start("s1");
    rig.world.runFor(30_000);

    assertThat(Shelf.checkpointed(rig.machine("s1").disk().list())).hasSize(Rig.SHARDS);
    rig.awaitProblem("s1: it keeps its copy");
  }

  @Test
  void oneThatWasPausedUntilItsFeedWasTrimmedSavesWhatItHasSeen() {
    Rig rig = new Rig(1, Rig.SETTINGS.with(Setting.CHECKPOINT_MILLIS, 60_000), _ -> {}, "a", "b");
    rig.awaitWhole();
    rig.machine("s0").kill();
    rig.churn(3);
    rig.await("a checkpoint", () -> rig.status("s1").durablePosition() >= rig.end);
    Rig.LogImage survivor = rig.imageOfLog();
    rig.churn(30);
    rig.world.runFor(50);
    rig.machine("s1").setPaused(true);
    rig.forceRecoveryFrom(survivor);
    rig.start("s0");
    rig.replace("s1", "s2");
    while (rig.oldestPosition() <= rig.end) {
      IntStream.range(0, 30).forEach(_ -> rig.pad());
      // A node saves itself when it starts.
      List.of("s0", "s2").forEach(store -> rig.restartOn(store, rig.machine(store).disk()));
      rig.world.runFor(1000);
    }

    rig.machine("s1").setPaused(false);
    rig.world.runFor(10_000);
    rig.awaitProblem(NO_OFFER);

    LeapTest.takeBackTo(rig, survivor);
    rig.await("an answer", rig::answers);
  }

  @Test
  void aSpareWithFewerOfTheLostWritesIsDeleted() {
    Rig rig = Rig.trimmed("a", "b");
    Rig.LogImage behind = rig.imageOfLog();
    LeapTest.leaveBehind(rig, "s1");
    rig.forceRecoveryFrom(behind);
    rig.replace("s1", "s2");

    rig.start("s1");

    rig.await("its files to go", () -> rig.segments("s1").isEmpty());
  }

  /** Gives the log from which it went on. */
  private static Rig.LogImage recoverWithoutIt(Rig rig) {
    rig.world.runFor(5000);
    rig.machine("s0").kill();
    Rig.LogImage behind = rig.imageOfLog();
    rig.churn(60);
    rig.world.runFor(5000);
    rig.machine("s1").kill();
    rig.forceRecoveryFrom(behind);
    rig.start("s0");
    rig.await("the staler copy", () -> rig.figure("s0", "shards_live") == Rig.SHARDS);
    return behind;
  }
}
