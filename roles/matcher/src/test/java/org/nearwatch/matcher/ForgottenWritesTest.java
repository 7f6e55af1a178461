package org.nearwatch.matcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.testkit.KnownBug;
import org.nearwatch.testkit.SimDisk;

/** All nodes start again, and the log has forgotten writes that the matchers have checkpointed. */
class ForgottenWritesTest {
  private static final List<String> OTHERS = List.of("r1", "r2", "m1", "m2", "m3");

  private BackEnd cluster = new BackEnd(1, BackEnd.PATIENT);
  private long forgottenThrough;

  @Test
  void aMatcherServesNothingOnceTheLogHasUsedItsPositionsAgain() {
    forget();
    List<String> checkpoints = cluster.files("m3", "checkpoint");
    cluster.setLoaded(true);
    cluster.world.runFor(30_000);
    cluster.setLoaded(false);
    OTHERS.forEach(cluster::start);
    cluster.world.runFor(10_000);

    assertThat(cluster.status("m1").position()).isGreaterThan(forgottenThrough);
    assertThat(cluster.liveGroups("m3")).isEmpty();
    assertThat(cluster.status("m3").troubles())
        .extracting(Trouble::harm)
        .containsExactly(Trouble.Harm.LOST);
    assertThat(cluster.files("m3", "checkpoint")).isEqualTo(checkpoints);

    cluster.wipe("m3");
    cluster.awaitCopies();
    assertThat(cluster.status("m3").troubles()).isEmpty();
  }

  @Test
  void aMatcherThatIsAheadOfTheLogSaysSoAndGoesOnAfterALeap() {
    forget();
    OTHERS.forEach(cluster::start);
    cluster.world.runFor(10_000);

    assertThat(cluster.liveGroups("m3")).isEmpty();
    assertThat(cluster.status("m3").ready()).isFalse();
    assertThat(cluster.status("m3").troubles())
        .singleElement()
        .extracting(Trouble::words)
        .asString()
        .contains("lost acknowledged writes");
    assertThat(cluster.takesWrites()).isFalse();

    cluster.leap();
    cluster.awaitCopies();
    assertThat(cluster.status("m3").troubles()).isEmpty();
  }

  @Test
  void aLeapOverItsNewestCheckpointDoesNotVouchForAnOlderOne() {
    forget(
        () -> {
          cluster.world.runFor(10_000);
          cluster.change(new Step.AddCopy(2, "m3", "test"));
          cluster.awaitCopies();
        });
    cluster.setLoaded(true);
    cluster.world.runFor(6000);
    rest();
    cluster.leap();

    OTHERS.forEach(cluster::start);
    cluster.world.runFor(10_000);

    assertThat(cluster.liveGroups("m3")).isEmpty();
    assertThat(cluster.status("m3").troubles())
        .extracting(Trouble::harm)
        .containsExactly(Trouble.Harm.LOST);
  }

  @Test
  void aFolderWithNoMarkIsCheckedByItsCheckpoints() throws IOException {
    forget();
    cluster.node("m3").disk().delete("feed-mark");
    usePositionsAgain();
    OTHERS.forEach(cluster::start);
    cluster.world.runFor(10_000);

    assertThat(cluster.status("m3").troubles())
        .extracting(Trouble::harm)
        .containsExactly(Trouble.Harm.LOST);
  }

  @Test
  void aFolderOfAnEarlierReleaseServesNothingOnceItsPositionsAreUsedAgain() throws IOException {
    forget();
    makeOld("m3");
    vouchFor("m3");
    usePositionsAgain();
    OTHERS.forEach(cluster::start);
    cluster.world.runFor(10_000);
    assertThat(cluster.liveGroups("m3")).isEmpty();
    assertThat(cluster.status("m3").troubles())
        .extracting(Trouble::harm)
        .containsExactly(Trouble.Harm.LOST);
  }

  @Test
  void aFolderOfAnEarlierReleaseKeepsTheLogFromUsingItsPositionsAgain() throws IOException {
    forget();
    makeOld("m3");
    OTHERS.forEach(cluster::start);
    cluster.world.runFor(10_000);
    assertThat(cluster.takesWrites()).isFalse();

    cluster.leap();
    cluster.awaitCopies();
    assertThat(cluster.status("m3").troubles()).isEmpty();
  }

  @Test
  void aFolderWithNoChecksumIsUsedOnceAnOperatorVouchesForIt() throws IOException {
    cluster.change(new Step.AddCopy(1, "m3", "test"));
    cluster.awaitCopies();
    cluster.node("m3").kill();
    makeOld("m3");
    vouchFor("m3");
    cluster.start("m3");
    cluster.assertExact();
    assertThat(cluster.figure("m3", "copies_fetched_total")).isZero();
  }

  @Test
  void aFolderWithNoChecksumIsRefusedThoughItKeptNoForgottenPost() throws IOException {
    forgetAtRest(() -> cluster.history.postUnwanted(100));
    makeOld("m3");
    IntStream.range(0, 100).forEach(_ -> cluster.history.post());
    rest();
    OTHERS.forEach(cluster::start);
    cluster.world.runFor(10_000);

    assertThat(cluster.liveGroups("m3")).isEmpty();
    assertThat(cluster.status("m3").troubles())
        .singleElement()
        .extracting(Trouble::words)
        .asString()
        .contains("cannot prove", "files/vouched");
  }

  /** As a matcher of 0.1.0 did, which ran on while the log gave its positions out again. */
  @Test
  void anOldFolderIsRefusedIfItKeptAForgottenPostBeforeManyTrueOnes() throws IOException {
    forgetAtRest(() -> IntStream.range(0, 200).forEach(_ -> cluster.history.post()));
    SimDisk forgotten = cluster.node("m3").disk().copy();
    List<String> forgottenFiles = cluster.files("m3", "bodies");
    IntStream.range(0, 200).forEach(_ -> cluster.history.post());
    List.of("r1", "r2", "m1", "m2").forEach(cluster::start);
    // Many times what the check compares at once. What a round adds to group 1 is up to chance.
    int many = 600;
    for (int round = 0; round < 30 || bodiesNeededBy(1) <= many; round++) {
      IntStream.range(0, 10).forEach(_ -> cluster.history.subscribe(/* stands= */ true));
      IntStream.range(0, 100).forEach(_ -> cluster.history.post());
      rest();
    }
    cluster.world.runFor(1000);
    cluster.wipe("m3");
    cluster.awaitCopies();
    assertThat(cluster.figure("m3", "bodies")).isGreaterThan(many);
    cluster.node("m3").kill();
    for (int i = 0; i < forgottenFiles.size(); i++) {
      byte[] file = forgotten.readAll(forgottenFiles.get(i));
      cluster
          .node("m3")
          .disk()
          .writeAtomically(forgottenFiles.get(i).replaceFirst("0(...)$", "9$1"), file, file.length);
    }
    makeOld("m3");
    vouchFor("m3");
    cluster.start("m3");
    cluster.world.runFor(10_000);

    assertThat(cluster.liveGroups("m3")).isEmpty();
    assertThat(cluster.status("m3").troubles())
        .extracting(Trouble::harm)
        .containsExactly(Trouble.Harm.LOST);
  }

  /** One for each of its subscriptions, and one for each post that is in a result on m1. */
  private long bodiesNeededBy(int group) {
    List<SubscriptionKey> keys =
        cluster.history.subscriptions().stream()
            .filter(key -> cluster.plan().locate(key).id() == group)
            .toList();
    return keys.size()
        + cluster.read("m1", keys).values().stream()
            .flatMap(outcome -> ((ReadOutcome.Found) outcome).matches().stream())
            .mapToLong(SharedPost::position)
            .distinct()
            .count();
  }

  /** Its checksum is of an earlier position, as 0.1.0's says nothing of any. */
  @ParameterizedTest
  @ValueSource(strings = {"posts", "subscribes", "unsubscribes"})
  void anOldFolderIsRefusedIfItLacksWritesAtPositionsThatItHasSeen(String writes)
      throws IOException {
    byte[] mark = markAtRest();
    forgetAtRest(() -> cluster.history.postUnwanted(100));
    makeOldWith(mark);
    for (SubscriptionKey key : cluster.history.standing()) {
      switch (writes) {
        case "posts" -> cluster.history.post();
        case "subscribes" -> cluster.history.subscribe(/* stands= */ true);
        default -> cluster.history.end(key);
      }
    }
    cluster.history.postUnwanted(100);
    rest();
    OTHERS.forEach(cluster::start);
    cluster.world.runFor(10_000);

    assertThat(cluster.liveGroups("m3")).as("groups that are served").isEmpty();
    assertThat(cluster.status("m3").troubles())
        .singleElement()
        .extracting(Trouble::words)
        .asString()
        .contains("lacks writes", "files/vouched");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 1L << 30})
  void aSoundOldFolderIsUsedWhateverTheHeapThatItIsCheckedIn(long roomBytes) throws IOException {
    byte[] mark = markAtRest();
    cluster.setLoaded(true);
    cluster.world.runFor(2000);
    for (int group : cluster.split(1, 3)) {
      cluster.change(new Step.AddCopy(group, "m3", "test"));
    }
    cluster.awaitCopies();
    cluster.node("m3").kill();
    makeOldWith(mark);
    cluster.setHeapRoom(roomBytes);
    cluster.start("m3");
    cluster.await("the check", () -> !cluster.files("m3", "provenance").isEmpty());

    cluster.setHeapRoom(1L << 30);
    cluster.restartOn("m3", cluster.node("m3").disk());
    cluster.assertExact();
    assertThat(cluster.figure("m3", "copies_fetched_total")).isZero();
  }

  @Test
  @KnownBug(
      value = "nothing is left to compare a folder with at positions that the log has trimmed",
      failsWith = "[groups that are served]")
  void anOldFolderIsRefusedIfTheWritesThatItLacksAreTrimmed() throws IOException {
    cluster = new BackEnd(1, BackEnd.FORGETFUL);
    byte[] mark = markAtRest();
    forgetAtRest(() -> cluster.history.postUnwanted(100));
    makeOldWith(mark);
    IntStream.range(0, 100).forEach(_ -> cluster.history.post());
    rest();
    long reusedThrough = cluster.history.position();
    // The old release runs on, and checks nothing.
    vouchFor("m3");
    List.of("r1", "r2", "m3").forEach(cluster::start);
    cluster.wipe("m1", "m2");
    cluster.setLoaded(true);
    cluster.awaitTrimmed(reusedThrough);
    rest();
    cluster.node("m3").kill();
    cluster.node("m3").disk().delete("vouched");
    makeOldWith(mark);
    cluster.start("m3");
    cluster.world.runFor(10_000);

    assertThat(cluster.liveGroups("m3")).as("groups that are served").isEmpty();
  }

  private byte[] markAtRest() throws IOException {
    rest();
    return cluster.node("m1").disk().readAll("feed-mark");
  }

  private void makeOldWith(byte[] mark) throws IOException {
    makeOld("m3");
    cluster.node("m3").disk().writeAtomically("feed-mark", mark, mark.length);
  }

  private void vouchFor(String matcher) throws IOException {
    cluster.node(matcher).disk().writeAtomically("vouched", new byte[0], 0);
  }

  /** The log forgets just these writes, after which only m3 has a checkpoint. */
  private void forgetAtRest(Runnable writes) {
    rest();
    cluster.node("m3").kill();
    cluster.change(new Step.AddCopy(1, "m3", "test"));
    Plan survivor = cluster.plan();
    long kept = cluster.entries();
    writes.run();
    rest();
    cluster.start("m3");
    cluster.awaitCopies();
    OTHERS.forEach(name -> cluster.node(name).kill());
    cluster.loseAfter(kept, survivor);
  }

  @Test
  void aFolderOfTheFirstReleaseIsRefusedIfALaterOneGaveOutItsPositions() throws IOException {
    forgetAtRest(() -> cluster.history.postUnwanted(100));
    makeOld("m3");
    for (String file : cluster.files("m3", "checkpoint")) {
      makeStateVersion1(cluster.node("m3").disk(), file);
    }
    IntStream.range(0, 100).forEach(_ -> cluster.history.post());
    rest();
    OTHERS.forEach(cluster::start);
    cluster.world.runFor(10_000);

    assertThat(cluster.liveGroups("m3")).isEmpty();
    assertThat(cluster.status("m3").troubles())
        .extracting(Trouble::harm)
        .containsExactly(Trouble.Harm.LOST);
  }

  /** An upgrade that the log refuses goes back to a release that cannot read new files. */
  @Test
  void aMatcherThatNoLogHasVouchedForRewritesNoFile() {
    cluster.change(new Step.AddCopy(1, "m3", "test"));
    cluster.awaitCopies();
    cluster.world.runFor(2000);
    cluster.change(new Step.AddCopy(2, "m3", "test"));
    cluster.awaitCopies();
    rest();
    cluster.node("m3").kill();
    List<String> files = cluster.files("m3", "");
    cluster.cutFromLog("m3");
    cluster.start("m3");
    cluster.world.runFor(2 * BackEnd.PATIENT.get(Setting.CHECKPOINT_MILLIS));

    assertThat(cluster.files("m3", "")).isSubsetOf(files);
  }

  private void makeOld(String matcher) throws IOException {
    SimDisk disk = cluster.node(matcher).disk();
    disk.delete("feed-mark");
    disk.delete("provenance");
    for (String file : cluster.files(matcher, "checkpoint")) {
      makeVersion1(disk, file);
    }
  }

  /** Its head is that of the present version, less the last fields, which are then not read. */
  private static void makeVersion1(SimDisk disk, String checkpoint) throws IOException {
    byte[] data = disk.readAll(checkpoint);
    WireReader head = new WireReader(data);
    int length = head.i32();
    head.i32();
    int start = head.offset();
    head.string();
    data[head.offset()] = 1;
    Bytes.setInt(data, Integer.BYTES, Bytes.checksum(data, start, length));
    disk.writeAtomically(checkpoint, data, data.length);
  }

  /** It is only labelled so, and could not be loaded. */
  private static void makeStateVersion1(SimDisk disk, String checkpoint) throws IOException {
    byte[] data = disk.readAll(checkpoint);
    WireReader in = new WireReader(data);
    in.skip(in.i32() + 3 * Integer.BYTES);
    in.string();
    data[in.offset()] = 1;
    disk.writeAtomically(checkpoint, data, data.length);
  }

  @Test
  void aCheckpointThatWasFetchedWhileTheFeedRestedIsChecked() {
    cluster.node("m3").kill();
    cluster.change(new Step.AddCopy(1, "m3", "test"));
    forgetAfter(
        () -> {
          rest();
          cluster.world.runFor(1000);
          cluster.start("m3");
          cluster.awaitCopies();
        },
        OTHERS);
    usePositionsAgain();
    OTHERS.forEach(cluster::start);
    cluster.world.runFor(10_000);

    assertThat(cluster.status("m3").troubles())
        .extracting(Trouble::harm)
        .containsExactly(Trouble.Harm.LOST);
  }

  @Test
  void noCopyIsTakenFromAMatcherThatIsStillInTheForgottenHistory() {
    cluster.node("m3").kill();
    cluster.change(new Step.AddCopy(1, "m3", "test"));
    sleepThroughIt();
    cluster.start("m3");
    cluster.node("m1").setPaused(false);
    cluster.world.runFor(10_000);

    assertThat(cluster.figure("m3", "copies_fetched_total")).isZero();
  }

  @Test
  void aMatcherThatSleptThroughItStopsAndThenTakesTheFeedThatTheLogHas() {
    sleepThroughIt();
    List.of("r1", "r2").forEach(cluster::start);
    cluster.world.network().heal();
    cluster.node("m1").setPaused(false);

    assertThatThrownBy(() -> cluster.world.runFor(10_000))
        .hasStackTraceContaining("has lost acknowledged writes");
    cluster.node("m1").kill();
    cluster.start("m1");
    cluster.awaitCopies();
  }

  /** Only m1 has not stopped. It is paused, and cut off from the log. */
  private void sleepThroughIt() {
    forgetAfter(
        () -> {
          rest();
          cluster.world.runFor(1000);
          cluster.cutFromLog("m1");
          cluster.node("m1").setPaused(true);
        },
        List.of("r1", "r2", "m2", "m3"));
    usePositionsAgain();
  }

  private void usePositionsAgain() {
    cluster.setLoaded(true);
    cluster.await("new writes", () -> cluster.history.position() > forgottenThrough + 100);
    rest();
  }

  private void forget() {
    forget(() -> {});
  }

  /**
   * The only checkpoint that is past what the log keeps is m3's, of group 1, but for any that
   * {@code more} makes.
   */
  private void forget(Runnable more) {
    cluster.node("m3").kill();
    cluster.change(new Step.AddCopy(1, "m3", "test"));
    forgetAfter(
        () -> {
          cluster.start("m3");
          cluster.awaitCopies();
          more.run();
          cluster.world.runFor(500);
        },
        OTHERS);
  }

  /** The log forgets a second of writes, and all that come during {@code lost}. */
  private void forgetAfter(Runnable lost, List<String> stopped) {
    rest();
    Plan survivor = cluster.plan();
    long kept = cluster.entries();
    cluster.setLoaded(true);
    cluster.world.runFor(1000);
    lost.run();
    rest();
    forgottenThrough = cluster.history.position();
    stopped.forEach(name -> cluster.node(name).kill());
    cluster.loseAfter(kept, survivor);
  }

  private void rest() {
    cluster.setLoaded(false);
    cluster.await("the writes", cluster.history::isQuiet);
  }
}
