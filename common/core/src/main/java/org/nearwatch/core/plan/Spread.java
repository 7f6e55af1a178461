package org.nearwatch.core.plan;

import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.nearwatch.core.cluster.Domain;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;

/**
 * How far apart the copies of a group or a shard must stand: each in a zone and on a host of its
 * own, as far as the nodes that could hold them have enough of those.
 */
public final class Spread {
  private final Map<Domain, Integer> wanted = new EnumMap<>(Domain.class);

  public Spread(Collection<NodeSpec> candidates, int copies) {
    for (Domain domain : Domain.knownOf(candidates)) {
      wanted.put(domain, Math.min(copies, domain.of(candidates).size()));
    }
  }

  /** Matchers that are down or draining count too: only forgetting them asks for less. */
  public static Spread ofGroups(Plan plan, int copies) {
    return new Spread(plan.nodes(Role.MATCHER), copies);
  }

  /** The kind of domain of which the undrained matchers would have too few without this member. */
  public static Optional<Domain> needing(Plan plan, Member member) {
    List<NodeSpec> staying =
        plan.withRole(Role.MATCHER).stream()
            .filter(each -> !each.draining() && !each.equals(member))
            .map(Member::node)
            .toList();
    return member.node().role() == Role.MATCHER
        ? ofGroups(plan, plan.copies()).addedBy(member.node(), staying)
        : Optional.empty();
  }

  /** Over how many domains of a kind the copies must be spread. */
  public int wanted(Domain domain) {
    return wanted.getOrDefault(domain, 0);
  }

  /** The widest kind of domain of which these holders have too few. */
  public Optional<Domain> lacking(Collection<NodeSpec> holders) {
    return allLacking(holders).findFirst();
  }

  public boolean isMetBy(Collection<NodeSpec> holders) {
    return lacking(holders).isEmpty();
  }

  /** Whether a node would add a domain of a kind of which the holders have too few. */
  public boolean isHelpedBy(NodeSpec node, Collection<NodeSpec> holders) {
    return addedBy(node, holders).isPresent();
  }

  private Optional<Domain> addedBy(NodeSpec node, Collection<NodeSpec> holders) {
    return allLacking(holders)
        .filter(domain -> !domain.of(holders).contains(domain.of(node)))
        .findFirst();
  }

  private Stream<Domain> allLacking(Collection<NodeSpec> holders) {
    return wanted.keySet().stream()
        .filter(domain -> wanted(domain) > 1 && domain.of(holders).size() < wanted(domain));
  }
}
