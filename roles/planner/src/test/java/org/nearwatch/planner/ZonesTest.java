package org.nearwatch.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.cluster.Domain;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.plan.Step;

/** Twelve matchers on six hosts, which are dealt to the zones in turn. */
class ZonesTest {
  private final Rig rig = new Rig(12, 6, 3);

  private void start(int copies) {
    rig.rules = PlannerRules.of(Settings.DEFAULTS.with(Setting.COPIES, copies));
    rig.loadOfBlock = _ -> 0.1 / 200;
    rig.restartPlanners();
    rig.run(60);
  }

  private void label(int hosts, int zones) {
    for (int host = 0; host < hosts; host++) {
      rig.moveToZone("h" + host, "z" + host % zones);
    }
  }

  private List<String> matchersIn(String zone) {
    return rig.plan.nodes(Role.MATCHER).stream()
        .filter(node -> node.zone().equals(zone))
        .map(NodeSpec::name)
        .toList();
  }

  private boolean allSpan(Domain domain, int count) {
    return rig.plan.groups().values().stream()
        .allMatch(group -> domain.of(rig.plan.nodes(group.matchers())).size() == count);
  }

  private void awaitSpread(int zones, int hosts) {
    rig.await(
        20,
        "copies in %d zones and on %d hosts".formatted(zones, hosts),
        () -> rig.isAtRest() && allSpan(Domain.ZONE, zones) && allSpan(Domain.HOST, hosts));
    rig.run(120);
    rig.steps.clear();
    rig.run(60);
    assertThat(rig.steps(Step.AddCopy.class)).as("moves at rest").isEmpty();
    assertThat(allSpan(Domain.ZONE, zones) && allSpan(Domain.HOST, hosts)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"2, 3", "3, 3", "2, 2", "3, 2"})
  void copiesAreAsFarApartAsTheZonesThatAreUpAllow(int copies, int zones) {
    label(6, zones);
    start(copies);
    awaitSpread(Math.min(copies, zones), copies);

    rig.down.addAll(matchersIn("z1"));
    rig.await(30, "the repair", () -> rig.down.stream().allMatch(m -> rig.groupsOn(m).isEmpty()));
    awaitSpread(Math.min(copies, zones - 1), copies);

    rig.down.clear();
    awaitSpread(Math.min(copies, zones), copies);
    IntSummaryStatistics held =
        rig.plan.nodes(Role.MATCHER).stream()
            .mapToInt(
                node ->
                    rig.groupsOn(node.name()).stream()
                        .mapToInt(group -> rig.blocksOf(group.id()).size())
                        .sum())
            .summaryStatistics();
    assertThat((double) held.getMax()).isLessThan(1.25 * held.getAverage());
  }

  @Test
  void zonesThatAreGivenLaterPartTheCopiesOnceEveryMatcherHasOne() {
    start(2);
    rig.change(new Step.SetPaused(true));
    rig.steps.clear();

    label(5, 3);
    rig.run(30);
    assertThat(rig.steps(Step.AddCopy.class)).isEmpty();

    label(6, 3);
    rig.run(5);
    assertThat(rig.steps(Step.AddCopy.class))
        .isNotEmpty()
        .allMatch(step -> step.reason().startsWith("two of its copies were in the zone z"));
    awaitSpread(2, 2);
  }

  @Test
  void aDrainNeverCostsAZone() {
    label(6, 2);
    start(2);
    matchersIn("z1").forEach(rig::drain);
    awaitSpread(2, 2);

    rig.join("elsewhere", Role.MATCHER, "h6");
    rig.moveToZone("h6", "z2");
    rig.await(
        30, "the drain", () -> matchersIn("z1").stream().allMatch(m -> rig.groupsOn(m).isEmpty()));
    assertThat(allSpan(Domain.ZONE, 2)).isTrue();
  }

  @Test
  void thePlanComesToRestThoughOneZoneHasMostOfTheMatchers() {
    label(6, 1);
    label(3, 3);
    start(2);
    rig.run(600);
    awaitSpread(2, 2);
    assertThat(rig.steps).isEmpty();
  }
}
