package org.nearwatch.sim;

import java.util.List;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Step;

/**
 * Drains one node after another and takes it back. Most are matchers, so that copies move without
 * pause; the others make matchers change router, and planners and log nodes give up the lead. Some
 * matchers are drained together with the others of their host.
 */
final class Operator {
  private final Cluster cluster;
  private final Feed feed;
  private final Dice dice;
  private List<NodeSpec> drained = List.of();
  private boolean restless;

  Operator(Cluster cluster, Feed feed, Dice dice) {
    this.cluster = cluster;
    this.feed = feed;
    this.dice = dice;
    cluster.world.after(0, this::choose);
    cluster.world.after(0, this::insist);
  }

  void setRestless(boolean value) {
    restless = value;
    drained = List.of();
  }

  private void choose() {
    Role role =
        dice.oneIn(4)
            ? dice.any(List.of(Role.ROUTER, Role.ROUTER, Role.PLANNER, Role.LOG))
            : Role.MATCHER;
    role = cluster.offering == Offering.STORE && dice.oneIn(4) ? Role.STORE : role;
    drained = restless && !dice.oneIn(3) ? withNeighbours(dice.any(cluster.all(role))) : List.of();
    cluster.world.after(dice.between(500, 4000), this::choose);
  }

  private List<NodeSpec> withNeighbours(NodeSpec node) {
    List<NodeSpec> all =
        cluster.all(node.role()).stream().filter(each -> each.host().equals(node.host())).toList();
    return all.size() > 1 && dice.oneIn(3) ? all : List.of(node);
  }

  private void insist() {
    if (!steps(feed.plan()).isEmpty()) {
      cluster.call(
          dice.any(cluster.all(Role.GATEWAY)),
          gateway -> gateway.changePlan(this::steps, _ -> {}, _ -> {}));
    }
    cluster.world.after(400, this::insist);
  }

  private List<Step> steps(Plan plan) {
    return plan.members().values().stream()
        .filter(member -> member.draining() != drained.contains(member.node()))
        .<Step>map(old -> new Step.PutMember(new Member(old.node(), !old.draining())))
        .toList();
  }
}
