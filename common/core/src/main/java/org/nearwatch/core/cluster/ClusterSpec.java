package org.nearwatch.core.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.nearwatch.core.io.Address;

/**
 * The description that every node starts from. The log nodes in it must be right; other nodes may
 * join later without being listed.
 */
public record ClusterSpec(List<NodeSpec> nodes, Settings settings) {
  public List<NodeSpec> withRole(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public List<Address> logAddresses() {
    return withRole(Role.LOG).stream().map(NodeSpec::address).toList();
  }

  /**
   * The log nodes in the order in which this node prefers to read from them. The nodes of a role
   * are spread evenly over the first places, and those that share a first over the second. So when
   * a log node is lost or sends its readers away, the others share them.
   */
  public List<Address> logAddressesFor(NodeSpec reader) {
    List<Address> logs = new ArrayList<>(logAddresses());
    int listed = withRole(reader.role()).indexOf(reader);
    int index = listed < 0 ? reader.name().hashCode() : listed;
    Collections.rotate(logs, index);
    Collections.rotate(logs.subList(1, logs.size()), Math.floorDiv(index, logs.size()));
    return List.copyOf(logs);
  }
}
