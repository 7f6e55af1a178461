package org.nearwatch.sim;

import static org.nearwatch.sim.Promise.ACKNOWLEDGED_WRITES_SURVIVE;

import java.util.List;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.plan.Step;

/**
 * An operator who keeps asking every gateway to give up whatever is lost. Unless there has been a
 * disaster, nothing is, and so no gateway may ever agree.
 */
final class Undertaker {
  private static final int ASK_MILLIS = 700;

  private final Cluster cluster;
  private boolean asking = true;
  private boolean lossPossible;

  Undertaker(Cluster cluster, Feed feed) {
    this.cluster = cluster;
    feed.onStep(
        step ->
            ACKNOWLEDGED_WRITES_SURVIVE.require(
                lossPossible || !(step instanceof Step.GiveUp),
                () -> step + ", but it is not lost"));
    cluster.world.after(ASK_MILLIS, this::ask);
  }

  /** Leaves lost groups as they are. */
  void holdOff() {
    asking = false;
  }

  void giveUpWhatIsLost() {
    asking = true;
    lossPossible = true;
  }

  /** These still serve most of their subscriptions, so an operator must name them. */
  private void giveUpDamaged(NodeSpec matcher) {
    for (int group : cluster.status(matcher).damagedGroups()) {
      cluster.call(
          cluster.all(Role.GATEWAY).getFirst(),
          gateway -> gateway.giveUp(List.of(group), (_, _) -> {}, _ -> {}));
    }
  }

  private void ask() {
    cluster.world.after(ASK_MILLIS, this::ask);
    if (asking) {
      for (NodeSpec node : cluster.all(Role.GATEWAY)) {
        cluster.call(node, gateway -> gateway.giveUp(List.of(), (_, _) -> {}, _ -> {}));
      }
      if (lossPossible) {
        cluster.all(Role.MATCHER).forEach(this::giveUpDamaged);
      }
    }
  }
}
