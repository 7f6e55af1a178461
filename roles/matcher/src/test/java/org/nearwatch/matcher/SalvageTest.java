package org.nearwatch.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Remnant;
import org.nearwatch.core.plan.Rescue;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.testkit.SimDisk;

/** What some disk still has should be served, when the feed can no longer rebuild a group. */
class SalvageTest {
  private final BackEnd cluster = BackEnd.pastItsStart(1);

  @Test
  void givingUpSparesTheSubscriptionsThatTheFeedStillHas() {
    cluster.wipe("m1", "m2");
    int old = cluster.history.standing().size();
    for (int i = 0; i < 10; i++) {
      cluster.history.subscribe(true);
    }
    cluster.world.runFor(5000);
    Rescue rescue = new Rescue(cluster.oldestPosition(), List.of());

    cluster.giveUp(1, rescue, _ -> false);
    cluster.giveUp(2, rescue, _ -> false);
    cluster.assertExact();
    assertThat(cluster.history.lost()).hasSize(old);
  }

  @Test
  void theSurvivingParentOfAMergeIsServedOnceTheRestIsGivenUp() throws IOException {
    SubscriptionKey west = standingIn(1);
    SubscriptionKey ended = standingIn(1, 1);
    Rescue rescue = strand();
    cluster.stopWatching();
    cluster.history.end(ended);
    cluster.world.runFor(1000);
    cluster.watchFrom(0);
    cluster.world.runFor(1000);

    cluster.giveUp(3, rescue, SalvageTest::isWest);
    assertThat(cluster.read(west)).isInstanceOf(ReadOutcome.Found.class);
    assertThat(cluster.read(ended)).isInstanceOf(ReadOutcome.Gone.class);
    cluster.assertExact();

    cluster.stopWatching();
    List<Integer> children = cluster.split(4, 2);
    cluster.awaitCopies();
    cluster.history.end(west);
    cluster.merge(children.getFirst(), children.getLast());
    cluster.assertExact();
    cluster.wipe("m1");
    cluster.assertExact();
    assertThat(cluster.read("m1", List.of(west, ended)).values())
        .allMatch(ReadOutcome.Gone.class::isInstance);
  }

  @Test
  void aRemnantOutlivesPowerCutsAndASecondGiveUp() throws IOException {
    Rescue rescue = strand();
    cluster.wipe("m2");
    cluster.node("m2").kill();
    cluster.node("m1").disk().failReads("checkpoint");
    int fresh = cluster.giveUp(3, rescue, SalvageTest::isWest);
    cluster.world.runFor(10_000);
    assertThat(cluster.status("m1").troubles()).asString().contains("fails to read checkpoint-");

    cluster.node("m1").disk().failReads(null);
    for (int millis = 0; millis < 1000; millis += 100) {
      cluster.node("m1").cutPower();
      cluster.start("m1");
      cluster.world.runFor(millis);
    }
    Remnant remnant = cluster.status("m1").remnants().getFirst();
    cluster.giveUp(fresh, new Rescue(rescue.after(), List.of(remnant)), SalvageTest::isWest);
    cluster.start("m2");
    cluster.assertExact();
  }

  @Test
  void aRemnantThatProvesDamagedIsOfferedNoMore() throws IOException {
    Rescue rescue = strand();
    for (String name : List.of("m1", "m2")) {
      SimDisk disk = cluster.node(name).disk();
      for (String file : cluster.files(name, "checkpoint")) {
        disk.flipBit(file, disk.readAll(file).length - 1, 0);
      }
    }
    int fresh = cluster.giveUp(3, rescue, SalvageTest::isWest);
    cluster.world.runFor(5000);

    for (String name : List.of("m1", "m2")) {
      assertThat(cluster.status(name).remnants()).isEmpty();
      assertThat(cluster.status(name).comingGroups()).isEmpty();
    }
    cluster.giveUp(fresh, new Rescue(rescue.after(), List.of()), _ -> false);
    cluster.assertExact();
  }

  /** Merges groups 1 and 2 into 3, when no disk has 2. */
  private Rescue strand() throws IOException {
    cluster.stopWithout("m1", 2);
    cluster.stopWithout("m2", 2);
    cluster.merge(1, 2);
    cluster.start("m1");
    cluster.start("m2");
    cluster.world.runFor(20_000);
    return new Rescue(cluster.oldestPosition(), cluster.status("m1").remnants());
  }

  private static boolean isWest(SubscriptionKey key) {
    return key.lonE7() < 0;
  }

  @Test
  void aDiskThatTurnsUpLateBringsItsGroupBack() {
    SubscriptionKey west = standingIn(1);
    SimDisk late = cluster.node("m1").disk();
    cluster.wipe("m1", "m2");
    cluster.world.runFor(90_000);
    cluster.restartOn("m1", late);
    cluster.world.runFor(20_000);

    assertThat(cluster.read(west)).isInstanceOf(ReadOutcome.Found.class);
  }

  @Test
  void aDeadMatcherHoldsTheFeedUntilItsCopiesAreDropped() {
    cluster.node("m2").kill();
    assertHeldUntilReleased();
    cluster.restartOn("m1", cluster.node("m1").disk());
    cluster.start("m2");
    cluster.change(new Step.AddCopy(1, "m2", "test"), new Step.AddCopy(2, "m2", "test"));
    cluster.assertExact();
  }

  @Test
  void soDoesOneThatIsUpAndStandsStill() {
    for (String router : List.of("r1", "r2")) {
      cluster.world.network().cut(BackEnd.address("m2"), BackEnd.address(router));
    }
    assertHeldUntilReleased();
  }

  @Test
  void soDoesOneWhoseDiskTakesNoWrites() {
    cluster.node("m2").disk().setCapacityBytes(0);
    assertHeldUntilReleased();
  }

  private void assertHeldUntilReleased() {
    cluster.world.runFor(1000);
    long position = cluster.history.position();
    cluster.tightenLogDisks();
    cluster.world.runFor(40_000);
    assertThat(cluster.isTrimmed(position)).as("the feed is trimmed").isFalse();

    cluster.change(new Step.DropCopy(1, "m2", false), new Step.DropCopy(2, "m2", false));
    cluster.awaitTrimmed(position);
  }

  @Test
  void aSoundMatcherThatIsBehindHoldsTheFeedHoweverTightTheDisks() {
    cluster.node("m2").kill();
    long position = cluster.history.position();
    for (String router : List.of("r1", "r2")) {
      cluster.world.network().cut(BackEnd.address("m2"), BackEnd.address(router));
    }
    cluster.start("m2");
    cluster.tightenLogDisks();
    cluster.world.runFor(20_000);
    assertThat(cluster.isTrimmed(position)).as("the feed is trimmed").isFalse();

    cluster.wipe("m1");
    cluster.world.network().heal();
    cluster.assertExact();
    cluster.awaitTrimmed(position);
  }

  @ParameterizedTest
  @ValueSource(longs = {20_000, 40_000})
  void aMatcherThatWasDownBesideATightLogSavesTheGroupsOfALostOne(long millis) {
    cluster.node("m2").kill();
    cluster.tightenLogDisks();
    cluster.world.runFor(millis);

    cluster.wipe("m1");
    cluster.start("m2");
    cluster.assertExact();
  }

  @Test
  void soDoesOneOfWhichJustOneCopyIsStuck() {
    SimDisk disk = cluster.node("m1").disk();
    cluster.node("m1").kill();
    disk.failReads(cluster.files("m1", "checkpoint").getLast());
    cluster.world.network().cut(BackEnd.address("m1"), BackEnd.address("m2"));
    cluster.start("m1");
    cluster.tightenLogDisks();
    cluster.world.runFor(40_000);
    assertThat(cluster.liveGroups("m1")).hasSize(1);

    cluster.wipe("m2");
    disk.failReads(null);
    cluster.world.network().heal();
    cluster.assertExact();
    cluster.awaitTrimmed(cluster.history.position());
  }

  @Test
  void theLastHolderToDieHoldsTheFeedHoweverTightTheDisks() {
    cluster.node("m2").kill();
    cluster.node("m1").kill();
    cluster.tightenLogDisks();
    cluster.world.runFor(20_000);
    cluster.wipe("m2");
    cluster.world.runFor(20_000);

    cluster.start("m1");
    cluster.assertExact();
  }

  @Test
  void aMatcherStartsThoughOneCheckpointCannotBeRead() {
    SimDisk disk = cluster.node("m1").disk();
    cluster.node("m1").kill();
    disk.failReads(cluster.files("m1", "checkpoint").getFirst());
    cluster.start("m1");

    cluster.await("m1's copies", () -> cluster.liveGroups("m1").size() == 2);
    cluster.assertExact();
    assertThat(cluster.status("m1").troubles()).isEmpty();
  }

  @Test
  void aLastCheckpointWhoseHeadCannotBeReadKeepsItsBodiesAndItsGroupFromBeingLost() {
    SimDisk disk = cluster.node("m1").disk();
    cluster.node("m1").kill();
    String file = cluster.files("m1", "checkpoint").getLast();
    disk.failReads(file);
    cluster.wipe("m2");
    cluster.start("m1");
    cluster.world.runFor(30_000);
    assertThat(cluster.liveGroups("m1")).hasSize(1);
    assertThat(cluster.status("m1").comingGroups()).isNotEmpty();
    assertThat(cluster.status("m1").troubles()).asString().contains("fails to read " + file);

    disk.failReads(null);
    cluster.assertExact();
  }

  private SubscriptionKey standingIn(int group) {
    return standingIn(group, 0);
  }

  private SubscriptionKey standingIn(int group, int index) {
    SubscriptionKey key =
        cluster.history.standing().stream()
            .filter(each -> cluster.plan().locate(each).id() == group)
            .skip(index)
            .findFirst()
            .orElseThrow();
    assertThat(cluster.read(key)).isInstanceOf(ReadOutcome.Found.class);
    return key;
  }
}
