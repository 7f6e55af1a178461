package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A quick share of the seeds, or with {@code -Dsim.first} and {@code -Dsim.seeds} any range. */
class SeedsTest {
  private static final long QUICK_SHARE = 100;

  @Test
  void everyPromiseHoldsOnEverySeed() {
    long count = Long.getLong("sim.seeds", QUICK_SHARE);
    int threads = Integer.getInteger("sim.threads", 2);
    Seeds seeds = new Seeds(Long.getLong("sim.first", 1), count, threads);

    seeds.counts().forEach((kind, times) -> System.out.printf("%,12d  %s%n", times, kind));
    assertThat(seeds.failures()).isEmpty();
    assertThat(seeds.counts()).containsEntry("seeds passed", count);
  }
}
