package org.nearwatch.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nearwatch.engine.Engine;

class ClientRouteTest {
  @Test
  void aSummaryFromPastALeapDoesNotMakeUpForOneFromTheLostHistory() {
    ClientRoute route = new ClientRoute(1, 10, 0, new Engine());
    route.fedFrom(15);
    route.fedFrom(2000);
    route.position = 20;
    route.fedFrom(0);
    assertThat(route.mayLeapTo(1000)).isTrue();

    route.fedFrom(30);
    route.fedFrom(2000);
    assertThat(route.mayLeapTo(1000)).isFalse();
  }
}
