package org.nearwatch.matcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Remnant;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Rescue;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.testkit.SimDisk;

/** Routers, matchers and a stream, when an operator forces the log on and positions leap. */
class LeapTest {
  @Test
  void streamsCheckpointsMovesAndSplitsGoOnPastALeap() {
    BackEnd cluster = new BackEnd(1, BackEnd.FORGETFUL);
    cluster.node("m2").kill();
    long leaptTo = cluster.leap();
    cluster.world.runFor(1000);
    cluster.start("m2");
    cluster.assertExact();
    cluster.change(new Step.AddCopy(1, "m3", "test"));
    cluster.split(2, 3);
    cluster.awaitTrimmed(leaptTo);
    BackEnd.MATCHERS.forEach(name -> cluster.node(name).cutPower());
    BackEnd.MATCHERS.forEach(cluster::start);
    cluster.assertExact();
    assertThat(cluster.history.position()).isGreaterThan(leaptTo);
  }

  @Test
  void runningCopiesThatSawALostWriteGoBackToTheirCheckpoints() {
    BackEnd cluster = new BackEnd(4, BackEnd.PATIENT);
    cluster.split(1, 2);
    cluster.split(2, 2);
    cluster.awaitCopies();

    cluster.setLoaded(false);
    cluster.await("the writes", cluster.history::isQuiet);
    Plan survivor = cluster.plan();
    long kept = cluster.entries();
    cluster.stopWatching();
    cluster.history.post();
    cluster.await("the post", cluster.history::isQuiet);
    long lost = cluster.history.position();
    cluster.history.forget(lost);
    cluster.await("m1 to see it", () -> cluster.status("m1").position() == lost);
    cluster.await("m2 to see it", () -> cluster.status("m2").position() == lost);
    List<String> routers = List.of("r1", "r2");
    routers.forEach(name -> cluster.node(name).kill());

    BackEnd.MATCHERS.forEach(cluster::cutFromLog);

    cluster.loseAfter(kept, survivor);
    cluster.leap();
    cluster.world.network().heal();
    routers.forEach(cluster::start);

    cluster.setLoaded(true);
    cluster.await("new writes", () -> cluster.history.position() > lost);
    cluster.assertExact();
    for (String matcher : List.of("m1", "m2")) {
      assertThat(cluster.figure(matcher, "copies_abandoned_total")).isEqualTo(4);
      assertThat(cluster.figure(matcher, "copies_rebuilt_total")).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCheckpointInAGapIsARemnantUnlessItIsPastALeapThatWasLostToo(boolean leapt) {
    BackEnd cluster = new BackEnd(5, BackEnd.FORGETFUL.with(Setting.RETENTION_BYTES, 64 << 10));
    cluster.awaitTrimmed(cluster.history.position());
    cluster.setLoaded(false);
    cluster.world.runFor(3000);
    Plan survivor = cluster.plan();
    long kept = cluster.entries();
    List<SimDisk> disks = cluster.logDisks();
    if (leapt) {
      // Real leaps would both land on one position, since the simulated clock is not set.
      cluster.change(new Step.Leapt(cluster.history.position()));
    }
    cluster.history.post();
    cluster.world.runFor(3000);
    List<String> others = List.of("r1", "r2", "m1", "m2", "m3");
    others.forEach(name -> cluster.node(name).kill());

    // Without these, as under earlier releases, only the checkpoints tell of the lost leap.
    for (String kind : List.of("history-", "kept-")) {
      for (String matcher : BackEnd.MATCHERS) {
        cluster.files(matcher, kind).forEach(cluster.node(matcher).disk()::delete);
      }
    }

    cluster.loseAfter(kept, survivor, disks);
    cluster.leap();
    others.forEach(cluster::start);
    cluster.world.runFor(10_000);

    assertThat(cluster.figure("m1", "copies_lacking")).isEqualTo(2);
    assertThat(cluster.status("m1").remnants()).hasSize(leapt ? 0 : 2);
  }

  @Test
  void groupsOutliveAForcedRecoveryThatIsTakenBack() {
    BackEnd cluster = new BackEnd(5, BackEnd.FORGETFUL.with(Setting.RETENTION_BYTES, 64 << 10));
    cluster.awaitTrimmed(cluster.history.position());
    cluster.setLoaded(false);
    cluster.world.runFor(3000);
    Plan before = cluster.plan();
    long kept = cluster.entries();
    List<SimDisk> disks = cluster.logDisks();
    // Real leaps would both land on one position, since the simulated clock is not set.
    cluster.change(new Step.Leapt(cluster.history.position()));
    cluster.world.runFor(3000);
    List<String> others = List.of("r1", "r2", "m1", "m2", "m3");
    others.forEach(name -> cluster.node(name).kill());

    cluster.loseAfter(kept, before, disks);
    cluster.leap();
    others.forEach(cluster::start);
    cluster.world.runFor(10_000);

    assertThat(cluster.figure("m1", "copies_lacking")).as("copies that m1 lacks").isZero();
  }

  /** The lost history has also used the ids that the new groups get. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void subscriptionsOutliveALostMoveAndSplitWhereverTheyWereTaken(boolean restarts) {
    BackEnd cluster =
        loseHistory(
            lost -> {
              lost.changeUnseen(
                  new Step.AddCopy(1, "m3", "test"),
                  new Step.DropCopy(1, "m1", true),
                  new Step.DropCopy(1, "m2", true));
              lost.splitUnseen(2, 2);
              lost.awaitCopies();
              lost.changeUnseen(
                  new Step.AddCopy(4, "m3", "test"),
                  new Step.DropCopy(4, "m1", true),
                  new Step.DropCopy(4, "m2", true));
            });
    assertThat(remnants(cluster, 2)).map(Remnant::source).containsOnly(3, 4);

    rescue(cluster, 1);
    cluster.await("the first", () -> cluster.figure("m1", "copies_durable") == 1);
    if (restarts) {
      BackEnd.MATCHERS.forEach(name -> cluster.node(name).cutPower());
      BackEnd.MATCHERS.forEach(cluster::start);
      cluster.world.runFor(5000);
    }
    rescue(cluster, 2);
    for (int millis = 0; restarts && millis < 1000; millis += 50) {
      cluster.node("m1").cutPower();
      cluster.start("m1");
      cluster.world.runFor(millis);
    }
    cluster.setLoaded(true);
    cluster.assertExact();
  }

  @Test
  void subscriptionsOutliveALostMerge() {
    BackEnd cluster = loseHistory(lost -> lost.changeUnseen(new Step.MergeGroups(1, 2, 3, "test")));
    rescue(cluster, 1);
    rescue(cluster, 2);
    cluster.setLoaded(true);
    cluster.assertExact();
  }

  @Test
  void aFolderThatKeptAForgottenPostGivesNoRemnantThoughALeapHidesItsMark() {
    BackEnd cluster = loseHistory(LeapTest::postInVain, again -> post(again, 30));
    for (String matcher : List.of("m1", "m2")) {
      assertThat(cluster.status(matcher).remnants()).isEmpty();
      assertThat(cluster.status(matcher).troubles())
          .extracting(Trouble::harm)
          .containsExactly(Trouble.Harm.LOST);
    }
  }

  @Test
  void aRescueIsExactThoughTheLogUsedPositionsAgainBeforeItsLeap() {
    BackEnd cluster =
        loseHistory(
            lost -> {
              lost.history.postUnwanted(40);
              lost.world.runFor(3000);
            },
            again -> post(again, 30));
    rescue(cluster, 1);
    rescue(cluster, 2);
    cluster.assertExact();
  }

  @Test
  void aMatcherThatSleptThroughTheUseOfItsPositionsAndALeapStops() {
    BackEnd cluster = new BackEnd(6, BackEnd.PATIENT);
    cluster.setLoaded(false);
    cluster.world.runFor(3000);
    Plan survivor = cluster.plan();
    long kept = cluster.entries();
    cluster.stopWatching();
    postInVain(cluster);
    List.of("r1", "r2", "m2", "m3").forEach(name -> cluster.node(name).kill());
    cluster.cutFromLog("m1");
    cluster.loseAfter(kept, survivor);
    post(cluster, 30);
    cluster.leap();
    cluster.world.network().heal();

    assertThatThrownBy(() -> cluster.world.runFor(10_000))
        .hasStackTraceContaining("has lost acknowledged writes");
    cluster.node("m1").kill();
    List.of("r1", "r2", "m1", "m2", "m3").forEach(cluster::start);
    cluster.assertExact();
  }

  @Test
  void aLeapStopsNoMatcherThatHasStoredPostsWithoutTheirOtherWords() {
    BackEnd cluster = new BackEnd(6, BackEnd.PATIENT);
    cluster.setLoaded(false);
    cluster.stopWatching();
    IntStream.range(0, 20).forEach(_ -> cluster.history.subscribe(false));
    cluster.world.runFor(3000);
    cluster.history.postWordy();
    cluster.world.runFor(1000);
    cluster.leap();
    cluster.stopWatching();
    cluster.world.runFor(5000);

    assertThat(cluster.liveGroups("m1")).containsExactly(1, 2);
  }

  /** Posts what the log will forget. */
  private static void postInVain(BackEnd cluster) {
    long before = cluster.history.position();
    post(cluster, 40);
    LongStream.rangeClosed(before + 1, cluster.history.position()).forEach(cluster.history::forget);
    cluster.world.runFor(3000);
  }

  private static void post(BackEnd cluster, int count) {
    for (int i = 0; i < count; i++) {
      cluster.history.post();
    }
    cluster.await("the posts", cluster.history::isQuiet);
  }

  /** Gives a group up, and expects all its subscriptions to go on. */
  private static void rescue(BackEnd cluster, int group) {
    Rescue rescue = new Rescue(cluster.oldestPosition(), remnants(cluster, group));
    cluster.giveUp(group, rescue, _ -> true);
  }

  private static List<Remnant> remnants(BackEnd cluster, int group) {
    return BackEnd.MATCHERS.stream()
        .flatMap(name -> cluster.status(name).remnants().stream())
        .filter(remnant -> remnant.group() == group)
        .distinct()
        .toList();
  }

  private static BackEnd loseHistory(Consumer<BackEnd> lost) {
    return loseHistory(lost, _ -> {});
  }

  private static BackEnd loseHistory(Consumer<BackEnd> lost, Consumer<BackEnd> beforeTheLeap) {
    BackEnd cluster = new BackEnd(6, BackEnd.FORGETFUL.with(Setting.RETENTION_BYTES, 64 << 10));
    cluster.awaitTrimmed(cluster.history.position());
    cluster.setLoaded(false);
    cluster.world.runFor(3000);
    Plan survivor = cluster.plan();
    long kept = cluster.entries();
    List<SimDisk> disks = cluster.logDisks();
    cluster.cutWatcher(true);
    lost.accept(cluster);
    cluster.awaitCopies();
    List<String> others = List.of("r1", "r2", "m1", "m2", "m3");
    others.forEach(name -> cluster.node(name).kill());

    cluster.loseAfter(kept, survivor, disks);
    beforeTheLeap.accept(cluster);
    cluster.leap();
    others.forEach(cluster::start);
    cluster.cutWatcher(false);
    cluster.world.runFor(10_000);
    return cluster;
  }

  @Test
  void anIdFromTheHistoryThatALeapPassedOverReadsAsLost() {
    BackEnd cluster = new BackEnd(3, BackEnd.PATIENT);
    cluster.setLoaded(false);
    cluster.await("the writes", cluster.history::isQuiet);
    long end = cluster.history.position();

    long leaptTo = cluster.leap();

    assertThat(cluster.read(new SubscriptionKey(end + 1, 0, 0, 1, 0)))
        .isEqualTo(new ReadOutcome.Lost(leaptTo));
    assertThat(cluster.read(cluster.history.subscriptions().getLast()))
        .isInstanceOf(ReadOutcome.Found.class);
  }

  @Test
  void aMatcherWhoseCheckpointsKnewALostPlanTakesTheOneThatSurvived() {
    BackEnd cluster = new BackEnd(2, BackEnd.PATIENT);
    cluster.setLoaded(false);
    cluster.await("the writes", cluster.history::isQuiet);
    Plan survivor = cluster.plan();
    long kept = cluster.entries();
    cluster.changeUnseen(new Step.SetCopies(2));
    cluster.changeUnseen(new Step.SetPaused(true));
    cluster.changeUnseen(new Step.SetPaused(false));
    cluster.changeUnseen(new Step.AddCopy(1, "m3", "test"));
    cluster.awaitCopies();

    List<String> others = List.of("r1", "r2", "m1", "m2", "m3");
    others.forEach(name -> cluster.node(name).kill());
    cluster.loseAfter(kept, survivor);
    cluster.leap();
    others.forEach(cluster::start);
    cluster.setLoaded(true);
    cluster.change(new Step.AddCopy(2, "m3", "test"));
    cluster.world.runFor(3000);
    assertThat(cluster.liveGroups("m3")).containsExactly(2);
    cluster.assertExact();
  }
}
