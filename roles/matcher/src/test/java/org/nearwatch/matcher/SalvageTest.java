package org.nearwatch.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.testkit.KnownBug;
import org.nearwatch.testkit.SimDisk;

/** What some disk still has should be served, when the feed can no longer rebuild a group. */
class SalvageTest {
  private final BackEnd cluster = BackEnd.pastItsStart(1);

  @Test
  @KnownBug("a merged group is lost as a whole if only one of its parents survives")
  void theSurvivingParentOfAMergeIsServed() throws IOException {
    SubscriptionKey west = standingIn(1);
    cluster.stopWithout("m1", 2);
    cluster.stopWithout("m2", 2);
    cluster.merge(1, 2);
    cluster.start("m1");
    cluster.start("m2");
    cluster.world.runFor(20_000);

    assertThat(cluster.read(west)).isInstanceOf(ReadOutcome.Found.class);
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
  void aDeadMatcherBesideASoundOneHoldsTheFeedOnlyWhileThereIsRoom() {
    cluster.node("m2").kill();
    long position = cluster.history.position();
    cluster.world.runFor(20_000);
    assertThat(cluster.isTrimmed(position)).as("the feed is trimmed").isFalse();

    cluster.tightenLogDisks();
    cluster.awaitTrimmed(position);
    cluster.restartOn("m1", cluster.node("m1").disk());
    cluster.start("m2");
    cluster.assertExact();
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
  @KnownBug("a matcher does not start while the head of one of its checkpoints cannot be read")
  void aMatcherStartsThoughOneCheckpointCannotBeRead() {
    SimDisk disk = cluster.node("m1").disk();
    cluster.node("m1").kill();
    disk.failReads(cluster.files("m1", "checkpoint").getFirst());
    cluster.start("m1");

    cluster.await("m1's copies", () -> cluster.liveGroups("m1").size() == 2);
  }

  private SubscriptionKey standingIn(int group) {
    SubscriptionKey key =
        cluster.history.standing().stream()
            .filter(each -> cluster.plan().locate(each).id() == group)
            .findFirst()
            .orElseThrow();
    assertThat(cluster.read(key)).isInstanceOf(ReadOutcome.Found.class);
    return key;
  }
}
