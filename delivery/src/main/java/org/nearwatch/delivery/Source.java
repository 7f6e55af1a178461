package org.nearwatch.delivery;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a gateway gets one group's results: the copies on offer, the one in use, and the reads and
 * watches that depend on it.
 *
 * <p>Any copy gives right answers, so the choice is only about time. A copy is left when it is
 * silent or lags and another is sound. The preferred copy, which spreads the load, gets its watches
 * back only after some seconds of keeping up, so a shaky one causes no flapping.
 */
final class Source {
  private static final int RETURN_REVIEWS = 50;

  /** A split or a change of copies leaves a group without one for less than this. */
  private static final int OUT_OF_REACH_REVIEWS = 10;

  /** Groups return at different reviews, so that a matcher does not get all its watches at once. */
  private static final int RETURN_SPREAD = 32;

  private static final Comparator<RemoteCopy> MERIT =
      Comparator.comparing(RemoteCopy::isSound).thenComparingLong(copy -> copy.position);

  final int group;

  /** The name of the matcher that this gateway should use when all is well. */
  String preferred = "";

  private final ClientTally tally;
  private final List<RemoteCopy> copies = new ArrayList<>(2);
  private final List<Interest> interests = new ArrayList<>();
  private @Nullable RemoteCopy copy;
  private int unservedReviews;

  Source(int group, ClientTally tally) {
    this.group = group;
    this.tally = tally;
  }

  @Nullable RemoteCopy copy() {
    return copy;
  }

  boolean hasCopies() {
    return !copies.isEmpty();
  }

  void add(Interest interest) {
    interest.source = this;
    interest.slot = interests.size();
    interests.add(interest);
    interest.joined(this);
    if (copy != null) {
      interest.ask(copy);
    }
  }

  void remove(Interest interest) {
    if (copy != null) {
      copy.link.forget(interest);
    }
    Interest last = interests.removeLast();
    if (last != interest) {
      last.slot = interest.slot;
      interests.set(last.slot, last);
    }
    interest.source = null;
    interest.left(this);
  }

  /** Removes and returns every interest, for a group that the plan no longer has. */
  List<Interest> evict() {
    List<Interest> evicted = List.copyOf(interests);
    for (Interest interest : evicted) {
      if (copy != null) {
        interest.interrupted(copy.position);
      }
      remove(interest);
    }
    return evicted;
  }

  void offer(RemoteCopy offered) {
    copies.add(offered);
    choose();
  }

  void withdraw(RemoteCopy withdrawn) {
    copies.remove(withdrawn);
    if (copy == withdrawn) {
      use(null);
      choose();
    }
  }

  void review(long expected) {
    long best = 0;
    for (RemoteCopy each : copies) {
      best = Math.max(best, each.position);
    }
    for (RemoteCopy each : copies) {
      each.review(best, expected);
    }
    choose();
    boolean served = copy != null && !copy.link.isSilent();
    unservedReviews = served ? 0 : Math.min(unservedReviews + 1, OUT_OF_REACH_REVIEWS);
  }

  boolean isOutOfReach() {
    return unservedReviews == OUT_OF_REACH_REVIEWS;
  }

  private void choose() {
    int patience = interests.isEmpty() ? 0 : RETURN_REVIEWS + group % RETURN_SPREAD;
    RemoteCopy best = null;
    for (RemoteCopy each : copies) {
      if (each.hasBeenSoundFor(patience) && each.link.name.equals(preferred)) {
        use(each);
        return;
      }
      best = best == null || MERIT.compare(each, best) > 0 ? each : best;
    }
    if (best != null && (copy == null || (!copy.isSound() && best.isSound()))) {
      use(best);
    }
  }

  private void use(@Nullable RemoteCopy next) {
    RemoteCopy last = copy;
    if (next == last) {
      return;
    }
    copy = next;
    tally.switches += last != null && !interests.isEmpty() ? 1 : 0;
    for (Interest interest : interests) {
      if (last != null) {
        last.link.forget(interest);
        interest.interrupted(last.position);
      }
      if (next != null) {
        interest.ask(next);
      }
    }
  }
}
