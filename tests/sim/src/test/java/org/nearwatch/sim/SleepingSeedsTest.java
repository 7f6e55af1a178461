package org.nearwatch.sim;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The seeds of {@link StoreSeedsTest}, with results that sleep as they do by default. */
class SleepingSeedsTest {
  @Test
  void everyPromiseHoldsWhilePostsComeAndGo() {
    Seeds.require(
        Offering.STORE,
        /* sleeps= */ true,
        14,
        List.of(
            "dormant_reads_total",
            "plan: MergeGroups",
            "plan: Rebuild",
            "plan: SplitGroup",
            "removed: EXPIRED",
            "removed: REPLACED",
            "removed: WITHDRAWN",
            "sleeps_total",
            "wakes_total"));
  }
}
