package org.nearwatch.delivery.server;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.PostFacts;

/**
 * Tells the matches that moved up when they should have been gone. A store that was away sweeps
 * shard by shard, and each remove lets in a spare that may have expired too. Such a result is exact
 * by the feed, but no stream is sent it: it waits for the rest of the sweep. See
 * journal/bug-expired-posts-after-outage.md.
 */
public final class OverdueMatches {
  private static final long GRAIN_MILLIS = 500;

  /** Over an hour. A match that is older counts as having entered then. */
  private static final int MOST_TIMES = 8192;

  private final Loop loop;

  /** When the first copy here went beyond each of these positions. */
  private final NavigableMap<Long, Long> passedAtMillis = new TreeMap<>();

  private LongPredicate hasPassed = _ -> false;
  private long highest;
  private long notedAtMillis = Long.MIN_VALUE / 2;

  public OverdueMatches(Loop loop) {
    this.loop = loop;
  }

  /** Sets who says whether a time of day has passed. Until then, no match is overdue. */
  public void goBy(LongPredicate clock) {
    hasPassed = clock;
  }

  /** A copy stands at a position. */
  void reached(long position) {
    if (position > highest && loop.nowMillis() - notedAtMillis >= GRAIN_MILLIS) {
      notedAtMillis = loop.nowMillis();
      passedAtMillis.put(highest, notedAtMillis);
      if (passedAtMillis.size() > MOST_TIMES) {
        passedAtMillis.pollFirstEntry();
      }
    }
    highest = Math.max(highest, position);
  }

  /** A post's own expiry. Only the store knows whether the cluster's lifetime was renewed. */
  public static long expiryOf(byte[] post) {
    return PostFacts.lifeEndMillis(post) == 0
        ? PostFacts.expiresAtMillis(post, 0)
        : PostFacts.NEVER;
  }

  /** Whether the post at a position was overdue when it entered a result at a later one. */
  public boolean includes(long post, long entered, long expiryMillis) {
    if (entered == post || expiryMillis >= loop.wallMillis()) {
      return false;
    }
    Map.Entry<Long, Long> passed = passedAtMillis.lowerEntry(entered);
    long atMillis = (passed == null ? passedAtMillis.firstEntry() : passed).getValue();
    return hasPassed.test(expiryMillis + PostFacts.OVERDUE_MILLIS + loop.nowMillis() - atMillis);
  }
}
