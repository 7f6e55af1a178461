package org.nearwatch.delivery.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The watches of one stream that have something unsent, and the cut at which the stream stands.
 *
 * <p>Due versions are sent in <em>passes</em>, oldest first. One that is not known to hold at the
 * stream's position has been <em>overtaken</em>, and stays for a later pass.
 */
final class Slots {
  private static final long NO_CUT = Long.MAX_VALUE;
  private static final Comparator<Watch> OLDEST_FIRST =
      Comparator.comparingLong(watch -> Objects.requireNonNull(watch.due).from);

  /** The watches with a due version: those of this pass from the cursor on, and the others. */
  private List<Watch> pass = new ArrayList<>(0);

  private List<Watch> waiting = new ArrayList<>(0);
  private int cursor;

  /** The watches that have had a version from beyond the cut. */
  private final List<Watch> later = new ArrayList<>(0);

  private long laterBefore = Long.MAX_VALUE;
  private long cutTick = NO_CUT;

  boolean isEmpty() {
    return !hasDue() && later.isEmpty();
  }

  boolean hasDue() {
    return isInPass() || !waiting.isEmpty();
  }

  boolean isInPass() {
    return cursor < pass.size();
  }

  /** Those that the last pass could not send, and those that have changed since. */
  List<Watch> waiting() {
    return waiting;
  }

  void addDue(Watch watch) {
    waiting.add(watch);
  }

  void addLater(Watch watch, long before) {
    later.add(watch);
    laterBefore = Math.min(laterBefore, before);
  }

  void beginPass() {
    List<Watch> done = pass;
    done.clear();
    pass = waiting;
    waiting = done;
    cursor = 0;
    pass.sort(OLDEST_FIRST);
  }

  /** The next watch of this pass whose due version holds at or past a position, if any. */
  @Nullable Watch next(long position) {
    while (isInPass()) {
      Watch watch = pass.get(cursor++);
      if (watch.dueThrough() >= position) {
        return watch;
      }
      waiting.add(watch);
    }
    return null;
  }

  /**
   * The position at which to show the version that {@link #next} just gave. As many of this pass as
   * can will share it, which the compact form needs, and none of them is overtaken by it.
   */
  long sharedPosition(Watch watch) {
    long newest = Objects.requireNonNull(watch.due).from;
    long through = watch.dueThrough();
    for (int i = cursor; i < pass.size(); i++) {
      newest = Math.max(newest, Objects.requireNonNull(pass.get(i).due).from);
      through = Math.min(through, pass.get(i).dueThrough());
    }
    return Math.max(watch.due.from, Math.min(newest, through));
  }

  /** The last position at which no unsent version is news to the reader. */
  long sentThrough() {
    long through = laterBefore;
    for (Watch watch : waiting) {
      through = Math.min(through, watch.servedThrough());
    }
    for (int i = cursor; i < pass.size(); i++) {
      through = Math.min(through, pass.get(i).servedThrough());
    }
    return through;
  }

  boolean standsAtCut() {
    return cutTick != NO_CUT;
  }

  void standAt(long tick) {
    cutTick = tick;
  }

  boolean isBeyondCut(Version version) {
    return version.tick > cutTick;
  }

  /** Whether a copy has passed over a position, so that some result there will never be known. */
  boolean hasMissed(long position) {
    return laterBefore < position;
  }

  /** Makes every version due, and adds to {@code asleep} the watches that had dropped theirs. */
  void leaveCut(List<Watch> asleep) {
    for (Watch watch : later) {
      if (watch.later == null) {
        asleep.add(watch);
      }
      watch.promote();
    }
    later.clear();
    laterBefore = Long.MAX_VALUE;
    cutTick = NO_CUT;
  }

  /** Drops the versions from beyond the cut. Their watches sleep until the stream leaves it. */
  void dropLater() {
    for (Watch watch : later) {
      if (watch.later != null && watch.state() != Watch.State.ENDED) {
        watch.sleep(/* all= */ false);
      }
    }
  }

  /** Drops every result, and adds to {@code asleep} the watches that had one. */
  void dropAll(List<Watch> asleep) {
    leaveCut(asleep);
    waiting.addAll(pass.subList(cursor, pass.size()));
    List<Watch> ended = new ArrayList<>(0);
    for (Watch watch : waiting) {
      if (watch.state() == Watch.State.ENDED) {
        ended.add(watch);
        continue;
      }
      if (watch.state() != Watch.State.ASLEEP) {
        asleep.add(watch);
      }
      watch.sleep(/* all= */ true);
    }
    pass = new ArrayList<>(0);
    waiting = ended;
    cursor = 0;
  }
}
