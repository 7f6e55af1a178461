package org.nearwatch.sim;

import static org.nearwatch.sim.Promise.HEALTHY_MEANS_FRESH;

import java.util.List;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.gateway.GatewayNode;

/**
 * Holds one gateway to its word in the midst of faults. Health is news that takes seconds to
 * travel, so the claim is this: a read does not wait out its 5 s while the gateway says throughout
 * that all is well. A wrong clock is no excuse.
 */
final class HealthProbe {
  private static final int LOOK_MILLIS = 250;

  private final Cluster cluster;
  private final NodeSpec node;
  private final Readers readers;
  private final List<Subscription> known;
  private final Dice dice;
  private long doubts;

  HealthProbe(
      Cluster cluster, NodeSpec node, Readers readers, List<Subscription> known, Dice dice) {
    this.cluster = cluster;
    this.node = node;
    this.readers = readers;
    this.known = known;
    this.dice = dice;
  }

  void look() {
    cluster.world.after(LOOK_MILLIS, this::look);
    if (known.isEmpty()
        || !cluster.gateway(node).view().problems().stream().allMatch(Recovery::isOfAClock)) {
      doubts++;
      return;
    }
    long before = doubts;
    Subscription subscription = Readers.recent(known, dice);
    readers.read(
        node,
        subscription,
        GatewayNode.NEWEST,
        outcome ->
            HEALTHY_MEANS_FRESH.require(
                doubts > before || !(outcome instanceof ReadOutcome.Unavailable),
                () ->
                    node.name()
                        + " was healthy while a read of "
                        + subscription
                        + " gave "
                        + outcome));
  }
}
