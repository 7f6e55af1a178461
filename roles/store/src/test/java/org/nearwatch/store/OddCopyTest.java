package org.nearwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.nearwatch.store.index.Image;
import org.nearwatch.testkit.SimDisk;

/** Copies that differ although they have followed one feed, as only a bug can make them. */
class OddCopyTest {
  @Test
  void theOddOneOfThreeStopsAnsweringWhileWritesGoOn() throws IOException {
    Rig rig = Rig.trimmed("a", "b", "c");
    emptyAShardOf(rig, "s0");
    rig.await(
        "the complaint",
        () -> {
          rig.churn(3);
          return rig.problems().toString().contains("s0: it keeps its copy of shard 0,");
        });

    rig.world.runFor(2000);
    assertThat(rig.figure("s0", "shards_live")).isEqualTo(Rig.SHARDS - 1);
    rig.checkAlone("s1");
    rig.checkAlone("s2");
  }

  @Test
  void ofTwoNeitherAnswersUntilOneIsGivenUp() throws IOException {
    Rig rig = Rig.trimmed("a", "b");
    emptyAShardOf(rig, "s0");
    rig.awaitProblem("other contents");
    rig.world.runFor(2000);
    assertThat(rig.answers()).isFalse();

    rig.giveUpCopies("s0", 0);
    rig.churn(3);
    LeapTest.checkEachAndGoOn(rig);
  }

  private static void emptyAShardOf(Rig rig, String store) throws IOException {
    rig.machine(store).kill();
    SimDisk disk = rig.machine(store).disk();
    ShardCheckpoint own = ShardCheckpoint.load(0, disk, "shard-0");
    new ShardCheckpoint(0, own.position(), own.checksum(), own.trail(), own.ancestry(), Image.EMPTY)
        .save(disk, "shard-0");
    rig.start(store);
  }
}
