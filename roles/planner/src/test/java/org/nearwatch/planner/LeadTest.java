package org.nearwatch.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Step;

/** The planners meet a plan as a restore leaves it. */
class LeadTest {
  @Test
  void plannersThatAreNoMembersDoNotDeposeEachOther() {
    Rig rig = Rig.settled(4);
    rig.change(new Step.SetPlanner("p1"));
    List.of("p0", "p1", "r0").forEach(name -> rig.change(new Step.RemoveMember(name)));
    rig.steps.clear();

    rig.run(10);

    assertThat(rig.steps(Step.SetPlanner.class)).hasSize(1);
    assertThat(rig.plan.members()).containsKeys("p0", "p1", "r0");
  }

  @Test
  void aPlannerTakesOverFromANameThatARestoreGaveToAnotherRole() {
    Rig rig = Rig.settled(4);
    for (String name : List.of("m0", "r0", "log0")) {
      rig.change(new Step.SetPlanner(name));
      rig.await(10, "a planner", () -> rig.plan.planner().startsWith("p"));
    }
  }

  @Test
  void aRestoredMatcherThatHoldsNothingIsNotWaitedFor() {
    Rig rig = Rig.settled(4);
    rig.change(unplaced("idle"));

    rig.run(1);

    assertThat(rig.plan.members()).doesNotContainKey("idle");
  }

  @Test
  void aRestoredMatcherStaysIfItsHostIsNeeded() {
    Rig rig = new Rig(2, 1, 2);
    rig.run(10);
    rig.change(unplaced("idle"));

    rig.run(90);

    assertThat(rig.plan.members()).containsKey("idle");
  }

  @Test
  void aRestoredClusterMissesAListedNodeThatNeverStarts() {
    Rig rig = Rig.settled(4);
    rig.down.add("r0");
    rig.plan.nodes().stream()
        .filter(node -> node.role() != Role.MATCHER)
        .forEach(node -> rig.change(new Step.RemoveMember(node.name())));

    rig.run(5);

    assertThat(rig.plan.members()).containsKey("r0");
  }

  private static Step unplaced(String name) {
    var node = new NodeSpec(name, Role.MATCHER, "elsewhere", Address.NOWHERE, 0);
    return new Step.PutMember(new Member(node, false));
  }
}
