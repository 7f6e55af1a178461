package org.nearwatch.faults;

import org.junit.jupiter.api.Test;
import org.nearwatch.faults.Crashes.Fault;

/** Processes die and freeze. */
class CrashIT {
  @Test
  void promisesHoldThroughEachFaultOfEachRoleAndOfAllAtOnce() throws Exception {
    Crashes.assertPromisesHold("crash", "", Fault.KILL, Fault.PAUSE);
  }
}
