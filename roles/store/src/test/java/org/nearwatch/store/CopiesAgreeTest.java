package org.nearwatch.store;

import java.io.IOException;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Forced recoveries from any survivor, and damage in every copy, in any order. */
class CopiesAgreeTest {
  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("store.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyCopyEndsWithEveryAcknowledgedWrite(int seed) throws IOException {
    Rig rig = new Rig(seed, "a", "b", "c");
    SplittableRandom dice = new SplittableRandom(seed);
    rig.awaitWhole();
    rig.churn(300);
    rig.trimPast(rig.end);
    for (int round = 0; round < 3; round++) {
      rig.world.runFor(5000);
      Rig.LogImage behind = rig.imageOfLog();
      rig.machine("s" + dice.nextInt(3)).kill();
      int survivor = dice.nextInt(4);
      if (survivor == 0) {
        rig.world.node(rig.log.awaitReady().address()).kill();
      }

      rig.churn(dice.nextInt(3, 200));
      rig.world.runFor(5000);

      int shard = dice.nextInt(Rig.SHARDS);
      for (String store : rig.stores.keySet()) {
        if (dice.nextInt(6) > 0) {
          rig.flip(1, store, shard, dice.nextDouble());
        }
        if (!rig.machine(store).isRunning() || dice.nextBoolean()) {
          rig.restartOn(store, rig.machine(store).disk());
        }
      }
      switch (survivor) {
        case 0 -> rig.forceRecoveryFromDeposed(behind, dice.nextInt(1, 300));
        case 1 -> rig.forceRecoveryFrom(behind);
        case 2 -> rig.forceRecoveryFrom(rig.imageOfLog());
        default -> {}
      }
      rig.world.runFor(dice.nextInt(5000));
      var _ = rig.answers();
      // A start reads all files, so no damage lies unseen until the next round's.
      rig.stores.keySet().forEach(store -> rig.restartOn(store, rig.machine(store).disk()));
      rig.churn(3);
      rig.world.runFor(10_000);
      LeapTest.checkEachAndGoOn(rig);
      rig.checkFiles();
    }
  }
}
