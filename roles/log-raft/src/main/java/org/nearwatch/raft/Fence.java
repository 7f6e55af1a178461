package org.nearwatch.raft;

import java.util.HashMap;
import java.util.Map;

/**
 * Spoils the elections that were under way when some log node came to the start gate. Their
 * candidates may count a vote which that node has forgotten, and it may pass without hearing them.
 * Any thread may call.
 */
final class Fence {
  /** Each node's term as of some moment since the fence was last raised. */
  private final Map<String, Long> terms = new HashMap<>();

  private long sinceRound = -1;

  /** No node gets a vote until it has answered a question of this round, or of a later one. */
  synchronized void raise(long round) {
    sinceRound = round;
    terms.clear();
  }

  synchronized void hear(String node, long round, long term) {
    if (round >= sinceRound) {
      terms.merge(node, term, Math::min);
    }
  }

  /** Whether that node can have stood for that term only since the fence was last raised. */
  synchronized boolean admits(String candidate, long term) {
    return sinceRound < 0 || term > terms.getOrDefault(candidate, Long.MAX_VALUE);
  }
}
