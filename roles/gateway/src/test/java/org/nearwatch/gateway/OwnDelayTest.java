package org.nearwatch.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class OwnDelayTest {
  private long now;
  private final OwnDelay delay = new OwnDelay(now);

  /** Returns for how many of these milliseconds it stood aside. */
  private long run(long millis, long own, double... others) {
    long aside = 0;
    for (long end = now + millis; now < end; now += 100) {
      delay.sample(own, now);
      delay.review(DoubleStream.of(others), now);
      aside += delay.whyAside(now) == null ? 0 : 100;
    }
    return aside;
  }

  @Test
  void aStarvedGatewayStandsAsideWithinThreeSecondsAndReturnsAfterward() {
    assertThat(run(5000, 1, 1, 2)).isZero();
    run(3000, 400, 1, 2);
    assertThat(run(20_000, 400, 1, 2)).isEqualTo(20_000);
    assertThat(run(20_000, 1, 1, 2)).isBetween(5000L, 8000L);
    assertThat(delay.whyAside(now)).isNull();
  }

  @Test
  void onePauseIsNoReason() {
    run(5000, 1, 1);
    now += 10_000;
    assertThat(run(100, 10_000, 1) + run(10_000, 1, 1)).isZero();
  }

  @Test
  void allStayInWhenAllBecomeSlowThoughTheirNewsIsLate() {
    run(5000, 1, 1, 1);
    assertThat(run(2500, 900, 1, 1) + run(20_000, 900, 200, 200)).isZero();
  }

  @Test
  void itStaysInUnlessMostOthersAreQuick() {
    assertThat(run(20_000, 900) + run(20_000, 900, 1, 900)).isZero();
  }

  @Test
  void itReturnsAtOnceIfTheOthersCannotBearItsLoad() {
    assertThat(run(5000, 900, 1)).isPositive();
    assertThat(run(5000, 900, 150)).isZero();
  }
}
