package org.nearwatch.sim;

import static org.nearwatch.sim.Promise.SAFE_MEANS_APART;

import java.util.Set;
import java.util.TreeSet;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.gateway.ClusterView;

/**
 * Holds one gateway to its word that the cluster is healthy, or that a node is safe to stop. No
 * operator here forgets a node, so every host that has ever had a matcher counts. In a cluster with
 * zones, it takes each zone for one host.
 */
final class HostProbe {
  private static final int LOOK_MILLIS = 250;

  private final Cluster cluster;
  private final NodeSpec node;
  private final Trace trace;
  private final Set<String> hosts = new TreeSet<>();
  private long newestVersion;

  HostProbe(Cluster cluster, NodeSpec node, Trace trace) {
    this.cluster = cluster;
    this.node = node;
    this.trace = trace;
  }

  void look() {
    cluster.world.after(LOOK_MILLIS, this::look);
    ClusterView view = cluster.gateway(node).view();
    Plan plan = view.plan();
    if (plan.version() < newestVersion) {
      return;
    }
    newestVersion = plan.version();
    plan.withRole(Role.MATCHER).forEach(matcher -> hosts.add(domain(matcher.node())));
    if (view.problems().isEmpty()) {
      requireApart(view, "", "the cluster healthy");
    }
    for (Member member : plan.members().values()) {
      if (member.draining() && view.drainObstacles(member).isEmpty()) {
        trace.count("a finished drain");
        requireApart(view, member.name(), member.name() + " safe to stop");
      }
    }
  }

  private static String domain(NodeSpec node) {
    return node.hasZone() ? node.zone() : node.host();
  }

  private void requireApart(ClusterView view, String without, String claim) {
    int wanted = Math.min(view.plan().copies(), hosts.size());
    for (Group group : view.plan().groups().values()) {
      long standsOn =
          group.matchers().stream()
              .filter(name -> !name.equals(without) && view.roster().isUp(name))
              .map(name -> domain(cluster.named(name)))
              .distinct()
              .count();
      SAFE_MEANS_APART.require(
          wanted == 1 || standsOn >= wanted,
          () ->
              "%s called %s with %s on %d of %s"
                  .formatted(node.name(), claim, group, standsOn, hosts));
    }
  }
}
