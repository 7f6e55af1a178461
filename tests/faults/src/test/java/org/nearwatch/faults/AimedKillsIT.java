package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.nearwatch.faults.aim.Aim;
import org.nearwatch.faults.aim.MachineProcesses;
import org.nearwatch.faults.aim.Striker;

/** Each kill is shown to have come while the work was unfinished, and is repeated otherwise. */
class AimedKillsIT {
  @Test
  void promisesHoldWhenSourceTargetRouterOrPlannerDiesInAMoveASplitOrASurge() throws Exception {
    try (var cluster = Cluster.start("aimed", "--matchers 4 --gateways 1" + Cluster.FORGETFUL);
        var load = new Load(cluster)) {
      load.awaitService();
      var striker =
          new Striker(
              new MachineProcesses(cluster.dir, cluster.nodes),
              cluster.gateways,
              load.recorder,
              new Striker.Pace(Programs.PATIENCE, Duration.ZERO, 1000),
              System.out::println);
      for (Aim aim : Aim.ALL) {
        assertThat(striker.strike(aim)).as("a hit of %s", aim).isTrue();
      }
      load.assertPromisesKept();
      load.assertNoStreamBroke();
    }
  }
}
