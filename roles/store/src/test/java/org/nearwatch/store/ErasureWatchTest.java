package org.nearwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Signal;

class ErasureWatchTest {
  private static final int ERASE_SECONDS = 300;

  @Test
  void aNodeThatHoldsOnlySomeShardsIsNotLate() {
    var settings =
        Rig.SETTINGS
            .with(Setting.ERASE_SECONDS, ERASE_SECONDS)
            .with(Setting.CHECKPOINT_MILLIS, 14_000);
    Rig rig = new Rig(1, settings, _ -> {}, "a", "b", "c", "d");
    rig.sizes = new StoreSizes(1 << 20, 8 << 20, 600_000);
    rig.stores.keySet().forEach(store -> rig.restartOn(store, rig.machine(store).disk()));
    rig.awaitWhole();
    rig.churn(3000);

    for (int second = 0; second < ERASE_SECONDS; second++) {
      rig.remove(List.of(rig.truth.anyLive()));
      rig.world.runFor(1000);
      assertThat(rig.stores.keySet())
          .noneMatch(store -> rig.status(store).get(Signal.ERASURE_LATE) > 0);
    }
  }
}
