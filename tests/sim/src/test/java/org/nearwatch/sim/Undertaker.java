package org.nearwatch.sim;

import static org.nearwatch.sim.Promise.ACKNOWLEDGED_WRITES_SURVIVE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.plan.Step;
import org.nearwatch.matcher.disk.Storage;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

/**
 * An operator who keeps asking every gateway to give up whatever is lost. Unless there has been a
 * disaster in a cluster with no store, nothing is, and so no gateway may ever agree.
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
    lossPossible = cluster.offering != Offering.STORE;
  }

  /**
   * These still serve most of their subscriptions, so an operator must name them. This one first
   * looks at the disks itself, so the cluster must find any body that is there.
   */
  private void giveUpDamaged(NodeSpec matcher) {
    NodeStatus status = cluster.status(matcher);
    long[] bodies = status.missingBodies().stream().mapToLong(body -> body).toArray();
    if (bodies.length == 0 || !isAnyOnNoDisk(bodies)) {
      return;
    }
    for (int group : status.damagedGroups()) {
      cluster.call(
          cluster.all(Role.GATEWAY).getFirst(),
          gateway -> gateway.giveUp(List.of(group), (_, _) -> {}, _ -> {}));
    }
  }

  private boolean isAnyOnNoDisk(long[] bodies) {
    BitSet found = new BitSet();
    for (NodeSpec matcher : cluster.all(Role.MATCHER)) {
      SimWorld bench = new SimWorld(1);
      SimNode machine = bench.node(matcher.address());
      machine.replaceDisk(cluster.machine(matcher).disk().copy());
      List<byte[][]> read = new ArrayList<>();
      Storage.open(machine.boot(), storage -> storage.bodies().fetch(bodies, read::add));
      bench.await("the bodies", 60_000, () -> !read.isEmpty());
      IntStream.range(0, bodies.length).filter(i -> read.getFirst()[i] != null).forEach(found::set);
    }
    return found.cardinality() < bodies.length;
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
