package org.nearwatch.store;

import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;

class ShardCountTest {
  @Test
  void anotherCountIsAProblemUntilItIsTakenOut() {
    Rig rig = new Rig(1, 2, _ -> {}, "a", "b");
    rig.awaitWhole();

    rig.restartPlannerWith(Settings.DEFAULTS.with(Setting.STORE_SHARDS, 8));
    rig.awaitProblem("store_shards is set to 8, but the store was made with 2");

    rig.restartPlannerWith(Settings.DEFAULTS);
    rig.await("no problem", () -> rig.problems().isEmpty());
  }
}
