package org.nearwatch.sim;

import java.util.List;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;

/** The hosts and zones of a cluster's nodes. */
final class Labels {
  private Labels() {}

  /** The nodes of one role are listed together, so this spreads each role. */
  static List<NodeSpec> dealZones(List<NodeSpec> nodes, int zones) {
    return nodes.stream().map(node -> node.inZone("zone-" + nodes.indexOf(node) % zones)).toList();
  }

  /** Half the clusters keep a host to a node. The others have one to three, unevenly filled. */
  static List<NodeSpec> deal(List<NodeSpec> nodes, Dice dice) {
    int hosts = dice.oneIn(2) ? 0 : dice.of(1, 2, 2, 2, 3, 3);
    return nodes.stream()
        .map(
            node ->
                hosts > 0 && (node.role() == Role.MATCHER || node.role() == Role.ROUTER)
                    ? new NodeSpec(
                        node.name(), node.role(), "host-" + dice.below(hosts), node.address(), 0)
                    : node)
        .toList();
  }
}
