package org.nearwatch.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.plan.Group;

/** Six machines of four cores, each with a router, and a matcher of two million subscriptions. */
class SpareTimeTest {
  private final Rig rig = new Rig(6, 6, 6);

  SpareTimeTest() {
    rig.join("store", Role.STORE, "its-own");
    rig.restartPlanners();
    rig.blockSize = 5000;
    rig.loadOfBlock = _ -> 0.15 / 200;
    routersUse(0);
    rig.run(180);
    rig.steps.clear();
  }

  private void routersUse(double cores) {
    for (int i = 0; i < 6; i++) {
      rig.cores.put("h" + i, 4.0);
      rig.uses.put("r" + i, cores);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"full machines", "lag", "surge", "surge and a new planner"})
  void aRepairOnlyCreepsWhileNoTimeIsSpare(String cause) {
    List<Group> lost = rig.groupsOn("m5");
    routersUse(cause.equals("full machines") ? 3.6 : 0);
    rig.behind.addAll(cause.equals("lag") ? rig.matchers() : List.of());
    rig.crowding = cause.startsWith("surge");
    rig.down.addAll(cause.endsWith("planner") ? List.of("m5", rig.plan.planner()) : List.of("m5"));

    rig.run(15);
    long all = lost.stream().mapToLong(rig::size).sum();
    long left = rig.groupsOn("m5").stream().mapToLong(rig::size).sum();
    assertThat(all - left).isBetween(1L, all / 3);

    routersUse(0);
    rig.behind.clear();
    rig.crowding = false;
    rig.await(30, "repair", () -> rig.groupsOn("m5").isEmpty());
  }

  @Test
  void aRepairEndsThoughTimeIsNeverSpare() {
    routersUse(4);
    rig.down.add("m5");

    rig.await(240, "repair", () -> rig.groupsOn("m5").isEmpty());
  }

  @Test
  void aMachineThatReturnsIsFedOnceItsNodesHaveStarted() {
    rig.down.add("m5");
    rig.await(60, "repair", () -> rig.groupsOn("m5").isEmpty());
    rig.uses.put("r5", 4.0);
    rig.run(5);
    rig.down.clear();
    rig.run(10);
    assertThat(rig.bytes("m5")).isLessThan(rig.bytes("m4") / 20);

    routersUse(0);
    rig.await(240, "its share", () -> rig.load("m5") > 0.7 * rig.meanLoad());
  }
}
