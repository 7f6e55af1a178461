package org.nearwatch.raft;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts the calls that a follower has made in vain to each other node's Raft port. Nothing else
 * uses that way until the leader is lost. Confined to the loop.
 */
final class UnreachedPeers {
  static final long EVERY_MILLIS = 1000;

  /** As many as the pulses for which any other link may be silent. */
  private static final int PATIENCE = 3;

  private final SortedMap<String, Integer> unanswered = new TreeMap<>();

  /** Counts a call to each of these nodes, and forgets the others, which are down or have left. */
  void sent(List<String> nodes) {
    unanswered.keySet().retainAll(nodes);
    nodes.forEach(node -> unanswered.merge(node, 1, Integer::sum));
  }

  void answered(String node) {
    unanswered.remove(node);
  }

  /** Both gRPC and TCP wait ever longer before they try again, so a mended way would lie unused. */
  boolean needsNewChannels(String node) {
    return unanswered.getOrDefault(node, 1) % (2 * PATIENCE) == 0;
  }

  @Nullable String trouble() {
    List<String> silent =
        unanswered.keySet().stream()
            .filter(node -> unanswered.getOrDefault(node, 0) > PATIENCE)
            .toList();
    return silent.isEmpty()
        ? null
        : "it cannot reach the Raft port of %s, so the log may be unable to replace its leader: open all log ports between all log nodes"
            .formatted(String.join(" or ", silent));
  }
}
