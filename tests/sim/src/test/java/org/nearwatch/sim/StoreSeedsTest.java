package org.nearwatch.sim;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Like {@link SeedsTest}, for the clusters whose users do more. It takes the same properties. */
class StoreSeedsTest {
  @Test
  void everyPromiseHoldsWhilePostsComeAndGo() {
    Seeds.require(
        Offering.STORE,
        14,
        List.of(
            "bodies_borrowed_total",
            "edits that did not",
            "fills_short_total",
            "get: found",
            "get: none",
            "plan: MergeGroups",
            "plan: Rebuild",
            "plan: SplitGroup",
            "put: DUPLICATE",
            "put: NO_STORE",
            "refill_failures_total",
            "removed: EXPIRED",
            "removed: REPLACED",
            "removed: WITHDRAWN",
            "struck from a fill",
            "widens_total"));
  }

  @Test
  void everyPromiseHoldsForFiltersWithoutAStore() {
    Seeds.require(Offering.FILTERS, 4, List.of("plan: SplitGroup", "stream: result"));
  }
}
