package org.nearwatch.planner;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.plan.Group;

/** With a store, the loss of any two matchers leaves little to rebuild. */
class PairsTest {
  private static Rig withStore(int matchers) {
    Rig rig = new Rig(matchers, matchers, 3);
    rig.join("store", Role.STORE, "its-own");
    rig.restartPlanners();
    return rig;
  }

  private static long mostShared(Rig rig, ToLongFunction<Group> weight) {
    return Collections.max(
        rig.plan.lanes().getFirst().groups().stream()
            .map(id -> rig.plan.groups().get(id))
            .collect(groupingBy(group -> Set.copyOf(group.matchers()), summingLong(weight)))
            .values());
  }

  @Test
  void theFirstGroupsAreDealtToAllPairsAlike() {
    Rig rig = withStore(18);

    rig.await(5, "the first plan", () -> !rig.plan.lanes().isEmpty());

    assertThat(mostShared(rig, _ -> 1)).isLessThanOrEqualTo(2);
  }

  /** All blocks begin in one group, and every tenth is ten times as busy as the others. */
  @ParameterizedTest(name = "{0} matchers")
  @CsvSource({"6, 0.4", "18, 0.125"})
  void thePiecesOfSplitsAreSpreadAndThenLeftAlone(int matchers, double part) {
    Rig rig = withStore(matchers);
    rig.blockSize = 5000;
    rig.loadOfBlock = block -> (block / 40 % 10 == 0 ? 10 : 1) * 0.08 / 200;
    rig.run(240);

    assertThat(mostShared(rig, rig::size)).isLessThanOrEqualTo((long) (part * 2 * 200 * 5000));
    assertThat(rig.imbalance()).isLessThan(1.2);
    rig.steps.clear();
    rig.run(320);
    assertThat(rig.steps).isEmpty();
  }
}
