package org.nearwatch.core.plan;

import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.io.Address;

/** A plan and a roster, made by hand. A node is up and ready until a test says otherwise. */
final class Scene {
  final Roster roster = Roster.empty();
  Plan plan = Plan.EMPTY;

  void put(String name, Role role, String host) {
    NodeSpec node = new NodeSpec(name, role, host, new Address(name, 1), 0);
    apply(new Step.PutMember(new Member(node, false)));
    hear(name, status -> status);
  }

  void moveToZone(String name, String zone) {
    apply(new Step.PutMember(new Member(member(name).node().inZone(zone), false)));
  }

  void drain(String name) {
    apply(new Step.PutMember(new Member(member(name).node(), true)));
  }

  /** Adds a group, whose copies are live. */
  void group(String... holders) {
    apply(new Step.AddLane(new Branch.Leaf(plan.nextGroupId()), List.of(List.of(holders))));
    for (String holder : holders) {
      hear(holder, status -> status);
    }
  }

  void hear(String name, UnaryOperator<NodeStatus.Builder> change) {
    int[] held =
        plan.groups().values().stream()
            .filter(group -> group.holder(name) != null)
            .mapToInt(Group::id)
            .toArray();
    var status = new NodeStatus.Builder(member(name).node()).ready(true).liveGroups(held);
    roster.sightings().put(name, new Roster.Sighting(change.apply(status).build(), 0));
  }

  void stop(String... names) {
    for (String name : names) {
      NodeStatus last = roster.sightings().get(name).status();
      roster.sightings().put(name, new Roster.Sighting(last, Roster.DOWN_AFTER_MILLIS));
    }
  }

  List<String> problems(boolean fresh) {
    return Health.problems(plan, roster, Map.of(), List.of(), fresh);
  }

  List<String> obstacles(String name) {
    return Draining.obstacles(plan, roster, Map.of(), member(name));
  }

  void apply(Step step) {
    try {
      plan = plan.apply(new PlanChange(plan.version(), List.of(step)), plan.position() + 1);
    } catch (Plan.RejectedException e) {
      throw new AssertionError(e);
    }
  }

  private Member member(String name) {
    return plan.members().get(name);
  }
}
