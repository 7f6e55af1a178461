package org.nearwatch.log;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.Role;

/** Where the other log nodes run. One may move, so its own word counts before the cluster file. */
final class Hosts {
  private final NodeSpec self;
  private final List<NodeSpec> others;
  private final PresenceBoard board;

  /** The board forgets a node that has long been down. */
  private final Map<String, String> reported = new HashMap<>();

  Hosts(ClusterSpec spec, NodeSpec self, PresenceBoard board) {
    this.self = self;
    this.board = board;
    others =
        spec.withRole(Role.LOG).stream().filter(log -> !log.name().equals(self.name())).toList();
  }

  /** The log nodes on other hosts, or none unless {@code sharing} others are on this one's. */
  List<NodeSpec> elsewhereIfShared(int sharing) {
    List<NodeSpec> elsewhere =
        others.stream().filter(log -> !hostOf(log).equals(self.host())).toList();
    return others.size() - elsewhere.size() >= sharing ? elsewhere : List.of();
  }

  private String hostOf(NodeSpec log) {
    NodeStatus status = board.last(log.name());
    if (status != null) {
      reported.put(log.name(), status.node().host());
    }
    return reported.getOrDefault(log.name(), log.host());
  }
}
