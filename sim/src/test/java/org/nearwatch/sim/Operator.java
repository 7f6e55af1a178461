package org.nearwatch.sim;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Step;

/**
 * Drains one node after another and takes it back. Most are matchers, so that copies move without
 * pause; the others make matchers change router, and planners and log nodes give up the lead.
 */
final class Operator {
  private final Cluster cluster;
  private final Feed feed;
  private final Dice dice;
  private @Nullable NodeSpec drained;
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
    drained = null;
  }

  private void choose() {
    Role role =
        dice.oneIn(4)
            ? dice.any(List.of(Role.ROUTER, Role.ROUTER, Role.PLANNER, Role.LOG))
            : Role.MATCHER;
    drained = restless && !dice.oneIn(3) ? dice.any(cluster.all(role)) : null;
    cluster.world.after(dice.between(500, 4000), this::choose);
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
        .filter(member -> member.draining() != member.node().equals(drained))
        .<Step>map(
            old -> new Step.PutMember(new Member(old.node(), old.upstream(), !old.draining())))
        .toList();
  }
}
