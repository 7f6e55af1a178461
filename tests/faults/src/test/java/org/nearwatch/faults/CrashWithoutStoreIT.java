package org.nearwatch.faults;

import org.junit.jupiter.api.Test;
import org.nearwatch.faults.Crashes.Fault;

/** All the faults of {@link Crashes}, where only matchers keep posts. */
class CrashWithoutStoreIT {
  @Test
  void promisesHoldThroughEachFaultOfEachRoleAndOfAllAtOnce() throws Exception {
    Crashes.assertPromisesHold("crash-without-store", Cluster.NO_STORE, Fault.values());
  }
}
