package org.nearwatch.delivery.client;

/**
 * What a gateway knows of one matcher's copy of a group.
 *
 * <p>Time is counted in the gateway's own reviews, not by a clock, so a gateway that was itself
 * paused blames no one.
 */
final class RemoteCopy {
  /** A copy lags when it takes this many reviews to reach where the best copy was. */
  private static final int LAGGING_REVIEWS = 5;

  /** When the store falls silent for all, matchers lose their links within this of one another. */
  private static final int CUT_OFF_REVIEWS = 20;

  final MatcherLink link;
  final int serial;
  final Source source;
  Front front = new Front();

  private final FeedClock clock;
  private final Lateness lateness = new Lateness();
  private long mark;
  private int reviewsSinceMark;
  private boolean lagging;
  private int soundReviews;
  private boolean late;
  private int cutOffReviews;

  RemoteCopy(MatcherLink link, int serial, Source source, FeedClock clock) {
    this.clock = clock;
    this.link = link;
    this.serial = serial;
    this.source = source;
  }

  long position() {
    return front.position;
  }

  /**
   * Compares it with the best position that any copy of the group has reported, and with the one
   * that is expected of every copy.
   *
   * @param oneReachesStore whether a sound copy of the group does. If none does, it is no flaw
   */
  void review(long best, long expected, boolean oneReachesStore) {
    cutOffReviews =
        oneReachesStore && !link.reachesStore() ? Math.min(cutOffReviews + 1, CUT_OFF_REVIEWS) : 0;
    late = position() < expected;
    lateness.note(position(), clock);
    if (position() >= mark) {
      lagging = reviewsSinceMark >= LAGGING_REVIEWS;
      mark = best;
      reviewsSinceMark = 0;
    } else if (reviewsSinceMark < LAGGING_REVIEWS) {
      lagging |= ++reviewsSinceMark == LAGGING_REVIEWS;
    }
    soundReviews = isSound() ? Math.min(soundReviews + 1, Short.MAX_VALUE) : 0;
  }

  /** Whether it has all the last second been less than half as late as the other is now. */
  boolean isWellAheadOf(RemoteCopy other) {
    return 2 * lateness.worstMillis(position(), clock) < clock.ageMillis(other.position());
  }

  /** Whether it has all the last second been no later than the other is now. */
  boolean isAheadOf(RemoteCopy other) {
    return lateness.worstMillis(position(), clock) <= clock.ageMillis(other.position());
  }

  boolean isLate() {
    return late;
  }

  /** It must keep up for some seconds from now to be preferred again. */
  void distrust() {
    soundReviews = 0;
  }

  boolean isSound() {
    return !lagging && canAnswer();
  }

  /** Whether it speaks, and can ask the store if any copy can. */
  boolean canAnswer() {
    return !link.isSilent() && cutOffReviews < CUT_OFF_REVIEWS;
  }

  /** Whether it has kept up for this many reviews, beyond those that it takes to tell. */
  boolean hasBeenSoundFor(int reviews) {
    return soundReviews > LAGGING_REVIEWS + reviews;
  }
}
