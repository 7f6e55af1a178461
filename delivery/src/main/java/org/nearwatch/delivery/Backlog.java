package org.nearwatch.delivery;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one stream knows but has not sent: its watches' waiting versions, their open gaps, and the
 * <em>batch</em> of versions that has been chosen to go next, in order of position.
 *
 * <p>A batch is finished before the next is chosen, so even a reader slower than its subscriptions
 * gets every one of them in turn, and gets progress.
 */
final class Backlog {
  /** The most versions that one watch keeps while the stream waits for its slowest group. */
  static final int MAX_WAITING = 12;

  private static final Comparator<Version> BY_POSITION =
      (a, b) -> Long.compare(a.shownAt, b.shownAt);

  private final ClientTally tally;

  /** The watches that have waiting versions. */
  private final List<Watch> dirty = new ArrayList<>();

  /** How many gaps are open from each position. */
  private final Long2IntOpenHashMap openGaps = new Long2IntOpenHashMap(2);

  private final List<Version> batch = new ArrayList<>();
  private int taken;
  private long position;
  private long earliest = Long.MAX_VALUE;

  /** The least {@link Version#from} among the waiting versions, and among the batch's. */
  private long waitingFrom = Long.MAX_VALUE;

  private long batchFrom = Long.MAX_VALUE;
  private long bytes;
  private long ceiling = Long.MAX_VALUE;

  Backlog(long position, ClientTally tally) {
    this.position = position;
    this.tally = tally;
  }

  /** No event that is still to be chosen may be before this. */
  long position() {
    return position;
  }

  /** The position of the earliest waiting version, or {@code Long.MAX_VALUE} with none. */
  long earliest() {
    return earliest;
  }

  /** No meeting is past this. It is an open gap that the last one found, if that is open still. */
  long ceiling() {
    return ceiling;
  }

  /** The position after which some change may not have been sent, or {@code Long.MAX_VALUE}. */
  long owedFrom() {
    return Math.min(leastGap(), Math.min(waitingFrom, batchFrom));
  }

  long bytes() {
    return bytes;
  }

  int batchLeft() {
    return batch.size() - taken;
  }

  void openGap(long from) {
    openGaps.addTo(from, 1);
  }

  void closeGap(long from) {
    if (openGaps.addTo(from, -1) == 1) {
      openGaps.remove(from);
      ceiling = from == ceiling ? Long.MAX_VALUE : ceiling;
    }
  }

  void add(Version version) {
    Watch watch = version.watch;
    if (watch.oldest == null || watch.latest == null) {
      watch.oldest = version;
      dirty.add(watch);
    } else {
      watch.latest.next = version;
    }
    watch.latest = version;
    earliest = Math.min(earliest, version.at);
    waitingFrom = Math.min(waitingFrom, version.from);
    count(version.bytes);
    if (++watch.waiting > MAX_WAITING) {
      thin(watch);
    }
  }

  /**
   * The highest position, up to {@code limit}, at which every watch's state is known. If that is
   * below {@code least}, it may be any position below {@code least}.
   */
  long meeting(long least, long limit) {
    ceiling = Math.min(ceiling, leastGap());
    long meeting = Math.min(limit, ceiling);
    for (long before = -1; meeting != before && meeting >= least; ) {
      before = meeting;
      for (int i = 0; i < dirty.size(); i++) {
        Version version = dirty.get(i).oldest;
        while (version != null && version.at <= meeting) {
          version = version.next;
        }
        if (version != null) {
          meeting = Math.min(meeting, version.from);
        }
      }
    }
    return meeting;
  }

  /**
   * Adds to the batch each watch's newest version up to {@code limit}, and skips older ones. A
   * version that the stream has overtaken waits until it is known to hold at the stream's position.
   */
  void choose(long limit) {
    if (earliest > limit) {
      return;
    }
    int first = batch.size();
    int kept = 0;
    earliest = Long.MAX_VALUE;
    waitingFrom = Long.MAX_VALUE;
    for (int i = 0; i < dirty.size(); i++) {
      Watch watch = dirty.get(i);
      Version chosen = null;
      Version rest = watch.oldest;
      long oldestFrom = Objects.requireNonNull(rest).from;
      for (; rest != null && rest.at <= limit; rest = rest.next) {
        boolean newest = rest.next == null || rest.next.at > limit;
        if (newest && rest.at < position && watch.exactThrough(rest) < position) {
          count(chosen == null ? 0 : -chosen.bytes);
          rest.from = chosen == null ? rest.from : oldestFrom;
          chosen = null;
          break;
        }
        count(chosen == null ? 0 : -chosen.bytes);
        chosen = rest;
        watch.waiting--;
      }
      watch.oldest = rest;
      if (chosen != null) {
        chosen.next = null;
        chosen.shownAt = Math.max(chosen.at, position);
        batch.add(chosen);
        batchFrom = Math.min(batchFrom, oldestFrom);
      }
      if (rest != null) {
        dirty.set(kept++, watch);
        earliest = Math.min(earliest, rest.at);
        waitingFrom = Math.min(waitingFrom, rest.from);
      }
    }
    dirty.subList(kept, dirty.size()).clear();
    if (batch.size() > first) {
      batch.subList(first, batch.size()).sort(BY_POSITION);
      position = batch.getLast().shownAt;
    }
  }

  /** Notes that a progress event at this position follows the batch so far. */
  void pass(long progress) {
    position = Math.max(position, progress);
  }

  /** Removes the batch's next version. */
  Version take() {
    Version version = batch.get(taken++);
    if (taken == batch.size()) {
      clearBatch();
    }
    count(-version.bytes);
    return version;
  }

  /** Drops every version, and names the watches that had any, some of them more than once. */
  void clear(Consumer<Watch> emptied) {
    List<Watch> watches = new ArrayList<>(dirty);
    batch.subList(taken, batch.size()).forEach(version -> watches.add(version.watch));
    for (Watch watch : dirty) {
      watch.oldest = null;
      watch.waiting = 0;
    }
    dirty.clear();
    clearBatch();
    earliest = Long.MAX_VALUE;
    waitingFrom = Long.MAX_VALUE;
    count(-bytes);
    watches.forEach(emptied);
  }

  private void clearBatch() {
    batch.clear();
    taken = 0;
    batchFrom = Long.MAX_VALUE;
  }

  private long leastGap() {
    long least = Long.MAX_VALUE;
    if (!openGaps.isEmpty()) {
      for (var gaps = openGaps.keySet().iterator(); gaps.hasNext(); ) {
        least = Math.min(least, gaps.nextLong());
      }
    }
    return least;
  }

  /*
   * Dropping a version widens a gap, and a stream whose watches all dropped different ones would
   * never find a position for progress. So each drops the version that covers the least round tick
   * numbers. The roundest tick in reach survives in all of them, and lagging copies stop on it too.
   */
  private void thin(Watch watch) {
    Version beforeVictim = null;
    Version victim = null;
    long lowest = Long.MAX_VALUE;
    Version before = null;
    for (Version each = watch.oldest; each != null && each.next != null; each = each.next) {
      long roundness = Long.highestOneBit((each.tick - 1) ^ (each.next.tick - 1));
      if (roundness < lowest) {
        lowest = roundness;
        victim = each;
        beforeVictim = before;
      }
      before = each;
    }
    if (victim != null) {
      skip(watch, beforeVictim, victim);
    }
  }

  private void skip(Watch watch, @Nullable Version before, Version victim) {
    Version after = Objects.requireNonNull(victim.next);
    after.from = victim.from;
    if (before == null) {
      watch.oldest = after;
    } else {
      before.next = after;
    }
    watch.waiting--;
    count(-victim.bytes);
  }

  private void count(long change) {
    bytes += change;
    tally.unsentBytes += change;
  }
}
