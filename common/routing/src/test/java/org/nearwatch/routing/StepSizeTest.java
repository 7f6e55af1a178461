package org.nearwatch.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StepSizeTest {
  private final StepSize size = new StepSize();

  private void takeSteps(int picks, long millis) {
    for (int step = 0; step < 20; step++) {
      size.took(picks, millis * 1_000_000);
    }
  }

  @Test
  void withAStoreAStepHasWhatTakes40MillisecondsAtTheLatestPrice() {
    size.keepBrief(true);
    assertThat(size.picks()).isEqualTo(StepSize.MOST_PICKS);

    takeSteps(1000, 100);
    assertThat(size.picks()).isEqualTo(400);

    takeSteps(1000, 1);
    assertThat(size.picks()).isBetween(39_900, 40_000);
  }

  @Test
  void withoutOneStepsStayLong() {
    takeSteps(1000, 100);

    assertThat(size.picks()).isEqualTo(StepSize.MOST_PICKS);
  }
}
