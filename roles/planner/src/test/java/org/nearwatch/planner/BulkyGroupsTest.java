package org.nearwatch.planner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nearwatch.core.plan.Step;

class BulkyGroupsTest {
  @Test
  void aGroupOfFewButLargeSearchesIsSplitAndNotMergedToBeSplitAgain() {
    Rig rig = new Rig(2, 2, 1);
    rig.blockSize = 4;
    rig.bytesASubscription = 500_000;
    rig.loadOfBlock = _ -> 0;

    rig.run(120);
    assertThat(rig.plan.groups().values())
        .allMatch(group -> rig.size(group) * rig.bytesASubscription <= 20 << 20);

    rig.steps.clear();
    rig.run(900);
    assertThat(rig.steps(Step.SplitGroup.class)).isEmpty();
  }
}
