package org.nearwatch.planner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.plan.Step;

/** One group stands as deep as a plan allows, and grows too large. The rig fails on a rejection. */
class DeepPlanTest {
  private final Rig rig = Rig.settled(4);
  private int deepest;

  @BeforeEach
  void deepen() {
    Branch leaf = rig.plan.lanes().getFirst();
    int depth = 0;
    for (; leaf instanceof Branch.Fork fork; depth++) {
      leaf = holdsBlocks(fork.low()) ? fork.low() : fork.high();
    }
    int id = rig.plan.nextGroupId();
    deepest = id;
    Branch into = new Branch.Leaf(id);
    for (; depth < Branch.MAX_DEPTH; depth++) {
      into = new Branch.Fork(new Split.Latitude(500_000_000 + depth), into, new Branch.Leaf(++id));
    }
    rig.change(new Step.SplitGroup(leaf.groups().getFirst(), into, "a sorted import"));
    rig.blockSize = 20_000;
  }

  private boolean holdsBlocks(Branch branch) {
    return branch.groups().stream()
        .map(id -> rig.plan.groups().get(id))
        .anyMatch(g -> rig.size(g) > 0);
  }

  @Test
  void repairsAndOtherSplitsGoOn() {
    rig.steps.clear();
    rig.run(20);
    assertThat(rig.steps(Step.SplitGroup.class)).isNotEmpty();

    rig.down.add("m1");

    rig.await(120, "repair", () -> rig.groupsOn("m1").isEmpty());
  }

  @Test
  void itIsSplit() {
    rig.run(60);
    assertThat(rig.plan.groups().values()).map(Group::id).doesNotContain(deepest);
  }
}
