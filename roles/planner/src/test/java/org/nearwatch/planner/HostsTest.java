package org.nearwatch.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Domain;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.plan.Spread;
import org.nearwatch.core.plan.Step;

/** Copies stand on different hosts. With two hosts, m0 and m2 are on one, and m1 on the other. */
class HostsTest {
  private static Rig started(int matchers, int hosts) {
    Rig rig = new Rig(matchers, hosts, 2);
    rig.run(10);
    return rig;
  }

  private static boolean everyGroupsHosts(Rig rig, IntPredicate are) {
    return rig.plan.groups().values().stream()
        .allMatch(group -> are.test(Domain.HOST.of(rig.plan.nodes(group.matchers())).size()));
  }

  private static void awaitHosts(Rig rig, int hosts) {
    rig.await(
        15, "groups on " + hosts, () -> rig.isAtRest() && everyGroupsHosts(rig, n -> n == hosts));
  }

  @Test
  void aDrainNeverCostsAHostButWaitsForAMatcherOnAnother() {
    Rig rig = started(3, 2);

    rig.drain("m1");
    rig.join("beside", Role.MATCHER, "h0");
    rig.run(300);
    assertThat(rig.groupsOn("m1")).hasSameSizeAs(rig.plan.groups().keySet());
    assertThat(rig.isAtRest()).isTrue();

    rig.join("elsewhere", Role.MATCHER, "h2");
    rig.await(15, "the drain", () -> rig.groupsOn("m1").isEmpty());
    awaitHosts(rig, 2);
  }

  @Test
  void aDrainWaitsWhileTheOnlyOtherMatcherOfItsHostIsDown() {
    Rig rig = started(4, 2);
    rig.down.add("m3");
    rig.drain("m1");

    rig.run(60);
    assertThat(rig.groupsOn("m1")).isNotEmpty();
    assertThat(rig.steps(Step.DropCopy.class)).noneMatch(s -> s.matcher().equals("m1"));

    rig.down.clear();
    rig.await(15, "the drain", () -> rig.groupsOn("m1").isEmpty());
    awaitHosts(rig, 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"paused", "surging", "behind"})
  void copiesArePartedWhenAHostReturnsThoughThePlannerIs(String state) {
    Rig rig = started(4, 2);
    rig.change(new Step.SetPaused(state.equals("paused")));
    rig.down.addAll(List.of("m1", "m3"));
    awaitHosts(rig, 1);

    rig.crowding = state.equals("surging");
    if (state.equals("behind")) {
      rig.behind.add("m0");
      rig.run(5);
    }
    rig.down.clear();

    awaitHosts(rig, 2);
  }

  @Test
  void aHostThatReturnsBeforeItsCopiesAreDroppedKeepsThem() {
    Rig rig = started(3, 2);
    rig.change(new Step.SetPaused(true));
    rig.down.add("m1");
    rig.await(10, "a replacement", () -> !rig.isAtRest());

    rig.down.clear();
    rig.restartPlanners();
    rig.steps.clear();
    rig.run(30);

    assertThat(rig.steps(Step.DropCopy.class))
        .isNotEmpty()
        .noneMatch(s -> s.matcher().equals("m1"));
    assertThat(rig.isAtRest()).isTrue();
  }

  @Test
  void aDrainingMatcherThatReturnsBeforeItsCopiesAreDroppedKeepsThem() {
    Rig rig = started(3, 2);
    rig.drain("m1");
    rig.down.add("m1");
    rig.await(10, "a replacement", () -> !rig.isAtRest());

    rig.down.clear();
    rig.run(30);
    assertThat(everyGroupsHosts(rig, n -> n == 2)).isTrue();

    rig.setDraining("m1", false);
    awaitHosts(rig, 2);
  }

  @Test
  void theLastMatcherOfANeededHostIsNotForgottenUnasked() {
    Rig rig = started(4, 2);
    rig.drain("m1");
    rig.drain("m3");
    rig.down.addAll(List.of("m1", "m3"));

    awaitHosts(rig, 1);
    rig.run(60);

    assertThat(Spread.ofGroups(rig.plan, 2).wanted(Domain.HOST)).isEqualTo(2);
  }

  @Test
  void threeCopiesSpreadToAThirdHostWhicheverTwoShareOne() {
    Rig rig = new Rig(4, 2, 2);
    rig.rules = PlannerRules.of(Settings.DEFAULTS.with(Setting.COPIES, 3));
    rig.restartPlanners();
    rig.run(10);
    rig.change(new Step.SetPaused(true));
    awaitHosts(rig, 2);

    rig.join("third", Role.MATCHER, "h2");

    awaitHosts(rig, 3);
  }
}
