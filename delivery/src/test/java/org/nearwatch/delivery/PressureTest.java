package org.nearwatch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PressureTest {
  private final Pressure pressure = new Pressure(100_000);

  @Test
  void oneLumpOfResultsCostsOneDegreeForASecondOrTwo() {
    reviews(20, 50_000, 0);
    assertThat(reviews(2, 150_000, 150)).isOne();
    assertThat(reviews(20, 50_000, 0)).isZero();
  }

  @Test
  void aSwampedGatewayHasTheLongestRoundsWithinHalfASecond() {
    assertThat(reviews(5, 500_000, 0)).isEqualTo(Pressure.MOST);
  }

  @Test
  void aRateJustUnderTheLimitKeepsItsDegree() {
    int degree = reviews(8, 130_000, 0);
    assertThat(degree).isPositive();
    assertThat(reviews(100, 85_000, 0)).isEqualTo(degree);
  }

  @Test
  void theLumpsOfLongRoundsDoNotKeepThemGoing() {
    int degree = reviews(10, 500_000, 0);
    for (int round = 0; round < 10; round++) {
      reviews(1, 400_000, 100);
      reviews(1, 0, 200);
      degree = reviews(5, 0, 0);
    }
    assertThat(degree).isLessThanOrEqualTo(1);
  }

  private int reviews(int count, long rate, long backlogMillis) {
    return IntStream.range(0, count)
        .map(_ -> pressure.review(rate, backlogMillis))
        .toArray()[count - 1];
  }
}
