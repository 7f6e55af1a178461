package org.nearwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ManyShardsTest {
  @Test
  void aNodeThatReturnsCatchesUpWithAFewReaders() {
    Rig rig = new Rig(1, 24, _ -> {}, "a");
    rig.awaitWhole();
    for (int round = 0; round < 6; round++) {
      // The copies stop with checkpoints at different positions.
      rig.machine("s0").disk().setSlowestMillis(300);
      for (int step = 0; step < 40; step++) {
        rig.churn(30);
        rig.world.runFor(40 + 10 * round);
      }
      rig.machine("s0").kill();
      rig.churn(300);
      rig.start("s0");
      rig.world.await(
          "its copies",
          Rig.LIMIT_MILLIS,
          () -> {
            assertThat(rig.figure("s0", "shard_feed_readers")).isLessThanOrEqualTo(4);
            return rig.figure("s0", "shards_live") == 24;
          });
      rig.machine("s0").disk().setSlowestMillis(1);
      rig.await("an answer", rig::answers);
      rig.checkAlone("s0");
    }
  }
}
