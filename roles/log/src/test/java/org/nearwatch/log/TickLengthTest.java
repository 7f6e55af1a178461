package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TickLengthTest {
  private static final int POST_BYTES = 150;

  private long now;
  private final TickLength length = new TickLength(20, now);

  @Test
  void ticksGrowWithTheFeedAndShrinkAgain() {
    assertThat(run(1000, 2000, 2)).isEqualTo(5);
    assertThat(run(1000, 10_000, 2)).isBetween(9L, 11L);
    assertThat(run(60, 300_000, 2)).as("just after a surge has begun").isEqualTo(20);
    assertThat(run(1000, 2000, 2)).isEqualTo(5);
  }

  @Test
  void slowCommitsLengthenThemButOneStallHardlyDoes() {
    assertThat(run(2000, 2000, 14)).isEqualTo(14);
    assertThat(run(2000, 2000, 80)).isEqualTo(20);
    assertThat(run(2000, 2000, 2)).isEqualTo(5);
    length.committed(3000);
    assertThat(length.millis(0.2)).isEqualTo(5);
  }

  @Test
  void theyGrowWithTheStrain() {
    assertThat(length.millis(0.6)).isEqualTo(12);
    assertThat(length.millis(1)).isEqualTo(20);
  }

  @Test
  void theSettingBoundsThemAtBothEnds() {
    assertThat(new TickLength(100, now).millis(0)).isEqualTo(25);
    assertThat(new TickLength(10, now).millis(0)).isEqualTo(5);
    assertThat(new TickLength(2, now).millis(0)).isEqualTo(2);
  }

  @Test
  void aClumpAfterAPauseDoesNotWaitButTheMeanLengthHolds() {
    assertThat(waits(0.2)).containsExactly(0L, 0L, 0L, 5L, 5L);
    now += 1000;
    assertThat(waits(0.2)).containsExactly(0L, 0L, 0L, 5L, 5L);
    now += 1000;
    assertThat(waits(1)).containsExactly(0L, 20L, 20L, 20L, 20L);
  }

  private long[] waits(double strain) {
    long[] waits = new long[5];
    for (int tick = 0; tick < waits.length; tick++) {
      waits[tick] = Math.max(0, length.nextMillis() - now);
      now += waits[tick];
      length.ticked(strain, now);
    }
    return waits;
  }

  private long run(long millis, int postsASecond, long commitMillis) {
    for (long end = now + millis; now < end; ) {
      long tick = length.millis(0.2);
      now += tick;
      length.proposed((int) (tick * postsASecond * POST_BYTES / 1000), now);
      length.committed(commitMillis);
    }
    return length.millis(0.2);
  }
}
