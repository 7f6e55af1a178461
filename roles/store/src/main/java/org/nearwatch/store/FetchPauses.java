package org.nearwatch.store;

import java.util.HashMap;
import java.util.Map;
import org.nearwatch.core.io.Loop;

/** Keeps a node whose disk spoils every copy from being sent whole shards without a break. */
final class FetchPauses {
  private static final long FIRST_MILLIS = 250;
  private static final long LONGEST_MILLIS = 16_000;

  /** A shard that has needed no fetch for so long begins anew. */
  private static final long FORGET_MILLIS = 60_000;

  private record Pause(long untilMillis, long millis) {}

  private final Loop loop;
  private final Map<Integer, Pause> pauses = new HashMap<>();

  FetchPauses(Loop loop) {
    this.loop = loop;
  }

  /** A try has ended that got as far as this node's disk, whether or not that took the copy. */
  void onSent(int shard, long beganAtMillis) {
    long now = loop.nowMillis();
    Pause last = pauses.get(shard);
    if (last == null || beganAtMillis - last.untilMillis() > FORGET_MILLIS) {
      pauses.put(shard, new Pause(now + FIRST_MILLIS, FIRST_MILLIS));
    } else {
      long millis = Math.min(2 * last.millis(), LONGEST_MILLIS);
      // A large shard takes minutes to send, beside which the longest pause is nothing.
      pauses.put(shard, new Pause(now + Math.max(millis, now - beganAtMillis), millis));
    }
  }

  boolean isOver(int shard) {
    Pause pause = pauses.get(shard);
    return pause == null || loop.nowMillis() >= pause.untilMillis();
  }
}
