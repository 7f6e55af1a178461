package org.nearwatch.faults;

import org.junit.jupiter.api.Test;
import org.nearwatch.faults.Crashes.Fault;

/** Processes come back on an old disk, or on an empty one. */
class LostDiskIT {
  @Test
  void promisesHoldThroughEachFaultOfEachRoleAndOfAllAtOnce() throws Exception {
    Crashes.assertPromisesHold("lost-disk", "", Fault.OLD_DISK, Fault.EMPTY_DISK);
  }
}
