package org.nearwatch.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import org.nearwatch.storage.StoredMatch;
import org.nearwatch.store.index.Contents;

/**
 * Holds an answer back while it names a post that should have left long ago, as after a restore or
 * an outage. Once that is swept, the log strikes it out of the fill, so it enters no result.
 */
final class UnsweptMatches {
  private static final long NONE = Long.MIN_VALUE;

  private final LongList unread = new LongArrayList();
  private final LongList firstExpiries = new LongArrayList();

  /** The latest expiry that the answer waits for. */
  private long awaitedMillis = NONE;

  void add(StoredMatch match, long firstExpiryMillis) {
    unread.add(match.position());
    firstExpiries.add(firstExpiryMillis);
  }

  /**
   * The matches are looked at only if the copy has any post that expired by {@code overdueMillis}.
   */
  void review(Contents contents, long overdueMillis) throws IOException {
    if (!unread.isEmpty() && hasExpired(contents, overdueMillis)) {
      for (int i = 0; i < unread.size(); i++) {
        long expiry = expiryOf(contents, i);
        awaitedMillis = expiry <= overdueMillis ? Math.max(awaitedMillis, expiry) : awaitedMillis;
      }
    }
    unread.clear();
    firstExpiries.clear();
    if (areAny() && !hasExpired(contents, Math.min(awaitedMillis, overdueMillis))) {
      awaitedMillis = NONE;
    }
  }

  /** Whether any had expired by then, swept since or not. No sweep takes a post out of the past. */
  boolean hadAnyExpired(Contents contents, long overdueMillis) throws IOException {
    for (int i = 0; i < unread.size(); i++) {
      if (expiryOf(contents, i) <= overdueMillis) {
        return true;
      }
    }
    return false;
  }

  private long expiryOf(Contents contents, int match) throws IOException {
    return contents.expiryOf(unread.getLong(match), firstExpiries.getLong(match));
  }

  /** As of the last review. */
  boolean areAny() {
    return awaitedMillis != NONE;
  }

  private static boolean hasExpired(Contents contents, long byMillis) throws IOException {
    return !contents.visitExpired(byMillis, _ -> false);
  }
}
