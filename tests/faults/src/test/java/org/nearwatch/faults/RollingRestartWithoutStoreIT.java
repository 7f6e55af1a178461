package org.nearwatch.faults;

import org.junit.jupiter.api.Test;

/** The same as {@link RollingRestartIT}, where only matchers keep posts. */
class RollingRestartWithoutStoreIT {
  @Test
  void noWriteFailsAndOnlyAGatewaysOwnStreamsBreak() throws Exception {
    RollingRestartIT.restartInTurn("rolling-without-store", Cluster.NO_STORE);
  }
}
