package org.nearwatch.faults;

import org.junit.jupiter.api.Test;

/** The machines that {@link TwoMachinesIT} does without come back, on empty disks. */
class TwoMachinesReturnIT {
  @Test
  void theClusterBecomesHealthyUnderLoadAndNothingIsLost() throws Exception {
    try (var cluster = Cluster.start("two-machines-return", TwoMachinesIT.LAYOUT);
        var load = new Load(cluster)) {
      for (NodeProcess node : TwoMachinesIT.loseTwoMachines(cluster, load)) {
        node.start();
      }
      cluster.awaitHealthy();

      load.assertPromisesKept();
    }
  }
}
