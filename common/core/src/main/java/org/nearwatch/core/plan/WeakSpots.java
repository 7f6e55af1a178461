package org.nearwatch.core.plan;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.nearwatch.core.cluster.Domain;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;

/** The zones and hosts that a role cannot do without. Only an operator can mend those. */
public final class WeakSpots {
  private record Spot(Domain domain, String name, Role role) {
    String warning() {
      String why =
          role == Role.LOG
              ? "it has most of the log nodes"
              : "no other %s has a %s in service".formatted(domain.label(), noun());
      return "losing %s %s would %s: %s".formatted(domain.label(), name, cost(), why);
    }

    String problem() {
      return "%s %s %s: losing it would %s. Run %s %s"
          .formatted(
              role == Role.LOG ? "most log nodes are" : "every " + noun() + " is",
              domain.within("the"),
              name,
              cost(),
              role == Role.LOG ? "fewer than half of them" : "one",
              domain.within(role == Role.LOG ? "each" : "another"));
    }

    private String noun() {
      return role == Role.STORE ? "store node" : role.label();
    }

    private String cost() {
      return switch (role) {
        case LOG -> "stop writes, and could lose acknowledged ones";
        case MATCHER -> "lose subscriptions";
        case STORE -> "lose the live posts";
        case GATEWAY -> "stop the API";
        case ROUTER -> "stop results";
        case PLANNER -> "stop the replacing of lost copies";
      };
    }
  }

  private WeakSpots() {}

  /** All of them, as they will be once the nodes that are draining have stopped. */
  public static List<String> warnings(Plan plan) {
    if (plan.withRole(Role.STORE).stream().anyMatch(store -> store.node().address().isSocket())) {
      return List.of(
          "this is a single server, so there is one copy of the data: it survives a crash or a"
              + " power cut, but not the loss of its disk. Take backups");
    }
    return find(plan, member -> member.node().role() == Role.LOG || !member.draining()).stream()
        .map(Spot::warning)
        .toList();
  }

  /**
   * Those that make a cluster unhealthy: any zone, and a host with most log nodes. Log nodes that
   * are on loopback with no label show that there is one machine, whatever the other nodes' labels.
   */
  static List<String> problems(Plan plan) {
    List<NodeSpec> logs = plan.nodes(Role.LOG);
    boolean logsShareAHost =
        Domain.HOST.of(logs).size() < logs.size()
            && !logs.stream().allMatch(NodeSpec::isOnLocalHost);
    return find(plan, _ -> true).stream()
        .filter(spot -> spot.domain() == Domain.ZONE || (spot.role() == Role.LOG && logsShareAHost))
        .map(Spot::problem)
        .toList();
  }

  /** A cluster that is all in one zone, or on one host, is not meant to survive the loss of it. */
  private static List<Spot> find(Plan plan, Predicate<Member> counts) {
    List<NodeSpec> all = plan.nodes(plan.members().keySet());
    List<Spot> spots = new ArrayList<>();
    for (Domain domain : Domain.knownOf(all)) {
      if (domain.of(all).size() < 2) {
        continue;
      }
      for (Role role : Role.values()) {
        List<NodeSpec> nodes =
            plan.withRole(role).stream().filter(counts).map(Member::node).toList();
        int fatal = role == Role.LOG ? nodes.size() / 2 + 1 : nodes.size();
        nodes.stream()
            .collect(groupingBy(domain::of, TreeMap::new, counting()))
            .forEach(
                (name, count) -> {
                  if (count >= fatal) {
                    spots.add(new Spot(domain, name, role));
                  }
                });
      }
    }
    return spots;
  }
}
