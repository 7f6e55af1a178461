package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.feed.Write;
import org.nearwatch.testkit.SimDisk;

/** A group that was once too large for any matcher's heap comes back from the store. */
class OutgrownReplayTest {
  private static final long REBUILD_MILLIS = 120_000;

  private final Bazaar bazaar = new Bazaar();
  private final Cluster cluster = bazaar.cluster;
  private final Subscription nearest = bazaar.subscribe(/* existing= */ false);
  private final long lamp = bazaar.write(Bazaar.lamp(1));

  @Test
  void ifTheOnlyCopyIsFromBeforeThat() {
    bazaar.awaitCheckpoints(nearest);
    NodeSpec absent = bazaar.holders(nearest).getFirst();
    cluster.machine(absent).kill();
    growAndShrink();

    restartSmall(List.of(absent));

    assertRebuilt();
  }

  @Test
  void ifNoCopyIsLeftAndTheLogHasAllOfItsFeed() {
    growAndShrink();

    restartSmall(List.of());

    assertRebuilt();
  }

  @Test
  void butNotWhileAnotherMatcherHasIt() {
    bazaar.awaitCheckpoints(nearest);
    NodeSpec absent = bazaar.holders(nearest).getFirst();
    cluster.machine(absent).kill();
    growAndShrink();

    cluster.setHeapRoom(Hoard.HEAP_ROOM_BYTES);
    cluster.start(absent);
    bazaar.world.runFor(REBUILD_MILLIS / 2);

    assertThat(cluster.total("copies_unloaded_total")).isPositive();
    assertThat(bazaar.feed.plan().locate(nearest.key).rebuilt()).isFalse();
    assertThat(bazaar.result(nearest)).containsExactly(lamp);
  }

  /** No planner sees it, so the group is not split. */
  private void growAndShrink() {
    cluster.all(Role.PLANNER).forEach(node -> cluster.machine(node).kill());
    List<Write> ends =
        cluster.log.append(Bazaar.each(1, 600, OutgrownReplayTest::large)).stream()
            .map(each -> new Write(Records.unsubscribe(each.key()), null))
            .toList();
    bazaar.world.runFor(500);
    cluster.log.append(ends);
    bazaar.world.runFor(500);
  }

  /** Its phrase fills the heap. Its body keeps a replay from taking them all in one step. */
  private static Write large(int number) {
    byte[] phrase = ("unheard of" + number + "f".repeat(4000)).getBytes(UTF_8);
    var facts = SubscribeFacts.plain(1, /* existing= */ false, 1);
    return new Write(Records.subscribe(0, 0, 1, phrase, facts, new byte[8000]), null);
  }

  private void restartSmall(List<NodeSpec> withDisks) {
    cluster.setHeapRoom(Hoard.HEAP_ROOM_BYTES);
    for (NodeSpec matcher : cluster.all(Role.MATCHER)) {
      cluster.machine(matcher).kill();
      if (!withDisks.contains(matcher)) {
        cluster.machine(matcher).replaceDisk(new SimDisk());
      }
    }
    cluster.all().forEach(cluster::start);
  }

  private void assertRebuilt() {
    bazaar.world.await(
        "a rebuild", REBUILD_MILLIS, () -> bazaar.feed.plan().locate(nearest.key).rebuilt());
    bazaar.heal();
    assertThat(bazaar.result(nearest)).containsExactly(lamp);
  }
}
