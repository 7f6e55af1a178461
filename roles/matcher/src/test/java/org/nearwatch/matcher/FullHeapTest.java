package org.nearwatch.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Room;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.plan.Step;
import org.nearwatch.testkit.KnownBug;

/** A matcher that returns to more than its heap can hold. */
class FullHeapTest {
  private static final String NEED = Room.HEAP.needFigure().label();

  /** With a split, what is unloaded has no checkpoint but its parent's. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatDoesNotFitWaitsOnTheDiskAndComesBackWithNoPeer(boolean split) {
    BackEnd cluster = new BackEnd(1, BackEnd.PATIENT);
    cluster.node("m1").kill();
    if (split) {
      cluster.split(1, 2);
    }
    for (int i = 0; i < 300; i++) {
      cluster.history.subscribe(false);
    }
    cluster.world.runFor(1000);
    cluster.setLoaded(false);
    long room = cluster.figure("m2", NEED) * 3 / 4;

    cluster.setHeapRoom(room);
    cluster.start("m1");
    for (int looks = 0; looks < 500; looks++) {
      cluster.world.runFor(10);
      assertThat(cluster.figure("m1", NEED)).isLessThanOrEqualTo(room * 11 / 10);
    }
    assertThat(cluster.liveGroups("m1")).isNotEmpty();
    assertThat(cluster.status("m1").troubles().toString()).contains("its heap is full");

    cluster.liveGroups("m1").forEach(id -> cluster.change(new Step.DropCopy(id, "m1", false)));
    cluster.assertExact();
    assertThat(cluster.figure("m1", "copies_fetched_total")).isZero();
    assertThat(cluster.status("m1").troubles()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyThatWasOnceTooLargeToReplayIsFetched(boolean split) {
    BackEnd cluster = missAHoard();
    if (split) {
      cluster.split(1, 2);
    }
    cluster.start("m1");
    cluster.assertExact();
    assertThat(cluster.figure("m1", "copies_unloaded_total")).isPositive();
    assertThat(cluster.status("m1").troubles()).isEmpty();
  }

  @Test
  @KnownBug(
      value = "without a store, a group's last copy needs the heap that the group once took",
      failsWith = "waited in vain for m1 to hold [1, 2]")
  void aCopyThatWasOnceTooLargeToReplayComesBackWithNoPeer() {
    BackEnd cluster = missAHoard();
    cluster.node("m2").kill();
    cluster.start("m1");
    cluster.assertExact();
  }

  /** m1 is down while its groups grow and shrink, and will have room only for what is left. */
  private static BackEnd missAHoard() {
    BackEnd cluster = new BackEnd(1, BackEnd.PATIENT);
    cluster.setLoaded(false);
    cluster.node("m1").kill();
    cluster.setHeapRoom(5 * cluster.figure("m2", NEED));
    for (int i = 0; i < 2000; i++) {
      cluster.history.hoard(2000);
    }
    cluster.world.runFor(1000);
    cluster.history.release(0);
    cluster.world.runFor(1000);
    return cluster;
  }

  @Test
  void aGroupThatIsTooLargeToCheckpointIsServedAndSplit() {
    BackEnd cluster = new BackEnd(1, Settings.DEFAULTS.with(Setting.CHECKPOINT_MILLIS, 500));
    for (int i = 0; i < 3000; i++) {
      cluster.history.hoard(8);
    }
    cluster.world.runFor(3000);
    cluster.node("m1").kill();
    cluster.setWholeHeap(cluster.figure("m2", NEED) * 5 / 4);
    cluster.start("m1");
    cluster.assertExact();
    long durable = cluster.status("m1").durablePosition();
    cluster.world.runFor(3000);

    assertThat(cluster.status("m1").durablePosition()).isEqualTo(durable);
    assertThat(cluster.status("m1").troubles().toString()).contains("too small to checkpoint");

    cluster.split(cluster.split(1, 4).getLast(), 4);
    cluster.split(cluster.split(2, 4).getLast(), 4);
    cluster.assertExact();
    cluster.world.runFor(3000);
    assertThat(cluster.status("m1").durablePosition()).isGreaterThan(durable);
    assertThat(cluster.status("m1").troubles()).isEmpty();
  }
}
