package org.nearwatch.changes.matcher;

import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.engine.RankedMatch;
import org.nearwatch.engine.Trail;

/**
 * A result that has changed.
 *
 * @param added a bit for each rank whose match the reader lacks
 * @param movedUp a bit for each of those that did not enter when it was posted
 * @param matches by rank; null if its posts never leave
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ChangedResult(
    SubscriptionKey key,
    boolean isRevised,
    byte[] owner,
    long[] order,
    int added,
    int movedUp,
    @Nullable List<RankedMatch> matches) {

  /** Of a result whose posts never leave, for a reader that has it as of a position. */
  static ChangedResult ofPosts(SubscriptionKey key, byte[] owner, long[] order, long after) {
    int added = 0;
    for (int rank = 0; rank < order.length; rank++) {
      added |= order[rank] > after ? 1 << rank : 0;
    }
    return new ChangedResult(key, false, owner, order, added, 0, null);
  }

  /**
   * Of one whose posts come and go. A wait hides whether a post entered when it was posted, and an
   * alert must not be lost, so then it did unless the result is known to have lacked it at the
   * reader's position.
   *
   * <p>A progress of 0.4.0 may have passed over a newcomer that takes existing posts. So if none of
   * its matches is as old as the reader's position, the reader may have had no result of it at all.
   *
   * <p>A revision or a wake hides all dates. A post from before both it and the reader's position
   * was either sent to the reader or was no match then, so it is no news. But a reader cannot know
   * how far each group has come, so after a revision that position is its last progress.
   *
   * @param undatedBefore no earlier than its last revision or wake
   * @param wasWhole whether the copy knew the whole result at the reader's position
   */
  static ChangedResult ofMatches(
      SubscriptionKey key,
      long version,
      long undatedBefore,
      byte[] owner,
      boolean takesExisting,
      List<RankedMatch> matches,
      long progress,
      long after,
      BooleanSupplier wasWhole) {
    long[] order = new long[matches.size()];
    int added = 0;
    for (int rank = 0; rank < order.length; rank++) {
      order[rank] = matches.get(rank).post();
      added |= matches.get(rank).entered() > after ? 1 << rank : 0;
    }
    boolean mayBeFirst = takesExisting && Integer.bitCount(added) == order.length;
    boolean isRevised = version != key.position();
    long newsAfter = isRevised && version > after ? progress : after;
    int movedUp = 0;
    for (int rank = 0; rank < order.length; rank++) {
      RankedMatch match = matches.get(rank);
      boolean asPosted =
          match.waited() ? match.post() > key.position() : match.entered() == match.post();
      boolean wasLacking =
          match.waited()
              && match.post() <= newsAfter
              && match.entered() > after
              && (match.post() < undatedBefore || (!mayBeFirst && wasWhole.getAsBoolean()));
      movedUp |= (asPosted && !wasLacking) ? 0 : 1 << rank;
    }
    return new ChangedResult(key, isRevised, owner, order, added, movedUp & added, matches);
  }

  long hash() {
    return Trail.hash(Trail.tag(key.position()));
  }

  boolean isAdded(int rank) {
    return (added >>> rank & 1) != 0;
  }

  boolean hasMovedUp(int rank) {
    return (movedUp >>> rank & 1) != 0;
  }

  int shard(int rank) {
    return matches == null ? RankedMatch.NO_SHARD : matches.get(rank).shard();
  }

  /** Of a match's distance, in a result that is revised. */
  double distance(int rank) {
    return Objects.requireNonNull(matches).get(rank).rank();
  }

  long entered(int rank) {
    return matches == null ? order[rank] : matches.get(rank).entered();
  }
}
