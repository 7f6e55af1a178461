package org.nearwatch.core.cluster;

import static java.util.stream.Collectors.toCollection;

import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** A kind of failure domain: the nodes that have the same label for it may all fail together. */
public enum Domain {
  ZONE("zone", "in"),
  HOST("host", "on");

  private final String label;
  private final String preposition;

  Domain(String label, String preposition) {
    this.label = label;
    this.preposition = preposition;
  }

  /**
   * The kinds that all these nodes have a label for, the widest first. If zones counted while only
   * some nodes have one, all copies would be drawn to those.
   */
  public static List<Domain> knownOf(Collection<NodeSpec> nodes) {
    return nodes.stream().allMatch(NodeSpec::hasZone) ? List.of(ZONE, HOST) : List.of(HOST);
  }

  /** The widest kind of which these nodes could lose one and have another, or else the host. */
  public static Domain toSurvive(Collection<NodeSpec> nodes) {
    return knownOf(nodes).stream().filter(d -> d.of(nodes).size() > 1).findFirst().orElse(HOST);
  }

  /** How likely two nodes are to fail together, as a rank. It is 0 if they share no domain. */
  public static int conflict(NodeSpec a, NodeSpec b) {
    return (a.host().equals(b.host()) ? 2 : 0) + (a.hasZone() && a.zone().equals(b.zone()) ? 1 : 0);
  }

  /** The sum of a node's conflicts with those of these that are not itself. */
  public static int conflict(NodeSpec node, Collection<NodeSpec> others) {
    return others.stream().mapToInt(other -> other.equals(node) ? 0 : conflict(node, other)).sum();
  }

  public String of(NodeSpec node) {
    return this == ZONE ? node.zone() : node.host();
  }

  public SortedSet<String> of(Collection<NodeSpec> nodes) {
    return nodes.stream().map(this::of).collect(toCollection(TreeSet::new));
  }

  public String label() {
    return label;
  }

  /** Words such as "on the host" and "in another zone". */
  public String within(String which) {
    return preposition + " " + which + " " + label;
  }

  /** Words such as "on 3 hosts" and "in too few zones". */
  public String across(String howMany) {
    return within(howMany) + "s";
  }
}
