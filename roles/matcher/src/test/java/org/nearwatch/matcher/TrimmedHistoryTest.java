package org.nearwatch.matcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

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
  private static final List<String> HOLDERS = List.of("m1", "m2");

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

  @Test
  void aFolderThatNotesNoRunsLendsNothingFromAfterTheFirstRunBegan() {
    BackEnd cluster = useAgainAndTrim(1, before -> before.node("m3").kill());
    loseTheHoldersBodies(cluster);
    cluster.node("m3").disk().delete("provenance");

    cluster.start("m3");

    cluster.world.runFor(5000);
    cluster.assertExactIfServed("m1");
    assertThat(cluster.status("m3").ready()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aNewFolderLendsNoLostPostThatItFetchedInItsFirstMoments(long seed) {
    BackEnd cluster = atRest(seed);
    cluster.node("m3").kill();
    cluster.change(new Step.AddCopy(1, "m3", "test"));
    Images images = new Images(cluster, OTHERS);
    post(cluster);
    cutFrom(cluster, "r1", "r2");
    cluster.wipe("m3");

    assertFetchLendsNoLostPost(cluster, images);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aCopyThatWasFetchedAndTookNoStepLendsNoLostPost(long seed) {
    BackEnd cluster = atRest(seed);
    cutFrom(cluster, "r1", "r2");
    cluster.node("m3").setPaused(true);
    cluster.change(new Step.AddCopy(1, "m3", "test"));
    // The log tells the feed's end every 300 ms, so in some seeds it never tells of these posts.
    cluster.world.runFor(100 * seed);
    Images images = new Images(cluster, OTHERS);
    write(cluster);
    long last = cluster.history.position();
    HOLDERS.forEach(name -> cluster.await(name, () -> cluster.status(name).position() == last));
    cluster.node("m3").setPaused(false);

    assertFetchLendsNoLostPost(cluster, images);
  }

  private static void assertFetchLendsNoLostPost(BackEnd cluster, Images images) {
    cluster.await("the fetch", () -> cluster.figure("m3", "copies_fetched_total") > 0);
    cluster.cutFromLog("m3");
    useAgainAndTrim(cluster, images);
    assertStopsAndLendsNoLostPost(cluster);
  }

  private static void assertStopsAndLendsNoLostPost(BackEnd cluster) {
    loseTheHoldersBodies(cluster);

    cluster.world.network().heal();
    Throwable stop = catchThrowable(() -> cluster.world.runFor(15_000));
    cluster.restartOn("m3", cluster.node("m3").disk());

    assertLendsNoLostPost(cluster);
    assertThat(stop).hasStackTraceContaining("Start this node again");
  }

  @Test
  void aMatcherThatKnowsTheNewRunStopsIfARouterBringsItLostTicks() {
    BackEnd cluster = meetARouterOfTheLostHistory(1);

    assertThatThrownBy(() -> cluster.world.runFor(15_000))
        .hasStackTraceContaining("has lost acknowledged writes");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void itLendsNoneOfThoseThoughTheyAreTrimmedBeforeItCanAsk(long seed) {
    BackEnd cluster = meetARouterOfTheLostHistory(seed);
    cluster.cutFromLog("m3");
    long before = cluster.status("m3").position();
    cluster.await("the lost ticks", () -> cluster.status("m3").position() > before);
    cluster.world.runFor(2000);
    cluster.node("r2").kill();
    dropAndTrim(cluster);

    assertStopsAndLendsNoLostPost(cluster);
  }

  private static BackEnd meetARouterOfTheLostHistory(long seed) {
    BackEnd cluster = withAThirdCopy(seed);
    Images images = new Images(cluster, List.of("r1", "m1", "m2"));
    cutOff(cluster);
    // So that r2 routes every tick that will be lost, whoever's turn it is.
    cluster.node("r1").kill();
    IntStream.range(0, 100).forEach(_ -> cluster.history.post());
    rest(cluster);
    cluster.cutFromLog("r2");
    images.putBack();

    cluster.world.network().heal();
    cluster.cutFromLog("r2");
    cutFrom(cluster, "r1", "r2");
    post(cluster);
    cluster.world.runFor(5000);
    cluster.world.network().heal();
    cluster.cutFromLog("r2");
    cutFrom(cluster, "r1");
    return cluster;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aMatcherThatMissedOnlyElectionsGoesOnAfterItsLastTickWasTrimmed(int elections) {
    BackEnd cluster = withAThirdCopy(1);
    cluster.cutFromLog("m3");
    for (int i = 0; i < elections; i++) {
      new Images(cluster, List.of()).putBack();
      post(cluster);
    }
    cluster.await("m3", () -> cluster.status("m3").position() == cluster.history.position());
    cutOff(cluster);
    dropAndTrim(cluster);

    cluster.world.network().heal();
    cutFrom(cluster, "r1", "r2");

    assertThatCode(() -> cluster.world.runFor(15_000)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aMatcherThatFreezesAfterAFetchGoesOnIfItsSourceHadHeardOfTheElection(long seed) {
    BackEnd cluster = fetchAfterAnElectionAndFreezeUntilATrim(seed, List.of());

    assertThatCode(() -> cluster.world.runFor(15_000)).doesNotThrowAnyException();
  }

  /** Cutting the sources from the log prolongs the 300 ms in which they have not heard. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aMatcherThatFreezesAfterAFetchGoesOnThoughItsSourceHadNotHeardOfTheElection(long seed) {
    BackEnd cluster = fetchAfterAnElectionAndFreezeUntilATrim(seed, HOLDERS);

    assertThatCode(() -> cluster.world.runFor(15_000)).doesNotThrowAnyException();
  }

  /** The log tells its runs every 300 ms, and the freeze must come before it has. */
  @ParameterizedTest
  @ValueSource(ints = {50, 100, 200, 300, 400, 500, 600})
  void aMatcherThatLostItsRunsGoesOnThoughItFreezesJustAfterItsStart(int millis) {
    BackEnd cluster = withAThirdCopy(1);
    cluster.node("m3").kill();
    cluster.node("m3").disk().delete("provenance");
    cutFrom(cluster, "r1", "r2");
    cluster.start("m3");
    cluster.world.runFor(millis);
    cluster.node("m3").setPaused(true);
    dropAndTrim(cluster);
    cluster.node("m3").setPaused(false);

    assertThatCode(() -> cluster.world.runFor(15_000)).doesNotThrowAnyException();
    assertThat(cluster.status("m3").ready()).isTrue();
  }

  private static BackEnd fetchAfterAnElectionAndFreezeUntilATrim(long seed, List<String> unaware) {
    BackEnd cluster = atRest(seed);
    cutFrom(cluster, "r1", "r2");
    cluster.node("m3").setPaused(true);
    cluster.change(new Step.AddCopy(1, "m3", "test"));
    rest(cluster);
    unaware.forEach(cluster::cutFromLog);
    new Images(cluster, List.of()).putBack();
    post(cluster);
    cluster.node("m3").setPaused(false);
    cluster.await("the fetch", () -> cluster.figure("m3", "copies_fetched_total") > 0);
    cluster.node("m3").setPaused(true);

    cluster.world.network().heal();
    cutFrom(cluster, "r1", "r2");
    dropAndTrim(cluster);
    cluster.node("m3").setPaused(false);
    return cluster;
  }

  /** The log still has the run that the lost ticks name, but it ends before them. */
  @Test
  void aMatcherThatMissedAnElectionAndARollbackIntoThatRunLendsNoLostPost() {
    BackEnd cluster = withAThirdCopy(1);
    cluster.cutFromLog("m3");
    new Images(cluster, List.of()).putBack();
    cluster.history.postUnwanted(10);
    rest(cluster);
    Images images = new Images(cluster, OTHERS);
    post(cluster);
    cluster.await("m3", () -> cluster.status("m3").position() == cluster.history.position());
    cutOff(cluster);
    useAgainAndTrim(cluster, images);

    assertStopsAndLendsNoLostPost(cluster);
  }

  private static void cutOff(BackEnd cluster) {
    cluster.cutFromLog("m3");
    cutFrom(cluster, "r1", "r2");
  }

  private static void cutFrom(BackEnd cluster, String... others) {
    for (String other : others) {
      cluster.world.network().cut(BackEnd.address(other), BackEnd.address("m3"));
    }
  }

  private static void loseTheHoldersBodies(BackEnd cluster) {
    HOLDERS.forEach(name -> cluster.node(name).kill());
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
    BackEnd cluster = withAThirdCopy(seed);
    Images images = new Images(cluster, OTHERS);
    beforeThePosts.accept(cluster);
    post(cluster);
    takeAway.accept(cluster);
    useAgainAndTrim(cluster, images);
    return cluster;
  }

  private static void useAgainAndTrim(BackEnd cluster, Images images) {
    long lost = cluster.history.position();
    images.putBack();
    post(cluster);
    assertThat(cluster.history.position()).isEqualTo(lost);
    dropAndTrim(cluster);
  }

  private static void dropAndTrim(BackEnd cluster) {
    long last = cluster.history.position();
    cluster.change(new Step.DropCopy(1, "m3", false));
    cluster.setLoaded(true);
    cluster.awaitTrimmed(last);
    rest(cluster);
  }

  private static BackEnd atRest(long seed) {
    var cluster = new BackEnd(seed, BackEnd.FORGETFUL);
    rest(cluster);
    return cluster;
  }

  private static BackEnd withAThirdCopy(long seed) {
    BackEnd cluster = atRest(seed);
    cluster.node("m3").kill();
    cluster.change(new Step.AddCopy(1, "m3", "test"));
    cluster.start("m3");
    cluster.awaitCopies();
    return cluster;
  }

  /** Copies of the log's disks, and of some other nodes'. */
  private record Images(
      BackEnd cluster,
      Plan plan,
      long entries,
      ModelConsensus.Image consensus,
      List<SimDisk> logs,
      List<String> others,
      List<SimDisk> disks) {
    Images(BackEnd cluster, List<String> others) {
      this(
          cluster,
          cluster.plan(),
          cluster.entries(),
          cluster.consensus().image(),
          cluster.logDisks(),
          others,
          others.stream().map(name -> cluster.node(name).disk().copy()).toList());
    }

    void putBack() {
      others.forEach(name -> cluster.node(name).kill());
      cluster.consensus().goBackTo(consensus);
      cluster.loseAfter(entries, plan, logs);
      others.forEach(name -> cluster.restartOn(name, disks.get(others.indexOf(name))));
      cluster.world.runFor(3000);
    }
  }

  private static void write(BackEnd cluster) {
    IntStream.range(0, 200).forEach(_ -> cluster.history.post());
    cluster.await("the writes", cluster.history::isQuiet);
  }

  private static void post(BackEnd cluster) {
    write(cluster);
    rest(cluster);
  }

  private static void rest(BackEnd cluster) {
    cluster.setLoaded(false);
    cluster.await("the writes", cluster.history::isQuiet);
    cluster.world.runFor(1500);
  }
}
