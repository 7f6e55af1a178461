package org.nearwatch.fuzz;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.wire.Format;

/** Numbers the links that a node dials, since it may have several of one service to one peer. */
final class Dials {
  private static final int PEERS = 8;

  private final Map<String, Integer> counts = new HashMap<>();

  /** Below {@link Cue#CALLER}. */
  int next(Address address, Format service) {
    int peer = Math.max(place(Stage.NODES, address), place(Stage.WITH_STORE, address));
    int earlier = counts.merge(service.name() + peer, 1, Integer::sum) - 1;
    return Math.floorMod(earlier * PEERS + peer, Cue.CALLER);
  }

  private static int place(List<NodeSpec> nodes, Address address) {
    return nodes.stream().map(NodeSpec::address).toList().indexOf(address);
  }

  static boolean samePeer(int link, int other) {
    return link % PEERS == other % PEERS;
  }
}
