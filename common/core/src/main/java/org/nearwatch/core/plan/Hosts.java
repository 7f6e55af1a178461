package org.nearwatch.core.plan;

import static java.util.stream.Collectors.toCollection;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import org.nearwatch.core.cluster.Role;

/** What the loss of one host may cost, by the members' labels. */
public final class Hosts {
  private Hosts() {}

  /** The hosts of some members. */
  static SortedSet<String> of(Collection<Member> members) {
    return members.stream().map(each -> each.node().host()).collect(toCollection(TreeSet::new));
  }

  /** How many hosts the members with these names have. */
  public static int count(Plan plan, List<String> names) {
    return of(names.stream().map(name -> plan.members().get(name)).toList()).size();
  }

  /**
   * On how many hosts each group must stand. Matchers that are down or draining count too: only
   * forgetting them lowers this.
   */
  public static int wanted(Plan plan, int copies) {
    return Math.min(copies, of(plan.withRole(Role.MATCHER)).size());
  }

  /** Whether the matchers that are not draining are on too few hosts without this member's. */
  public static boolean needs(Plan plan, Member member) {
    SortedSet<String> staying =
        of(undrained(plan, Role.MATCHER).stream().filter(each -> !each.equals(member)).toList());
    return member.node().role() == Role.MATCHER
        && !staying.contains(member.node().host())
        && staying.size() < wanted(plan, plan.copies());
  }

  /**
   * The host that has most of the log nodes, in a cluster on several hosts. Log nodes that are on
   * loopback with no label show that there is one machine, whatever the other nodes' labels.
   */
  static Optional<String> withMostLogNodes(Plan plan) {
    List<Member> logs = plan.withRole(Role.LOG);
    boolean unlabelled =
        logs.stream()
            .map(Member::node)
            .allMatch(log -> log.address().isLoopback() && log.host().equals(log.address().host()));
    return unlabelled || of(logs).size() == logs.size() || of(plan.members().values()).size() == 1
        ? Optional.empty()
        : of(logs).stream().filter(host -> hasMost(host, logs)).findFirst();
  }

  private static boolean hasMost(String host, List<Member> members) {
    return 2 * members.stream().filter(each -> each.node().host().equals(host)).count()
        > members.size();
  }

  /** The hosts whose loss would do more harm than a cluster on several hosts should suffer. */
  public static List<String> warnings(Plan plan) {
    List<String> warnings = new ArrayList<>();
    if (of(plan.members().values()).size() > 1) {
      for (Role role : Role.values()) {
        List<Member> members = role == Role.LOG ? plan.withRole(role) : undrained(plan, role);
        for (String host : of(members)) {
          if (role == Role.LOG ? hasMost(host, members) : of(members).size() == 1) {
            warnings.add("losing host " + host + " would " + costOfLosing(role));
          }
        }
      }
    }
    return warnings;
  }

  private static String costOfLosing(Role role) {
    return switch (role) {
      case LOG -> "stop writes, and could lose acknowledged ones: it has most of the log nodes";
      case MATCHER -> "lose subscriptions: no other host has a matcher in service";
      case STORE -> "lose the live posts: no other host has a store node in service";
      case GATEWAY -> "stop the API: no other host has a gateway in service";
      case ROUTER -> "stop results: no other host has a router in service";
      case PLANNER -> "stop the replacing of lost copies: no other host has a planner in service";
    };
  }

  private static List<Member> undrained(Plan plan, Role role) {
    return plan.withRole(role).stream().filter(member -> !member.draining()).toList();
  }
}
