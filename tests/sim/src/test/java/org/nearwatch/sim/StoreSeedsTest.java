package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;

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
            "refill_failures_total",
            "removed: EXPIRED",
            "came expired",
            "removed: REPLACED",
            "removed: WITHDRAWN",
            "struck from a fill",
            "widens_total"));
  }

  /** Storms seldom leave a shard without a copy for as long as an edit waits. */
  @Test
  void everyPromiseHoldsWhenEditsFindNoStore() {
    Simulation simulation = new Simulation(1, Offering.STORE);
    List<NodeSpec> stores = simulation.cluster.all(Role.STORE);
    simulation.calm();

    stores.forEach(node -> simulation.cluster.machine(node).kill());
    List<String> refusals = List.of("put: NO_STORE", "withdraw: NO_STORE");
    simulation.world.await(
        "refused edits",
        Recovery.HEAL_MILLIS,
        () -> simulation.trace.counts().keySet().containsAll(refusals));
    stores.forEach(simulation.cluster::start);
    simulation.calm();
    simulation.recovery.awaitTidiness();

    assertThat(simulation.trace.counts().keySet()).containsAll(refusals);
  }

  @Test
  void everyPromiseHoldsForFiltersWithoutAStore() {
    Seeds.require(Offering.FILTERS, 4, List.of("plan: SplitGroup", "stream: result"));
  }
}
