package org.nearwatch.delivery.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.delivery.EventSink;

/**
 * The watches of one stream that have something unsent, and the cuts at which the stream stands.
 *
 * <p>Due versions are sent in <em>passes</em>, oldest first. One that is not known to hold at the
 * stream's position has been <em>overtaken</em>, and stays for a later pass.
 */
final class Slots {
  /** The time between cuts that are lined up. It adds itself to a late group's lag. */
  static final int CUT_MILLIS = 200;

  /** They cover the 2 s that a result may be behind. */
  private static final int MOST_CUTS = 10;

  private static final Comparator<WatchState> OLDEST_FIRST =
      Comparator.comparingLong(watch -> Objects.requireNonNull(watch.due).from);

  /** The watches with a due version: those of this pass from the cursor on, and the others. */
  private List<WatchState> pass = new ArrayList<>(0);

  private List<WatchState> waiting = new ArrayList<>(0);
  private int cursor;

  /** A cut, and the watches that have had a version from between it and the next. */
  private static final class Stop {
    final long tick;

    /** The feed had come at least so far when it was chosen. */
    final long position;

    final long chosenMillis;
    List<WatchState> later = new ArrayList<>(0);
    long laterBefore = Long.MAX_VALUE;

    Stop(long tick, long position, long chosenMillis) {
      this.tick = tick;
      this.position = position;
      this.chosenMillis = chosenMillis;
    }
  }

  /** The stream stands at the first. Others are lined up only behind a group that stays late. */
  private final List<Stop> stops = new ArrayList<>(0);

  /** The first one's tick, or the greatest long. Each result asks, so it is kept at hand. */
  private long firstTick = Long.MAX_VALUE;

  boolean isEmpty() {
    return !hasDue() && laterBefore() == Long.MAX_VALUE;
  }

  boolean hasDue() {
    return isInPass() || !waiting.isEmpty();
  }

  /** Whether a watch waits to send the first that its reader hears of it. */
  boolean hasFirstResult() {
    return waiting.stream().anyMatch(watch -> watch.servedThrough() == 0);
  }

  boolean isInPass() {
    return cursor < pass.size();
  }

  /** Those that the last pass could not send, and those that have changed since. */
  List<WatchState> waiting() {
    return waiting;
  }

  void addDue(WatchState watch) {
    waiting.add(watch);
  }

  void addLater(WatchState watch, Version version) {
    Stop stop = stopBefore(version);
    stop.later.add(watch);
    stop.laterBefore = Math.min(stop.laterBefore, version.before);
  }

  long cutBefore(Version version) {
    return stopBefore(version).tick;
  }

  private Stop stopBefore(Version version) {
    int index = stops.size() - 1;
    while (index > 0 && stops.get(index).tick >= version.tick) {
      index--;
    }
    return stops.get(index);
  }

  private long laterBefore() {
    long least = Long.MAX_VALUE;
    for (Stop stop : stops) {
      least = Math.min(least, stop.laterBefore);
    }
    return least;
  }

  /** Loads what the next pass will need into the processor's cache. The value means nothing. */
  long touch(EventSink sink) {
    long sum = 0;
    for (int i = 0; i < waiting.size(); i++) {
      sum += waiting.get(i).touch();
    }
    for (int i = 0; i < waiting.size(); i++) {
      sum += waiting.get(i).touchDue() + sink.touch(waiting.get(i).index);
    }
    return sum;
  }

  void beginPass(long position) {
    List<WatchState> done = pass;
    done.clear();
    pass = waiting;
    waiting = done;
    cursor = 0;
    // Groups mostly stand at one cut or at two.
    int placed = gather(gather(0, position), position);
    pass.subList(placed, pass.size()).sort(OLDEST_FIRST);
  }

  /**
   * Of the pass from an index on, puts first the versions that can be sent without overtaking any,
   * and gives the index after them.
   */
  private int gather(int from, long position) {
    long through = leastThrough(from, position);
    int end = from;
    for (int i = from; i < pass.size(); i++) {
      if (Objects.requireNonNull(pass.get(i).due).from <= through && end++ < i) {
        Collections.swap(pass, end - 1, i);
      }
    }
    return end;
  }

  /** How far the versions of the pass from an index on all hold, but for those overtaken. */
  private long leastThrough(int from, long position) {
    long least = Long.MAX_VALUE;
    for (int i = from; i < pass.size(); i++) {
      long through = pass.get(i).dueThrough();
      least = through < position ? least : Math.min(least, through);
    }
    return least;
  }

  /** The next watch of this pass whose due version holds at or past a position, if any. */
  @Nullable WatchState next(long position) {
    while (isInPass()) {
      WatchState watch = pass.get(cursor++);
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
  long sharedPosition(long position, WatchState watch) {
    long newest = Objects.requireNonNull(watch.due).from;
    for (int i = cursor; i < pass.size(); i++) {
      newest = Math.max(newest, Objects.requireNonNull(pass.get(i).due).from);
    }
    return Math.max(watch.due.from, Math.min(newest, firstCutFrom(position, watch)));
  }

  /**
   * The end of a tick, at or past a position, at which to show the version that {@link #next} just
   * gave. It overtakes no more of this pass than that position does.
   */
  long firstCutFrom(long position, WatchState watch) {
    return Math.min(watch.dueThrough(), leastThrough(cursor, position));
  }

  /** The last position at which no unsent version is news to the reader. */
  long sentThrough() {
    long through = laterBefore();
    for (WatchState watch : waiting) {
      through = Math.min(through, watch.servedThrough());
    }
    for (int i = cursor; i < pass.size(); i++) {
      through = Math.min(through, pass.get(i).servedThrough());
    }
    return through;
  }

  boolean standsAtCut() {
    return !stops.isEmpty();
  }

  /** Stands at a cut, or lines it up behind the others. No version may lie beyond it yet. */
  void standAt(long tick, long position, long nowMillis) {
    if (stops.isEmpty() || tick > stops.getLast().tick) {
      stops.add(new Stop(tick, position, nowMillis));
      firstTick = stops.getFirst().tick;
    }
  }

  boolean wantsAnotherCut(long nowMillis) {
    return stops.isEmpty()
        || (stops.size() < MOST_CUTS && nowMillis - stops.getLast().chosenMillis >= CUT_MILLIS);
  }

  /** Whether a group at this position has come to about the cut that the stream stands at. */
  boolean isCutReached(long position) {
    return standsAtCut() && position >= stops.getFirst().position;
  }

  boolean isBeyondCut(Version version) {
    return version.tick > firstTick;
  }

  /** Whether a copy has passed over a position, so that some result there will never be known. */
  boolean hasMissed(long position) {
    return laterBefore() < position;
  }

  /** Goes on to the next cut, and adds to {@code asleep} the watches that had dropped versions. */
  void leaveCut(List<WatchState> asleep) {
    Stop left = stops.removeFirst();
    firstTick = stops.isEmpty() ? Long.MAX_VALUE : stops.getFirst().tick;
    for (WatchState watch : left.later) {
      if (watch.later == null) {
        asleep.add(watch);
      }
      watch.promote(firstTick);
    }
  }

  /** The same for all cuts, so that every version is due. */
  void leaveCuts(List<WatchState> asleep) {
    while (standsAtCut()) {
      leaveCut(asleep);
    }
  }

  /** Drops the versions from beyond the cut. Their watches sleep until the stream leaves it. */
  void dropLater() {
    if (stops.isEmpty()) {
      return;
    }
    Stop first = stops.getFirst();
    if (stops.size() > 1) {
      first.laterBefore = laterBefore();
      first.later =
          new ArrayList<>(stops.stream().flatMap(stop -> stop.later.stream()).distinct().toList());
      stops.subList(1, stops.size()).clear();
    }
    for (WatchState watch : first.later) {
      if (watch.later != null && watch.state() != WatchState.State.ENDED) {
        watch.sleep(/* all= */ false);
      }
    }
  }

  /** Drops every result, and adds to {@code asleep} the watches that had one. */
  void dropAll(List<WatchState> asleep) {
    leaveCuts(asleep);
    waiting.addAll(pass.subList(cursor, pass.size()));
    List<WatchState> ended = new ArrayList<>(0);
    for (WatchState watch : waiting) {
      if (watch.state() == WatchState.State.ENDED) {
        ended.add(watch);
        continue;
      }
      if (watch.state() != WatchState.State.ASLEEP) {
        asleep.add(watch);
      }
      watch.sleep(/* all= */ true);
    }
    pass = new ArrayList<>(0);
    waiting = ended;
    cursor = 0;
  }
}
