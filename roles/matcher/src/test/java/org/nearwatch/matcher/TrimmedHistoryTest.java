package org.nearwatch.matcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Step;
import org.nearwatch.log.ModelConsensus;
import org.nearwatch.testkit.SimDisk;

/** A folder of a lost history returns when the log has trimmed all that could be compared. */
class TrimmedHistoryTest {
  private static final List<String> OTHERS = List.of("r1", "r2", "m1", "m2");

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itsMatcherFetchesTheGroupAndShowsNoLostPost(long seed) {
    BackEnd cluster = useAgainAndTrim(seed, before -> before.node("m3").kill());
    cluster.change(new Step.AddCopy(1, "m3", "test"));
    cluster.start("m3");
    cluster.awaitCopies();

    cluster.assertExactIfServed("m3");
    assertThat(cluster.figure("m3", "copies_fetched_total")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void itLendsOnlyThePostsThatBothHistoriesHave(int starts) {
    BackEnd cluster = useAgainAndTrim(1, before -> before.node("m3").kill());
    loseTheHoldersBodies(cluster);
    cluster.node("m1").setPaused(true);
    for (int i = 0; i < starts; i++) {
      cluster.restartOn("m3", cluster.node("m3").disk());
      cluster.world.runFor(2000);
    }
    cluster.node("m1").setPaused(false);

    assertLendsNoLostPost(cluster);
  }

  @Test
  void aMatcherThatIsCutOffLendsNoLostPostAndStopsWhenItHearsOfTheOtherHistory() {
    BackEnd cluster = useAgainAndTrim(1, TrimmedHistoryTest::cutOff);
    loseTheHoldersBodies(cluster);
    assertLendsNoLostPost(cluster);

    cluster.world.network().heal();
    assertThatThrownBy(() -> cluster.world.runFor(10_000))
        .hasStackTraceContaining("has lost acknowledged writes");
    cluster.restartOn("m3", cluster.node("m3").disk());
    assertLendsNoLostPost(cluster);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aMatcherThatWasCutOffSavesNoNewGroupBeforeItHearsOfTheOtherHistory(long seed) {
    BackEnd cluster = useAgainAndTrim(seed, TrimmedHistoryTest::cutOff);
    Branch newborn = new Branch.Leaf(cluster.plan().nextGroupId());
    cluster.change(new Step.AddLane(newborn, List.of(List.of("m3"))));
    List<String> saved = cluster.files("m3", "checkpoint");

    cluster.world.network().heal();

    assertThatThrownBy(() -> cluster.world.runFor(10_000))
        .hasStackTraceContaining("has lost acknowledged writes");
    assertThat(cluster.files("m3", "checkpoint")).isEqualTo(saved);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aMatcherLendsNoLostPostThatItHeardOfOnlyFromRouters(long seed) {
    BackEnd cluster =
        useAgainAndTrim(seed, before -> before.cutFromLog("m3"), TrimmedHistoryTest::cutOff);
    loseTheHoldersBodies(cluster);

    cluster.world.network().heal();
    assertThatThrownBy(() -> cluster.world.runFor(15_000))
        .hasStackTraceContaining("cannot vouch for this node's last posts");
    cluster.restartOn("m3", cluster.node("m3").disk());

    assertLendsNoLostPost(cluster);
  }

  private static void cutOff(BackEnd cluster) {
    cluster.cutFromLog("m3");
    for (String router : List.of("r1", "r2")) {
      cluster.world.network().cut(BackEnd.address(router), BackEnd.address("m3"));
    }
  }

  private static void loseTheHoldersBodies(BackEnd cluster) {
    List.of("m1", "m2").forEach(name -> cluster.node(name).kill());
    cluster.files("m1", "bodies").forEach(cluster.node("m1").disk()::delete);
    cluster.start("m1");
    cluster.world.runFor(2000);
  }

  private static void assertLendsNoLostPost(BackEnd cluster) {
    cluster.world.runFor(5000);
    cluster.assertExactIfServed("m1");
    assertThat(cluster.figure("m1", "bodies_mended_total")).isPositive();
  }

  /** Only m3 has the lost posts, and it is away from the rollback on. */
  private static BackEnd useAgainAndTrim(long seed, Consumer<BackEnd> takeAway) {
    return useAgainAndTrim(seed, _ -> {}, takeAway);
  }

  private static BackEnd useAgainAndTrim(
      long seed, Consumer<BackEnd> beforeThePosts, Consumer<BackEnd> takeAway) {
    var cluster = new BackEnd(seed, BackEnd.FORGETFUL);
    rest(cluster);
    cluster.node("m3").kill();
    cluster.change(new Step.AddCopy(1, "m3", "test"));
    cluster.start("m3");
    cluster.awaitCopies();
    Plan survivor = cluster.plan();
    long kept = cluster.entries();
    ModelConsensus.Image entries = cluster.consensus().image();
    List<SimDisk> logs = cluster.logDisks();
    List<SimDisk> disks = OTHERS.stream().map(name -> cluster.node(name).disk().copy()).toList();
    beforeThePosts.accept(cluster);
    post(cluster);
    long lost = cluster.history.position();
    takeAway.accept(cluster);
    OTHERS.forEach(name -> cluster.node(name).kill());

    cluster.consensus().goBackTo(entries);
    cluster.loseAfter(kept, survivor, logs);
    OTHERS.forEach(name -> cluster.restartOn(name, disks.get(OTHERS.indexOf(name))));
    cluster.world.runFor(3000);
    post(cluster);
    assertThat(cluster.history.position()).isEqualTo(lost);
    cluster.change(new Step.DropCopy(1, "m3", false));
    cluster.setLoaded(true);
    cluster.awaitTrimmed(lost);
    rest(cluster);
    return cluster;
  }

  private static void post(BackEnd cluster) {
    IntStream.range(0, 200).forEach(_ -> cluster.history.post());
    rest(cluster);
  }

  private static void rest(BackEnd cluster) {
    cluster.setLoaded(false);
    cluster.await("the writes", cluster.history::isQuiet);
    cluster.world.runFor(1500);
  }
}
