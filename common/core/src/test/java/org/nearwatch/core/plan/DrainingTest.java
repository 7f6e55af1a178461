package org.nearwatch.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Address;

class DrainingTest {
  private final Roster roster = Roster.empty();
  private Plan plan = Plan.EMPTY;

  @Test
  void aLogNodeMustGiveUpTheLeadAndItsReadersAndLeaveTwoOthers() throws Exception {
    put("a", Role.LOG, true);
    put("b", Role.LOG, false);
    put("c", Role.LOG, false);
    hear("a", true, 0);
    hear("c", false, Roster.DOWN_AFTER_MILLIS);
    assertThat(obstacles("a")).containsExactly("it leads", "c must be ready, and not draining");

    hear("a", false, 0);
    hear("c", true, 0);
    assertThat(obstacles("a")).isEmpty();
  }

  @Test
  void aMatcherMustHoldNoCopy() throws Exception {
    put("a", Role.MATCHER, true);
    put("b", Role.MATCHER, false);
    apply(new Step.AddLane(new Branch.Leaf(1), List.of(List.of("a", "b"))));
    assertThat(obstacles("a")).containsExactly("it holds copies of 1 groups");

    apply(new Step.DropCopy(1, "a", false));
    assertThat(obstacles("a")).isEmpty();
  }

  @Test
  void aMatcherMustHaveHandedOverWhatThePlanHasTakenFromIt() throws Exception {
    put("a", Role.MATCHER, true);
    put("b", Role.MATCHER, false);
    apply(new Step.AddLane(new Branch.Leaf(1), List.of(List.of("b"))));
    var status = new NodeStatus.Builder(plan.members().get("a").node()).liveGroups(new int[] {1});
    roster.sightings().put("a", new Roster.Sighting(status.build(), 0));
    assertThat(obstacles("a")).singleElement().asString().contains("no other matcher has whole");

    status.liveGroups(new int[0]).figure(Signal.COPIES_LENDING, 1);
    roster.sightings().put("a", new Roster.Sighting(status.build(), 0));
    assertThat(obstacles("a")).hasSize(1);

    hear("a", false, 0);
    assertThat(obstacles("a")).isEmpty();
  }

  @Test
  void twoDrainingGatewaysCannotStandInForEachOther() throws Exception {
    put("a", Role.GATEWAY, true);
    put("b", Role.GATEWAY, true);
    assertThat(obstacles("a")).containsExactly("another gateway must be ready, and not draining");

    put("b", Role.GATEWAY, false);
    assertThat(obstacles("a")).isEmpty();
  }

  private List<String> obstacles(String name) {
    return Draining.obstacles(plan, roster, Map.of(), plan.members().get(name));
  }

  private void put(String name, Role role, boolean draining) throws Exception {
    NodeSpec node = new NodeSpec(name, role, name, new Address(name, 1), 0);
    apply(new Step.PutMember(new Member(node, draining)));
    hear(name, false, 0);
  }

  private void hear(String name, boolean leader, long ageMillis) {
    var status = new NodeStatus.Builder(plan.members().get(name).node()).ready(true).leader(leader);
    roster.sightings().put(name, new Roster.Sighting(status.build(), ageMillis));
  }

  private void apply(Step step) throws Exception {
    plan = plan.apply(new PlanChange(plan.version(), List.of(step)), plan.position() + 1);
  }
}
