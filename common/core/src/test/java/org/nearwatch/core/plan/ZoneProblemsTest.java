package org.nearwatch.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** What an operator is told of a cluster in three zones. Each node has a host of its own. */
class ZoneProblemsTest {
  private final Scene scene = new Scene();

  @BeforeEach
  void startHealthy() {
    for (String zone : List.of("a", "b", "c")) {
      put("log-" + zone, Role.LOG, zone);
    }
    for (String zone : List.of("a", "b")) {
      for (Role role : List.of(Role.GATEWAY, Role.ROUTER, Role.PLANNER, Role.MATCHER)) {
        put(role.label() + "-" + zone, role, zone);
      }
    }
    put("matcher-a2", Role.MATCHER, "a");
    scene.apply(new Step.SetCopies(2));
    scene.group("matcher-a", "matcher-b");
    assertThat(scene.problems(true)).isEmpty();
    assertThat(WeakSpots.warnings(scene.plan)).isEmpty();
  }

  private void put(String name, Role role, String zone) {
    scene.put(name, role, name);
    scene.moveToZone(name, zone);
  }

  @ParameterizedTest
  @CsvSource({
    "log-b, most log nodes are in the zone a: losing it would stop writes",
    "gateway-b, every gateway is in the zone a: losing it would stop the API",
    "router-b, every router is in the zone a: losing it would stop results",
    "planner-b, every planner is in the zone a",
    "matcher-b, every matcher is in the zone a: losing it would lose subscriptions"
  })
  void aZoneThatARoleCannotDoWithoutIsAProblem(String moved, String problem) {
    scene.moveToZone(moved, "a");

    assertThat(scene.problems(true)).singleElement().asString().startsWith(problem);
  }

  @Test
  void aClusterThatIsAllInOneZoneIsHealthy() {
    scene.plan.members().keySet().forEach(name -> scene.moveToZone(name, "a"));

    assertThat(scene.problems(true)).isEmpty();
  }

  @Test
  void aNodeWithNoZoneIsNamed() {
    scene.moveToZone("router-b", "");

    assertThat(scene.problems(true))
        .singleElement()
        .asString()
        .startsWith("router-b is in no zone");
  }

  @Test
  void copiesThatShareAZoneAreAProblemAndHoldUpDrains() {
    scene.group("matcher-a", "matcher-a2");

    assertThat(scene.problems(true))
        .singleElement()
        .asString()
        .contains("1 of 2 groups have copies that share a zone", "matchers in 2 zones");
    assertThat(scene.obstacles("gateway-a")).containsExactly("1 groups are in fewer than 2 zones");
  }

  @Test
  void theLastMatcherOfANeededZoneStaysButTheLastRouterOnlyWarns() {
    scene.drain("router-b");
    assertThat(scene.problems(true)).isEmpty();
    assertThat(scene.obstacles("router-b")).isEmpty();
    assertThat(WeakSpots.warnings(scene.plan))
        .contains("losing zone a would stop results: no other zone has a router in service");

    scene.drain("matcher-b");
    assertThat(scene.obstacles("matcher-b")).anyMatch(line -> line.contains("in too few zones"));
  }

  @Test
  void aStoredPlanKeepsItsZones() {
    scene.moveToZone("router-b", "");
    WireWriter out = new WireWriter();
    scene.plan.write(out);

    assertThat(Plan.read(new WireReader(out.toBytes())).members()).isEqualTo(scene.plan.members());
  }
}
