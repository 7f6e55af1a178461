package org.nearwatch.placement.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CostFitTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final CostFit fit = new CostFit();

  private static Work work(double probes, double insertions) {
    return new Work().set(CostCause.PROBE, probes).set(CostCause.INSERTION, insertions);
  }

  private CostModel feed(int seconds, double probeNanos, double insertionNanos) {
    for (int second = 0; second < seconds; second++) {
      for (int group = 0; group < 50; group++) {
        double probes = random.nextDouble(10_000);
        double insertions = random.nextDouble(50_000);
        double nanos = probes * probeNanos + insertions * insertionNanos;
        fit.addGroup(work(probes, insertions), nanos / 1e9 * random.nextDouble(0.8, 1.2));
      }
      fit.refit(1);
    }
    return fit.refit(0);
  }

  @Test
  void withNoMeasurementsThePricesAreTheUsualOnes() {
    assertThat(fit.refit(1).cost(work(1, 1)))
        .isCloseTo(CostModel.USUAL.cost(work(1, 1)), withinPercentage(0.1));
  }

  @Test
  void findsPricesUnderNoiseAndFollowsThemWhenTheyChange() {
    assertThat(feed(30, 2000, 100).seconds(CostCause.PROBE))
        .isCloseTo(2000e-9, withinPercentage(10));
    assertThat(feed(200, 500, 100).seconds(CostCause.PROBE))
        .isCloseTo(500e-9, withinPercentage(10));
  }

  @Test
  void aLongPauseHardlyMovesThePrices() {
    double before = feed(30, 1000, 100).seconds(CostCause.PROBE);

    fit.addGroup(work(100, 0), 20);

    assertThat(fit.refit(0).seconds(CostCause.PROBE)).isCloseTo(before, withinPercentage(1));
  }
}
