package org.nearwatch.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.nearwatch.store.index.Contents;

/**
 * The posts of one shard that the answers to an ask name, though they should have left long ago, as
 * after a restore or an outage. Once one is swept, the log strikes it out of a fill, so it enters
 * no result.
 */
final class UnsweptMatches {
  private record Match(int question, long post, long firstExpiryMillis) {
    boolean hadExpired(Contents contents, long byMillis) throws IOException {
      return contents.expiryOf(post, firstExpiryMillis) <= byMillis;
    }

    boolean isDue(Contents contents, long byMillis) throws IOException {
      return hadExpired(contents, byMillis) && contents.isLive(post);
    }
  }

  /** No sweep takes a post out of the past. */
  private final boolean areOfThePast;

  /** At first all, and after a review those that are overdue. */
  private List<Match> matches = new ArrayList<>();

  UnsweptMatches(boolean areOfThePast) {
    this.areOfThePast = areOfThePast;
  }

  void add(int question, long post, long firstExpiryMillis) {
    matches.add(new Match(question, post, firstExpiryMillis));
  }

  void review(Contents contents, long overdueMillis) throws IOException {
    List<Match> overdue = new ArrayList<>();
    if (areAny() && (areOfThePast || contents.sweptThrough(overdueMillis) < overdueMillis)) {
      for (Match match : matches) {
        if (areOfThePast
            ? match.hadExpired(contents, overdueMillis)
            : match.isDue(contents, overdueMillis)) {
          overdue.add(match);
        }
      }
    }
    matches = overdue;
  }

  /** Drops those that have left, as far as the first that has not. So it is cheap to repeat. */
  void dropSwept(Contents contents, long overdueMillis) throws IOException {
    while (areAny() && !matches.getLast().isDue(contents, overdueMillis)) {
      matches.removeLast();
    }
  }

  /** The positions of those that are live, and have expired by a time of day. */
  LongList due(Contents contents, long byMillis) throws IOException {
    LongList posts = new LongArrayList();
    for (Match match : matches) {
      if (match.isDue(contents, byMillis)) {
        posts.add(match.post);
      }
    }
    return posts;
  }

  boolean areAny() {
    return !matches.isEmpty();
  }

  void markQuestions(BitSet questions) {
    matches.forEach(match -> questions.set(match.question));
  }
}
