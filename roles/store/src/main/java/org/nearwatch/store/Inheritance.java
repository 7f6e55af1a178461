package org.nearwatch.store;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.nearwatch.core.cluster.Domain;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;

/** What a store node takes over when others are lost. */
final class Inheritance {
  private Inheritance() {}

  /**
   * The most shards that a node has once any one node, host or zone is lost. The planner keeps
   * copies apart, so it deals a loss evenly to what is left of the narrowest domain around it.
   */
  static int mostShards(Plan plan, NodeSpec self) {
    List<Member> around = plan.withRole(Role.STORE);
    List<Function<NodeSpec, String>> widestFirst = new ArrayList<>();
    Domain.knownOf(around.stream().map(Member::node).toList())
        .forEach(domain -> widestFirst.add(domain::of));
    widestFirst.add(NodeSpec::name);
    long most = 0;
    for (Function<NodeSpec, String> partOf : widestFirst) {
      var staying =
          around.stream()
              .filter(each -> !each.draining())
              .collect(groupingBy(each -> partOf.apply(each.node()), counting()));
      long heirs = staying.values().stream().mapToLong(each -> each).sum();
      staying.remove(partOf.apply(self));
      heirs -= staying.isEmpty() ? 0 : Collections.max(staying.values());
      most = Math.max(most, Math.ceilDiv(copiesOn(around, plan), Math.max(1, heirs)));
      around =
          around.stream()
              .filter(each -> partOf.apply(each.node()).equals(partOf.apply(self)))
              .toList();
    }
    return (int) Math.min(most, plan.shards().size());
  }

  private static long copiesOn(List<Member> stores, Plan plan) {
    List<String> names = stores.stream().map(Member::name).toList();
    return plan.shards().stream()
        .flatMap(shard -> shard.stores().stream())
        .filter(names::contains)
        .count();
  }
}
