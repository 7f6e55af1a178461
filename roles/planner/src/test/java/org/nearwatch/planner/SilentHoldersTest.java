package org.nearwatch.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.plan.Step;

/** How long a cluster with a store waits for matchers that have fallen silent. */
class SilentHoldersTest {
  private static Rig withStore(int matchers) {
    Rig rig = new Rig(matchers, matchers, 3);
    rig.join("store", Role.STORE, "its-own");
    rig.restartPlanners();
    rig.blockSize = 5000;
    rig.loadOfBlock = _ -> 0.15 / 200;
    rig.run(180);
    rig.steps.clear();
    return rig;
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void aLargeGroupIsRebuiltOnASurvivorAsSoonAsItsLossIsSure(int matchers) {
    Rig rig = withStore(matchers);
    List<String> holders =
        rig.plan.groups().get(rig.plan.lanes().getFirst().groups().getFirst()).matchers();
    rig.down.addAll(holders);
    rig.run(3.5);
    assertThat(rig.steps(Step.Rebuild.class)).isEmpty();

    rig.await(1, "a rebuild", () -> !rig.steps(Step.Rebuild.class).isEmpty());
  }

  @Test
  void theFirstMatcherThatIsBackDoesNotTakeTheOthersGroups() {
    Rig rig = withStore(3);
    rig.down.addAll(rig.matchers());
    rig.run(5);
    rig.down.remove("m0");
    rig.run(10);
    rig.down.clear();
    rig.run(30);

    assertThat(rig.steps(Step.Rebuild.class)).isEmpty();
  }
}
