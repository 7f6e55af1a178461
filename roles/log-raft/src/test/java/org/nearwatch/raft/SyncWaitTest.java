package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SyncWaitTest {
  @Test
  void aSoundDiskShowsNoWaitAndOneThatIsNeverStuckButAlwaysSlowShowsMuch() {
    assertThat(afterTenSeconds(10)).isZero();
    assertThat(afterTenSeconds(200)).isBetween(50.0, 100.0);
  }

  /** There is an entry each millisecond. */
  private static double afterTenSeconds(long syncMillis) {
    SyncWait wait = new SyncWait(100);
    for (long millis = 1000; millis < 11_000; millis += 50) {
      long synced = millis - syncMillis;
      wait.look(millis, index -> index <= synced, millis);
    }
    return wait.millis();
  }
}
