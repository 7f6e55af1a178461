package org.nearwatch.placement.meter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.nearwatch.placement.cost.CostCause;
import org.nearwatch.placement.cost.Work;

class ForecasterTest {
  @Test
  void workFadesWithAgeUnlessPostsLeaveAsFastAsTheyCome() {
    assertThat(insertionsAfter(0)).isLessThan(6000);
    assertThat(insertionsAfter(5000)).isCloseTo(10_000, within(1.0));
  }

  private static double insertionsAfter(double removals) {
    var forecaster = new Forecaster();
    for (int second = 0; second < 30; second++) {
      Work done = new Work().set(CostCause.INSERTION, 10_000).set(CostCause.REMOVAL, removals);
      forecaster.add(new Forecaster.Interval(1, done, 0, 0));
    }
    return forecaster.forecast(10_000).rates().get(CostCause.INSERTION);
  }
}
