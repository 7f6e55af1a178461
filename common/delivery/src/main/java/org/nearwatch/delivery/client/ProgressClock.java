package org.nearwatch.delivery.client;

import org.nearwatch.core.record.Tick;
import org.nearwatch.delivery.Watching;

/**
 * Says when one stream's next {@code progress} is due. A write to a socket is most of what an event
 * costs, so it may come up to half a period early to share one with results. The next is then no
 * earlier for that.
 */
final class ProgressClock {
  /** A second short of the promised 5 s. */
  private static final int RESTING_MILLIS = 4000;

  /** How often a stream that is held up looks whether the feed has come to rest. */
  private static final int HELD_UP_MILLIS = 500;

  /** How long results may put progress off by running ahead of groups that move in fits. */
  private static final int OVERDUE_MILLIS = 200;

  private final int periodMillis;
  private final Directory directory;
  private long last;
  private long sentMillis;
  private long dueMillis;

  /** What a due progress would have said, had no result run ahead; or the greatest long. */
  private long withheld = Long.MAX_VALUE;

  ProgressClock(int periodMillis, Directory directory, long nowMillis) {
    this.periodMillis = periodMillis;
    this.directory = directory;
    sentMillis = nowMillis;
    dueMillis = nowMillis;
  }

  boolean isFrequent() {
    return periodMillis <= Slots.CUT_MILLIS;
  }

  boolean hasBegun() {
    return last > 0;
  }

  boolean isDue(long nowMillis) {
    return nowMillis >= dueMillis;
  }

  boolean isOverdue(long nowMillis) {
    return overdueMillis(nowMillis) >= OVERDUE_MILLIS;
  }

  long overdueMillis(long nowMillis) {
    return nowMillis - dueMillis;
  }

  /**
   * Copies that have kept progress waiting take long steps, and stop only at round ticks. A cut
   * that they pass over costs their whole lag again, so the cut is rounder the longer it has
   * waited.
   */
  int leastStride(long nowMillis) {
    long periods = overdueMillis(nowMillis) / Watching.PROGRESS_MILLIS;
    return Integer.highestOneBit(Math.clamp(periods, 1, Tick.LONGEST_STRIDE / 2));
  }

  boolean mayShareAWrite(long nowMillis) {
    return nowMillis >= dueMillis - periodMillis / 2;
  }

  /** The same position comes again only while the feed rests there, so it never hides a stall. */
  boolean isNews(long position, long nowMillis) {
    return position > last
        || (nowMillis - sentMillis >= RESTING_MILLIS && directory.feedRestsAt(position, nowMillis));
  }

  /** Notes whether a due progress must wait, though the last group has reached a position. */
  void waits(boolean does, long reached) {
    if (!does) {
      withheld = Long.MAX_VALUE;
    } else if (withheld == Long.MAX_VALUE) {
      withheld = Math.max(last, reached);
    }
  }

  /** The position at which the reader is left by an overdue progress, or the greatest long. */
  long servedThrough(long nowMillis) {
    return isOverdue(nowMillis) ? withheld : Long.MAX_VALUE;
  }

  void sent(long position, long nowMillis) {
    last = position;
    dueMillis = Math.max(dueMillis, nowMillis - periodMillis / 4) + periodMillis;
    sentMillis = nowMillis;
  }

  /** When to look again if no copy has moved. Never so late as to keep a closed stream for long. */
  long nextLookMillis(long nowMillis) {
    if (nowMillis < dueMillis) {
      return Math.min(dueMillis, nowMillis + RESTING_MILLIS);
    }
    return Math.max(sentMillis + RESTING_MILLIS, nowMillis + HELD_UP_MILLIS);
  }
}
