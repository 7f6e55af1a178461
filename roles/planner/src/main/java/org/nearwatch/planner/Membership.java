package org.nearwatch.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Spread;
import org.nearwatch.core.plan.Step;

/** Keeps the plan's members: a node joins when it is up, and leaves once it is drained and dead. */
final class Membership {
  private Membership() {}

  /** The steps that bring the members up to date. {@code founders} join even if they are down. */
  static List<Step> steps(Plan plan, Roster roster, List<NodeSpec> founders, Liveness liveness) {
    SortedMap<String, Member> members = new TreeMap<>(plan.members());
    founders.forEach(node -> admit(members, node));
    roster.sightings().values().stream()
        .filter(Roster.Sighting::up)
        .filter(each -> each.status().node().role() != Role.STORE || !plan.barsStores())
        .filter(each -> !awaitsTheLog(each.status(), members))
        .forEach(each -> admit(members, each.status().node()));
    List<Step> steps = new ArrayList<>();
    for (Member member : members.values()) {
      if (!member.equals(plan.members().get(member.name()))) {
        steps.add(new Step.PutMember(member));
      } else if (isGone(member, liveness) && isIdle(plan, member)) {
        steps.add(new Step.RemoveMember(member.name()));
      }
    }
    return steps;
  }

  /**
   * The steps that take in the listed nodes which a new or restored cluster has not heard of. They
   * then count as down until they start or are forgotten, like any other that should be there.
   */
  static List<Step> expecting(List<NodeSpec> listed, Plan plan, Roster roster) {
    return listed.stream()
        .filter(node -> !roster.isUp(node.name()) && !isExpected(node, plan))
        .filter(node -> node.role() != Role.STORE || !plan.barsStores())
        .<Step>map(node -> new Step.PutMember(new Member(node, false)))
        .toList();
  }

  private static boolean isExpected(NodeSpec node, Plan plan) {
    Member member = plan.members().get(node.name());
    return member != null
        && (member.node().role() != node.role()
            || !member.node().address().equals(Address.NOWHERE)
            || !isIdle(plan, member));
  }

  /** A new log node counts towards no majority until the log has taken it in. */
  private static boolean awaitsTheLog(NodeStatus status, SortedMap<String, Member> members) {
    NodeSpec node = status.node();
    return node.role() == Role.LOG && !status.ready() && !members.containsKey(node.name());
  }

  private static void admit(SortedMap<String, Member> members, NodeSpec node) {
    Member known = members.get(node.name());
    if (known == null || known.node().role() == node.role()) {
      members.put(node.name(), new Member(node, known != null && known.draining()));
    }
  }

  /** A restore keeps the names of all matchers, and the new cluster need not have the idle ones. */
  private static boolean isGone(Member member, Liveness liveness) {
    return member.node().address().equals(Address.NOWHERE)
        || (member.draining() && liveness.isDead(member.name()));
  }

  private static boolean isIdle(Plan plan, Member member) {
    return member.node().role() != Role.LOG
        && Spread.needing(plan, member).isEmpty()
        && plan.shards().stream().allMatch(shard -> shard.holder(member.name()) == null)
        && plan.groups().values().stream().allMatch(group -> group.holder(member.name()) == null);
  }
}
