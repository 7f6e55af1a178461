package org.nearwatch.raft;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.nearwatch.core.io.Address;

/**
 * Where the peers listen now. Raft's members keep the addresses with which they joined, since to
 * change those takes a majority, and a majority may have moved. Any thread may call.
 */
final class Whereabouts {
  private record Sighting(Peer peer, Address node) {}

  private final Map<String, Sighting> byName = new ConcurrentHashMap<>();

  /**
   * Notes the address of a peer's node, and says whether the peer is elsewhere than was thought.
   */
  boolean note(Peer peer, Address node) {
    Peer before = find(peer);
    byName.put(peer.name(), new Sighting(peer, node));
    return !before.equals(find(peer));
  }

  /** It goes by the id, since Ratis may have a founder's address from a later cluster file. */
  Peer find(Peer peer) {
    Sighting last = byName.get(peer.name());
    return last != null && last.peer().id().equals(peer.id())
        ? last.peer().movedTo(last.node())
        : peer;
  }
}
