package org.nearwatch.router;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.router.RoutingCluster.Matcher;
import org.nearwatch.routing.RouteProtocol;

/** Readers and writers wait for a copy that is served, so it must not wait for any other. */
class ServedCopiesTest {
  @Test
  void oneThatIsFarBehindANewCopyDoesNotWaitForAReplay() {
    RoutingCluster cluster = new RoutingCluster(1, 3);
    Matcher slow = cluster.matcher(1);
    Matcher other = cluster.matcher(2);
    cluster.play(6 * RouteProtocol.LIVE_TICKS);
    cluster.awaitExact();
    slow.served.add(1);
    slow.held = true;
    cluster.play(RouteProtocol.LIVE_TICKS + 2 * RouteProtocol.WINDOW_TICKS);
    other.awaitExact();
    long stood = slow.copy(1).tick;

    slow.takeOver(other, 2);
    slow.open(3);
    cluster.world.runFor(1000);
    slow.held = false;

    cluster.world.await("the served copy", 60_000, () -> slow.copy(1).tick == cluster.newestTick());
    assertThat(slow.copy(3).tick).isLessThan(stood);
    slow.awaitExact();
  }

  /** The router can do twice the feed's rate, so it has no time to route a tick twice. */
  @Test
  void theCheckpointsThatAreLoadedFirstDoNotDelayTheOthers() {
    RoutingCluster cluster = new RoutingCluster(1, 2);
    Matcher before = cluster.matcher(1, 2);
    cluster.play(10);
    before.awaitExact();
    before.client.close(2);
    cluster.play(500);
    NodeSpec router = cluster.routers.getFirst();
    cluster.node(router).kill();
    cluster.startSlow(router, 5);
    Matcher matcher = cluster.matcher();
    matcher.loading = true;
    matcher.takeOver(before, 1);
    for (int tick = 0; tick < 100; tick++) {
      cluster.play(1);
      if (matcher.client.isCaughtUp(1)) {
        matcher.served.add(1);
      }
    }

    matcher.takeOver(before, 2);
    cluster.play(10);
    matcher.loading = false;
    cluster.play(1000);

    assertThat(matcher.client.isCaughtUp(2)).isTrue();
    matcher.awaitExact();
  }
}
