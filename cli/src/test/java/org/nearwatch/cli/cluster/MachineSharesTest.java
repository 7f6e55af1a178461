package org.nearwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.core.cluster.Role.GATEWAY;
import static org.nearwatch.core.cluster.Role.LOG;
import static org.nearwatch.core.cluster.Role.MATCHER;
import static org.nearwatch.core.cluster.Role.PLANNER;
import static org.nearwatch.core.cluster.Role.ROUTER;
import static org.nearwatch.core.cluster.Role.STORE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class MachineSharesTest {
  @Test
  void aFullMachineGivesEachRoleWhatItsStateNeeds() {
    var roles = List.of(MATCHER, MATCHER, MATCHER, ROUTER, GATEWAY, LOG, PLANNER);
    var machine = new MachineShares(roles, 16 << 10, 4);
    assertThat(roles.stream().mapToLong(machine::heapMib).sum()).isLessThan(12 << 10);
    assertThat(machine.heapMib(MATCHER)).isGreaterThan(2000);
    assertThat(machine.heapMib(ROUTER)).as("twice its table").isGreaterThan(1400);
    assertThat(machine.heapMib(LOG)).as("twice its retry window").isGreaterThan(960);
    assertThat(machine.heapMib(PLANNER)).isEqualTo(512);
  }

  @Test
  void logNodesAndGatewaysForgoOptimizingOnlyOnAnOvercrowdedMachine() {
    var roles = new ArrayList<>(Collections.nCopies(15, MATCHER));
    roles.add(LOG);
    assertThat(new MachineShares(roles, 16 << 10, 3).forgoesOptimizing(LOG)).isTrue();
    assertThat(new MachineShares(roles, 16 << 10, 3).forgoesOptimizing(MATCHER)).isFalse();
    assertThat(new MachineShares(roles, 16 << 10, 4).forgoesOptimizing(GATEWAY)).isTrue();
    assertThat(new MachineShares(roles, 16 << 10, 5).forgoesOptimizing(LOG)).isFalse();
  }

  @Test
  void theGatewaysOfALargeMachineCountOnAThirdOfItOrWithAStoreOnHalf() {
    var roles = new ArrayList<>(Collections.nCopies(15, MATCHER));
    roles.addAll(List.of(GATEWAY, GATEWAY));
    var machine = new MachineShares(roles, 128 << 10, 32);
    assertThat(machine.cores(GATEWAY)).isEqualTo(5);
    assertThat(machine.cores(MATCHER)).isEqualTo(3);
    roles.add(STORE);
    assertThat(new MachineShares(roles, 128 << 10, 32).cores(GATEWAY)).isEqualTo(8);
  }

  @Test
  void noNodeCountsOnMoreCoresThanThereAre() {
    var machine = new MachineShares(List.of(MATCHER, MATCHER, MATCHER, ROUTER, GATEWAY), 4096, 2);
    assertThat(machine.cores(GATEWAY)).isEqualTo(2);
    assertThat(machine.cores(MATCHER)).isEqualTo(1);
  }
}
