package org.nearwatch.raft;

import java.util.Collection;
import java.util.stream.IntStream;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * One life of a log node's disk, as Raft knows it. The node keeps its name for ever, and takes a
 * new peer whenever its disk has lost what the old one promised.
 *
 * @param id the node's name, '_', and a number, which is even for a founder
 */
record Peer(String id, Address address) {
  /** The peer with which a node founds a cluster. */
  static Peer founder(NodeSpec node) {
    return at(node, 0, 1);
  }

  /**
   * This founder in a restored log. Ratis's requests name no cluster, so its peers' ids must differ
   * from those of the log that was backed up, and of its other restores, which may still call this
   * address.
   */
  Peer restoredIn(ClusterId cluster) {
    return new Peer(name() + "_" + Long.toHexString(cluster.number() & ~1L), address);
  }

  /** A peer that has never been, on the next of the node's ports that none of {@code known} has. */
  static Peer successor(NodeSpec node, Collection<Peer> known, long number) {
    int ports = NodeSpec.LOG_PORTS - 1;
    int[] used =
        known.stream()
            .filter(peer -> peer.name().equals(node.name()))
            .mapToInt(peer -> peer.address.port() - node.address().port())
            .toArray();
    int offset = Math.floorMod(IntStream.of(used).max().orElse(1), ports) + 1;
    for (int tries = 0; tries < ports && contains(used, offset); tries++) {
      offset = offset % ports + 1;
    }
    return at(node, number | 1, offset);
  }

  /** This peer on the host and in the ports of a node at that address. */
  Peer movedTo(Address node) {
    int offset = Math.floorMod(address.port() - node.port() - 1, NodeSpec.LOG_PORTS - 1) + 1;
    return new Peer(id, new Address(node.host(), node.port() + offset));
  }

  private static boolean contains(int[] values, int wanted) {
    return IntStream.of(values).anyMatch(value -> value == wanted);
  }

  private static Peer at(NodeSpec node, long number, int portOffset) {
    Address address = new Address(node.address().host(), node.address().port() + portOffset);
    return new Peer(node.name() + "_" + Long.toHexString(number), address);
  }

  static Peer of(RaftPeer peer) {
    return new Peer(peer.getId().toString(), Address.parse(peer.getAddress()));
  }

  String name() {
    return nameIn(id);
  }

  static String nameIn(String id) {
    return id.substring(0, Math.max(0, id.lastIndexOf('_')));
  }

  RaftPeerId raftId() {
    return RaftPeerId.valueOf(id);
  }

  RaftPeer toRaft() {
    return RaftPeer.newBuilder().setId(id).setAddress(address.authority()).build();
  }

  void write(WireWriter out) {
    address.write(out.string(id));
  }

  static Peer read(WireReader in) {
    return new Peer(in.string(), Address.read(in));
  }
}
