package org.nearwatch.core.plan;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;

class RehousingTest {
  @Test
  void copiesAreDealtEvenlyAndToDifferentHostsWhateverTheOrderOfTheFile() throws Exception {
    List<NodeSpec> nodes = new ArrayList<>();
    for (String name : List.of("a1", "a2", "b1", "b2", "c1", "c2")) {
      nodes.addAll(List.of(node(name, Role.MATCHER), node(name + "-store", Role.STORE)));
    }
    Plan plan = onto(nodes);

    assertThat(plan).isEqualTo(onto(nodes.reversed()));
    assertThat(plan.members()).hasSize(12);
    assertDealt(plan.groups().values().stream().map(Group::matchers).toList(), 2, 2);
    assertDealt(plan.shards().stream().map(Shard::stores).toList(), 3, 4);
  }

  @Test
  void aGroupStaysOnAMatcherThatIsStillThereButNotOnAStoreOfThatName() throws Exception {
    Plan plan =
        onto(
            List.of(
                node("a", Role.MATCHER),
                node("b", Role.MATCHER),
                node("x", Role.MATCHER),
                node("y", Role.STORE)));

    assertThat(plan.groups().values())
        .map(Group::matchers)
        .containsOnly(List.of("x", "a"), List.of("x", "b"));
  }

  private static void assertDealt(List<List<String>> holders, int copies, long each) {
    assertThat(holders)
        .allSatisfy(
            names ->
                assertThat(names)
                    .map(name -> name.charAt(0))
                    .hasSize(copies)
                    .doesNotHaveDuplicates());
    assertThat(
            holders.stream()
                .flatMap(List::stream)
                .collect(groupingBy(name -> name, counting()))
                .values())
        .containsOnly(each);
  }

  /** Moves six groups from the matchers x and y. */
  private static Plan onto(List<NodeSpec> nodes) throws Plan.RejectedException {
    List<Step> steps = new ArrayList<>();
    for (String name : List.of("x", "y")) {
      steps.add(new Step.PutMember(new Member(node(name, Role.MATCHER), false)));
    }
    for (int group = 1; group <= 6; group++) {
      steps.add(new Step.AddLane(new Branch.Leaf(group), List.of(List.of("x", "y"))));
    }
    return Rehousing.onto(
        new ClusterSpec(nodes, Settings.DEFAULTS.with(Setting.STORE_SHARDS, 8)),
        Plan.EMPTY.apply(new PlanChange(0, steps), 1),
        0);
  }

  private static NodeSpec node(String name, Role role) {
    return new NodeSpec(name, role, name.substring(0, 1), new Address(name, 1), 0);
  }
}
