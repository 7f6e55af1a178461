package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;

/** With a store, a copy does not depend on routers that have no time for its replay. */
class SlowReplayTest {
  @Test
  void aCopyThatReplaysForLongIsFetched() {
    Bazaar bazaar = new Bazaar();
    Cluster cluster = bazaar.cluster;
    Subscription nearest = bazaar.subscribe(/* existing= */ false);
    bazaar.awaitCheckpoints(nearest);
    int group = bazaar.feed.plan().locate(nearest.key).id();
    NodeSpec absent = bazaar.holders(nearest).getFirst();
    cluster.all(Role.PLANNER).forEach(planner -> cluster.machine(planner).kill());
    cluster.machine(absent).kill();
    long lamp = 0;
    for (int steps = 1200; steps > 0; steps--) {
      lamp = bazaar.write(Bazaar.lamp(steps));
    }
    // It gets one window of ticks in that time.
    for (NodeSpec router : cluster.all(Role.ROUTER)) {
      bazaar.world.network().delayOneWay(router.address(), absent.address(), 3000);
    }

    cluster.start(absent);

    bazaar.world.await(
        "a live copy",
        45_000,
        () -> Arrays.stream(cluster.status(absent).liveGroups()).anyMatch(each -> each == group));
    bazaar.heal();
    cluster.machine(bazaar.holders(nearest).getLast()).kill();
    assertThat(bazaar.result(nearest)).containsExactly(lamp);
  }
}
