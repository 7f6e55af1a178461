package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.LogAddresses;
import org.nearwatch.core.cluster.NameClaim;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.log.SimLog;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

/** Log nodes keep who has a name only in memory, so a replacement keeps its rank on its disk. */
class ForgottenNameTest {
  private static final ClusterSpec SPEC = new ClusterSpec(SimLog.threeNodes(), Settings.DEFAULTS);
  private static final long SETTLE_MILLIS = 15_000;

  private final SimWorld world = new SimWorld(1);

  @Test
  void aReplacementKeepsItsNameThoughItRestartsTogetherWithTheLog() {
    restartLogs();
    SimNode old = new Claimant("a").settled();
    old.setPaused(true);
    new Claimant("b").settled().kill();
    restartLogs();
    old.setPaused(false);

    assertThat(new Claimant("b").settled().isRunning()).as("the replacement runs").isTrue();
    assertThat(old.isRunning()).isFalse();
  }

  private void restartLogs() {
    for (Address log : SPEC.logAddresses()) {
      world.node(log).kill();
      var _ = new PresenceBoard(world.node(log).boot());
    }
  }

  private final class Claimant {
    private final SimNode machine;
    private final NameClaim claim;

    Claimant(String host) {
      NodeSpec self = new NodeSpec("matcher-1", Role.MATCHER, host, new Address(host, 7000), 0);
      machine = world.node(self.address());
      claim = new NameClaim(machine.boot(), SPEC, self, this::start, _ -> machine.kill());
    }

    SimNode settled() {
      world.runFor(SETTLE_MILLIS);
      return machine;
    }

    private void start() {
      claim.announce(_ -> {}, new LogAddresses(SPEC));
    }
  }
}
