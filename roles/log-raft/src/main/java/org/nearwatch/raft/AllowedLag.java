package org.nearwatch.raft;

import java.util.HashMap;
import java.util.Map;

/**
 * How many indexes another log node may have applied beyond this one: a second's worth, or half of
 * what a result may be late. That depends on the length of the ticks, so it goes by that node's
 * pace.
 */
final class AllowedLag {
  /** A second of full ticks. */
  private static final long LEAST = 50;

  /** A second of the shortest. A node that is faster still is catching up. */
  private static final long MOST = 200;

  private final Map<String, Long> byNode = new HashMap<>();

  void advanced(String node, long indexes, long millis) {
    byNode.put(node, Math.clamp(indexes * 1000 / Math.max(1, millis), LEAST, MOST));
  }

  long of(String node) {
    return byNode.getOrDefault(node, LEAST);
  }
}
