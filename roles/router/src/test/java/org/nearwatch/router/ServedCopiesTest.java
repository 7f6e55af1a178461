package org.nearwatch.router;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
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
    cluster.play(RouteProtocol.LIVE_TICKS + 10);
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
}
