package org.nearwatch.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.cluster.Trouble.Harm;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** What an operator is told of a cluster whose matchers a1 and a2 share a host, and b1 has one. */
class ProblemsTest {
  private final Scene scene = new Scene();

  @BeforeEach
  void startHealthy() {
    for (String host : List.of("a", "b", "c")) {
      scene.put("log-" + host, Role.LOG, host);
    }
    for (String host : List.of("a", "b")) {
      scene.put("gateway-" + host, Role.GATEWAY, host);
      scene.put("router-" + host, Role.ROUTER, host);
    }
    for (String name : List.of("a1", "a2", "b1")) {
      scene.put(name, Role.MATCHER, name.substring(0, 1));
    }
    scene.hear("log-a", status -> status.leader(true));
    scene.apply(new Step.SetCopies(2));
    scene.group("a1", "b1");
    scene.group("a2", "b1");
    assertThat(scene.problems(true)).isEmpty();
    assertThat(WeakSpots.warnings(scene.plan)).isEmpty();
  }

  private void allFallBehind() {
    for (String name : scene.plan.members().keySet()) {
      scene.hear(name, status -> status.ready(false).liveGroups(new int[0]));
    }
  }

  @Test
  void aGrowthIsNotDoneUntilEveryListedLogNodeHasJoined() {
    scene.put("log-d", Role.LOG, "d");
    scene.hear("log-d", status -> status.figure(Signal.LOG_NODES_LISTED, 5));
    assertThat(scene.problems(true))
        .singleElement()
        .asString()
        .startsWith("only 4 of the cluster file's 5 log nodes have joined:");

    scene.put("log-e", Role.LOG, "e");
    assertThat(scene.problems(true)).isEmpty();

    scene.stop("log-e");
    scene.apply(new Step.RemoveMember("log-e"));
    assertThat(scene.problems(true)).singleElement().asString().contains("log-e is down");
  }

  @Test
  void aLogWithoutALeaderIsOneLine() {
    allFallBehind();
    scene.stop("log-a", "log-b");

    assertThat(scene.problems(false))
        .containsExactly(
            "the log has no leader, and log-a, log-b are down: writes and default reads are"
                + " refused, and results stand still");
  }

  @Test
  void aNodeThatIsUpButOutOfReachIsNamedWithItsCallers() {
    callInVain("gateway-b", "b1");
    callInVain("a1", "router-a");

    assertThat(scene.problems(true))
        .satisfiesExactly(
            line -> assertThat(line).startsWith("b1 at b1:1 is up, but out of reach of gateway-b:"),
            line ->
                assertThat(line)
                    .startsWith("router-a at router-a:1 is up, but out of reach of a1:"));
  }

  @Test
  void aGroupIsNotCalledReadableThroughAGatewayThatReachesNoCopy() {
    callInVain("gateway-a", "a1");
    callInVain("gateway-b", "b1");
    assertThat(scene.problems(true)).hasSize(2).allMatch(line -> line.contains("out of reach"));

    scene.stop("a1");

    assertThat(scene.problems(true))
        .startsWith(
            "1 of 2 groups have no live copy within reach of gateway-b: their subscriptions cannot"
                + " be read there")
        .noneMatch(line -> line.contains("they can be read") || line.startsWith("a1 at"));
  }

  @Test
  void aNodeOutOfReachCannotStandInForOneThatIsDrained() {
    scene.drain("router-a");
    assertThat(scene.obstacles("router-a")).isEmpty();

    callInVain("b1", "router-b");

    assertThat(scene.obstacles("router-a")).singleElement().asString().startsWith("another router");
  }

  private void callInVain(String caller, String callee) {
    scene.hear(caller, status -> status.unanswered(List.of(new Address(callee, 1))));
  }

  @Test
  void aHandOverOfTheLeadIsNoProblem() {
    scene.hear("log-a", status -> status.leader(false));
    assertThat(scene.problems(true)).isEmpty();
  }

  @Test
  void aGatewayThatHearsNobodyCallsNobodyDown() {
    scene.stop(scene.plan.members().keySet().toArray(String[]::new));
    assertThat(scene.problems(false)).singleElement().asString().contains("hears no log node");
  }

  @Test
  void withNoRouterNobodyIsSaidToCatchUp() {
    allFallBehind();
    scene.hear("log-a", status -> status.leader(true));
    scene.stop("router-a", "router-b");

    assertThat(scene.problems(false))
        .containsExactly("router-a, router-b are down: with no router, results stand still");
  }

  @Test
  void groupsThatCannotBeReadComeBeforeThoseThatLackACopy() {
    scene.stop("a1", "b1");
    scene.hear("gateway-a", status -> status.ready(false));

    assertThat(scene.problems(false))
        .satisfiesExactly(
            line -> assertThat(line).startsWith("1 of 2 groups").contains("cannot be read"),
            line -> assertThat(line).isEqualTo("a1, b1 are down"),
            line -> assertThat(line).contains("fewer than 2 live copies: they can be read"));
  }

  @Test
  void theNodesOwnTroublesCrossTheWireAndAreFoldedAndOrdered() {
    scene.hear("a1", status -> status.ready(false));
    scene.hear("log-b", status -> status.ready(false).trouble(Harm.AT_RISK, "bad disk"));
    scene.hear("a2", status -> status.trouble(Harm.NO_SUBSCRIBES, "full"));
    scene.hear("b1", status -> status.trouble(Harm.NO_SUBSCRIBES, "full"));

    assertThat(scene.problems(true))
        .containsExactly("a2, b1: full", "log-b: bad disk", "a1 is catching up");
    NodeStatus said = scene.roster.get("log-b").status();
    WireWriter out = new WireWriter();
    said.write(out);
    assertThat(NodeStatus.read(new WireReader(out.toBytes())).troubles())
        .isEqualTo(said.troubles());
  }

  @Test
  void aNodeInTroubleCannotStandInForADrainedOne() {
    scene.drain("log-c");
    assertThat(scene.obstacles("log-c")).isEmpty();

    scene.hear("log-b", status -> status.trouble(Harm.AT_RISK, "bad disk"));
    assertThat(scene.obstacles("log-c")).singleElement().asString().startsWith("log-b must be");
  }

  @Test
  void copiesOnOneHostAreUnhealthyAndHoldUpEveryDrain() {
    scene.drain("gateway-a");
    assertThat(scene.obstacles("gateway-a")).isEmpty();

    scene.group("a1", "a2");

    assertThat(scene.problems(true))
        .singleElement()
        .asString()
        .startsWith("1 of 3 groups have copies that share a host");
    assertThat(scene.obstacles("gateway-a")).containsExactly("1 groups are on fewer than 2 hosts");
  }

  @Test
  void onlyForgettingAHostLowersTheBar() {
    for (Group group : scene.plan.groups().values()) {
      String other = group.holder("a1") == null ? "a1" : "a2";
      scene.apply(new Step.AddCopy(group.id(), other, "b1 is down"));
      scene.apply(new Step.DropCopy(group.id(), "b1", false));
    }
    scene.hear("a1", status -> status);
    scene.hear("a2", status -> status);
    scene.drain("b1");
    assertThat(scene.problems(true)).anyMatch(line -> line.contains("share a host"));
    assertThat(scene.obstacles("b1")).anyMatch(line -> line.contains("too few hosts"));

    scene.stop("b1");
    assertThat(scene.problems(true)).anyMatch(line -> line.contains("share a host"));

    scene.apply(new Step.RemoveMember("b1"));
    assertThat(scene.problems(true)).isEmpty();
    assertThat(WeakSpots.warnings(scene.plan))
        .singleElement()
        .asString()
        .contains("lose subscriptions");
  }

  @Test
  void logNodesThatShareAHostAreNamedAndKeepTheThirdFromDraining() {
    scene.put("log-b", Role.LOG, "a");
    assertThat(WeakSpots.warnings(scene.plan))
        .singleElement()
        .asString()
        .startsWith("losing host a would stop writes");

    scene.drain("log-c");
    assertThat(scene.obstacles("log-c")).singleElement().asString().contains("share a host");
  }

  @Test
  void aHostThatCanAcknowledgeAloneIsAProblem() {
    scene.put("log-b", Role.LOG, "a");
    assertThat(scene.problems(true)).singleElement().asString().contains("on the host a");
    scene.put("log-c", Role.LOG, "a");
    assertThat(scene.problems(true)).singleElement().asString().contains("on the host a");
  }

  @Test
  void unlabelledLogNodesOnLoopbackAreAClusterOnOneMachine() {
    for (String name : List.of("log-a", "log-b", "log-c")) {
      var node = new NodeSpec(name, Role.LOG, "127.0.0.1", new Address("127.0.0.1", 1), 0);
      scene.apply(new Step.PutMember(new Member(node, false)));
    }
    assertThat(scene.problems(true)).isEmpty();
  }

  @Test
  void aDrainThatLeavesARoleOnOneHostSaysSo() {
    scene.drain("router-b");
    assertThat(scene.obstacles("router-b")).isEmpty();
    assertThat(WeakSpots.warnings(scene.plan))
        .containsExactly("losing host a would stop results: no other host has a router in service");
  }
}
