package org.nearwatch.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nearwatch.gateway.share.Payer;

class CallerHoldingsTest {
  private final Budget room = new Budget(100);
  private final CallerHoldings holdings = new CallerHoldings(room);

  @Test
  void eachGreedyCallerLeavesRoomForTheNext() {
    assertThat(holdings.allows(Payer.ofToken("a"), 0, 100)).as("for one request").isTrue();
    assertThat(takeAll("a")).isEqualTo(75);
    assertThat(takeAll("b")).isEqualTo(18);
    assertThat(takeAll("a")).isZero();
    room.give(75);
    holdings.add(Payer.ofToken("a"), -75);
    assertThat(takeAll("a")).isEqualTo(61);
  }

  private int takeAll(String token) {
    int taken = 0;
    for (; holdings.allows(Payer.ofToken(token), 0, 1) && room.tryTake(1); taken++) {
      holdings.add(Payer.ofToken(token), 1);
    }
    return taken;
  }
}
