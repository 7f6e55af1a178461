package org.nearwatch.matcher.room;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapSharesTest {
  private static final long MIB = 1 << 20;

  @Test
  void oneGroupStopsGrowingWhileItCanStillBeCheckpointedAndSplit() {
    HeapShares shares = HeapShares.of(512 * MIB);
    assertThat(shares.groupLeftBytes(80 * MIB, 80 * MIB)).isPositive();
    assertThat(shares.groupLeftBytes(100 * MIB, 100 * MIB)).isNegative();
  }

  @Test
  void smallGroupsMayFillTheRoom() {
    HeapShares shares = HeapShares.of(512 * MIB);
    assertThat(shares.groupLeftBytes(shares.roomBytes(), 20 * MIB)).isPositive();
  }

  @Test
  void noHeapLetsAGroupOutgrowASnapshot() {
    assertThat(HeapShares.of(65_536 * MIB).groupLeftBytes(1500 * MIB, 1500 * MIB)).isNegative();
  }
}
