package org.nearwatch.faults;

import org.junit.jupiter.api.Test;

/** The same as {@link FullMatchersIT}, where each result of 20 also keeps 13 spares. */
class FullMatchersWithStoreIT {
  @Test
  void fullMatchersRefuseSubscribesSurviveALossAndARestartAndTakeMoreOnceThereIsRoom()
      throws Exception {
    int least = FullMatchersIT.LEAST_WITHOUT_SPARES * 20 / (20 + 13);
    new FullMatchersIT().fillLoseAndEmpty("full-with-store", "", least);
  }
}
