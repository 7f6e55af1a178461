package org.nearwatch.delivery.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.CopyDirectory;

/**
 * Where a gateway gets one group's results: the copies on offer, the one in use, and the reads and
 * watches that depend on it.
 *
 * <p>Any copy gives right answers, so the choice is only about time. A copy is left when it is
 * silent, lags or is cut off from the store, and another is sound, or sooner if another is well
 * ahead and the gateway can spare the requests. Copies that are all late pass one another at every
 * step, so the other is judged by its {@link Lateness}. The preferred copy, which spreads the load,
 * gets its watches back only after some seconds of keeping up, so a shaky one causes no flapping. A
 * read is cheap to move, so it goes to whichever copy can answer it.
 */
final class Source {
  /** Knows which sources need to be looked at. Most do not. */
  interface Attention {
    /** It is to be reviewed until it is calm again. */
    void stir(Source source);

    /** A copy has been offered or withdrawn. */
    void offersChanged(Source source);

    void setReading(Source source, boolean has);
  }

  /** Some seconds of keeping up, so that a shaky copy does not make its watches flap. */
  private static final int RETURN_REVIEWS = 50;

  /** A split or a change of copies leaves a group without one for less than this. */
  private static final int OUT_OF_REACH_REVIEWS = 10;

  /** Until then its matchers may be in one long step, which has closed their links. */
  private static final int OUT_OF_SERVICE_REVIEWS = 150;

  /** Groups return at different reviews, so that a matcher does not get all its watches at once. */
  private static final int RETURN_SPREAD = 32;

  /** A copy is given this long to answer before it may be left in a hurry. */
  private static final int SETTLING_REVIEWS = 3;

  private static final Comparator<RemoteCopy> MERIT =
      Comparator.comparing(RemoteCopy::isSound).thenComparingLong(copy -> copy.position());

  final int group;

  /** The name of the matcher that this gateway should use when all is well. */
  String preferred = "";

  /** The groups that it became, once it has retired. */
  final List<Source> heirs = new ArrayList<>(0);

  /** Those that it was made from, until it retires too. */
  final List<Source> parents = new ArrayList<>(0);

  /** The keys that it had, while it may stand in for its heirs. This keeps an old plan. */
  Predicate<SubscriptionKey> covered = _ -> false;

  /** The furthest that a copy in use has come, here or for the group's parents. */
  long served;

  private final ClientTally tally;
  private final Attention attention;
  private final List<RemoteCopy> copies = new ArrayList<>(2);
  private final List<Interest> interests = new ArrayList<>();
  private final Set<Read> reads = new LinkedHashSet<>(0);
  private @Nullable RemoteCopy copy;
  private int unservedReviews;
  private int reviewsOnCopy;

  /**
   * It left a copy in a hurry, and has had no answer since. A copy seems late until the requests
   * reach it, so over a long link a second hurry could lead to a third, and none be answered.
   */
  private boolean hurried;

  Source(int group, ClientTally tally, Attention attention) {
    this.attention = attention;
    this.group = group;
    this.tally = tally;
  }

  /** How far the copy in use has sent its changes. */
  long sentThrough() {
    return copy == null ? 0 : copy.front.sentThrough;
  }

  long stoppedAtMillis(boolean mustWait) {
    return copy == null || copy.link.isSilent()
        ? Long.MIN_VALUE
        : copy.front.stoppedAtMillis(mustWait);
  }

  long heldBackMillis(long nowMillis) {
    return copy == null ? 0 : copy.front.heldBackMillis(nowMillis);
  }

  /** Runs a task once, when the copy in use may have sent further. */
  void whenMoved(Runnable task) {
    if (copy != null) {
      copy.link.offers.whenMoved(task);
    }
  }

  /** Whether someone waits for this copy. */
  boolean uses(RemoteCopy one) {
    return one.equals(copy) && !interests.isEmpty();
  }

  /** Whether a review can change nothing, for as long as every copy keeps up with the feed. */
  boolean isCalm(long mark) {
    if (copy == null || reviewsOnCopy < SETTLING_REVIEWS || unservedReviews > 0) {
      return false;
    }
    for (RemoteCopy each : copies) {
      if (each.front.sentThrough < mark
          || !each.hasBeenSoundFor(RETURN_REVIEWS + RETURN_SPREAD)
          || (each.link.name.equals(preferred) && !each.equals(copy))) {
        return false;
      }
    }
    return true;
  }

  List<CopyDirectory.Entry> entries() {
    return copies.stream()
        .map(each -> new CopyDirectory.Entry(each.link.address, each.position()))
        .toList();
  }

  boolean hasCopies() {
    return !copies.isEmpty();
  }

  /** Whether it has copies, or all its parents do. */
  boolean isOnOffer() {
    return hasCopies() || (!parents.isEmpty() && parents.stream().allMatch(Source::hasCopies));
  }

  /** Whether the preferred copy has failed, or is the only one that has not. */
  boolean lacksACopy() {
    boolean hasPreferred = false;
    boolean hasOther = false;
    for (RemoteCopy each : copies) {
      boolean isPreferred = each.link.name.equals(preferred);
      hasPreferred |= isPreferred && each.isSound();
      hasOther |= !isPreferred && each.isSound();
    }
    return !hasPreferred || !hasOther;
  }

  /** The copy that has come furthest, if there is any. */
  @Nullable RemoteCopy ahead() {
    RemoteCopy ahead = null;
    for (RemoteCopy each : copies) {
      ahead = ahead == null || each.position() > ahead.position() ? each : ahead;
    }
    return ahead;
  }

  /** The greatest lag of a copy whose matcher is neither dead nor frozen. */
  long slowestCopyMillis(FeedClock clock) {
    long slowest = 0;
    for (RemoteCopy each : copies) {
      slowest = Math.max(slowest, each.link.isSilent() ? 0 : clock.ageMillis(each.position()));
    }
    return slowest;
  }

  /** Whether it has no copy, but not for so long that it must be out of service. */
  boolean isBetweenCopies() {
    return copies.isEmpty() && unservedReviews < OUT_OF_SERVICE_REVIEWS;
  }

  void add(Interest interest) {
    if (interests.isEmpty()) {
      reviewsOnCopy = 0;
      hurried = false;
      attention.stir(this);
    }
    interest.source = this;
    interest.slot = interests.size();
    interests.add(interest);
    interest.joined(this);
    if (interest instanceof Read read) {
      reads.add(read);
      attention.setReading(this, true);
    }
    if (copy != null) {
      interest.ask(interest instanceof Read read ? copyFor(read, copy) : copy);
    }
  }

  void remove(Interest interest) {
    if (interest.asked != null) {
      interest.asked.link.forget(interest);
      interest.asked = null;
    }
    if (interest instanceof Read read) {
      reads.remove(read);
      attention.setReading(this, !reads.isEmpty());
    }
    Interest last = interests.removeLast();
    if (!last.equals(interest)) {
      last.slot = interest.slot;
      interests.set(last.slot, last);
    }
    interest.source = null;
    interest.left(this);
  }

  /** Removes and returns some interests, for a group that the plan no longer has. */
  List<Interest> evict(Predicate<Interest> leaves) {
    List<Interest> evicted = interests.stream().filter(leaves).toList();
    for (Interest interest : evicted) {
      interest.recall();
      remove(interest);
    }
    return evicted;
  }

  void offer(RemoteCopy offered) {
    copies.add(offered);
    choose();
    attention.offersChanged(this);
  }

  void withdraw(RemoteCopy withdrawn) {
    copies.remove(withdrawn);
    if (copy == withdrawn) {
      use(null);
      choose();
    }
    steerReads();
    attention.offersChanged(this);
  }

  void review(long expected) {
    long best = 0;
    boolean oneReachesStore = false;
    for (RemoteCopy each : copies) {
      best = Math.max(best, each.position());
      oneReachesStore |= each.isSound() && each.link.reachesStore();
    }
    for (RemoteCopy each : copies) {
      each.review(best, expected, oneReachesStore);
    }
    choose();
    reviewsOnCopy = Math.min(reviewsOnCopy + 1, SETTLING_REVIEWS);
    long sent = sentThrough();
    boolean speaks = speaks();
    if (!hasCopies() && isOnOffer()) {
      sent = parents.stream().mapToLong(Source::sentThrough).min().orElseThrow();
      speaks = parents.stream().allMatch(Source::speaks);
    }
    served = Math.max(served, sent);
    unservedReviews = speaks ? 0 : Math.min(unservedReviews + 1, OUT_OF_SERVICE_REVIEWS);
  }

  private boolean speaks() {
    return copy != null && !copy.link.isSilent();
  }

  /**
   * Leaves a late copy for one that is well ahead, if that takes no more than {@code mostRequests},
   * and says how many it took.
   */
  int hurry(int mostRequests) {
    RemoteCopy ahead = hurried || reviewsOnCopy < SETTLING_REVIEWS ? null : ahead();
    if (copy == null
        || ahead == null
        || !ahead.isSound()
        || interests.size() > mostRequests
        || !ahead.isWellAheadOf(copy)) {
      return 0;
    }
    attention.stir(this);
    copy.distrust();
    use(ahead);
    hurried = true;
    return interests.size();
  }

  /** A request has had the answer that it was waiting for. */
  void answered() {
    hurried = false;
  }

  boolean isOutOfReach() {
    return unservedReviews >= OUT_OF_REACH_REVIEWS;
  }

  /** Moves each read that its copy cannot answer yet to one that can. */
  void steerReads() {
    if (reads.isEmpty() || copy == null) {
      return;
    }
    for (Read read : reads) {
      RemoteCopy asked = read.asked;
      RemoteCopy next = copyFor(read, asked != null && copies.contains(asked) ? asked : copy);
      if (next != asked) {
        read.recall();
        read.ask(next);
      }
    }
  }

  /** The usual copy, unless it cannot answer the read yet and another can. */
  private RemoteCopy copyFor(Read read, RemoteCopy usual) {
    if (!read.isWithinReachOf(usual)) {
      for (RemoteCopy each : copies) {
        if (read.isWithinReachOf(each)) {
          return each;
        }
      }
    }
    return usual;
  }

  private void choose() {
    int patience = interests.isEmpty() ? 0 : RETURN_REVIEWS + group % RETURN_SPREAD;
    RemoteCopy best = null;
    for (RemoteCopy each : copies) {
      boolean steady = each.hasBeenSoundFor(patience) && (interests.isEmpty() || !each.isLate());
      if (steady && each.link.name.equals(preferred)) {
        use(each);
        return;
      }
      best = best == null || MERIT.compare(each, best) > 0 ? each : best;
    }
    if (best != null && (copy == null || shouldLeave(copy, best))) {
      use(best);
    }
  }

  private static boolean shouldLeave(RemoteCopy used, RemoteCopy other) {
    return !used.isSound() && other.isSound() && (!used.canAnswer() || other.isAheadOf(used));
  }

  private void use(@Nullable RemoteCopy next) {
    RemoteCopy last = copy;
    if (next == last) {
      return;
    }
    copy = next;
    reviewsOnCopy = 0;
    tally.switches += last != null && !interests.isEmpty() ? 1 : 0;
    for (Interest interest : interests) {
      interest.recall();
      if (next != null) {
        interest.ask(next);
      }
    }
  }
}
