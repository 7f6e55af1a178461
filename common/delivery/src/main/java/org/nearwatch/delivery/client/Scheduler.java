package org.nearwatch.delivery.client;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.nearwatch.core.io.Loop;
import org.nearwatch.delivery.Slicer;

/**
 * Gives turns to the streams that have been woken, in order. One that is not costs nothing. Those
 * that have yet to write queue apart, so that a crowd of them delays the others little, and the
 * other way round.
 */
final class Scheduler {
  /** Alarms share a timer on this grid, so that the loop wakes at most 100 times a second. */
  private static final int ALARM_MILLIS = 10;

  final Linger linger;

  private final Loop loop;
  private final Inbox inbox;
  private final Slicer slicer;
  private final ArrayDeque<IntSupplier> turns = new ArrayDeque<>();
  private final ArrayDeque<IntSupplier> firstTurns = new ArrayDeque<>();
  private final Long2ObjectOpenHashMap<List<Runnable>> alarms = new Long2ObjectOpenHashMap<>();

  /** No stream lingers past this time. */
  private long lingeringMillis = Long.MIN_VALUE;

  private boolean isNewNext;

  /** The streams that are at their first results. */
  private int starting;

  /** Until when some stream waits for a group to move. */
  private long awaitedMillis = Long.MIN_VALUE;

  /** While an alarm takes up what waited in the inbox: when that came, on average. */
  private long polledMillis = Long.MAX_VALUE;

  private boolean framesAreMany;

  Scheduler(Loop loop, Inbox inbox, Runnable afterSlice) {
    this.inbox = inbox;
    this.loop = loop;
    linger = new Linger(loop.nowMillis());
    slicer =
        new Slicer(
            loop,
            this::takeTurn,
            () -> {
              afterSlice.run();
              reviewWaking();
            });
  }

  /** A stream begins (1) or ceases (-1) to be at its first results. */
  void starts(int change) {
    starting += change;
  }

  /** A stream has something to send as soon as a group moves, which may be up to this time. */
  void awaitsGroup(long untilMillis) {
    awaitedMillis = Math.max(awaitedMillis, untilMillis);
  }

  /** So many frames had results in so much time. From two for each alarm, polling is cheaper. */
  void framesCame(int frames, int millis) {
    framesAreMany = frames * ALARM_MILLIS >= 2 * millis;
  }

  /**
   * Decides which frames are worth waking the thread for. Results are left for the next alarm only
   * if they would linger until then anyway.
   */
  void reviewWaking() {
    if (starting == 0 && framesAreMany && linger.millis() >= ALARM_MILLIS) {
      inbox.wakeFor(Inbox.News.LINK);
      tasksAt(onGrid(nowMillis() + 1));
    } else {
      boolean waits = starting > 0 || nowMillis() < awaitedMillis;
      inbox.wakeFor(waits ? Inbox.News.POSITIONS : Inbox.News.RESULTS);
    }
  }

  /** When news that the thread finds now came, so that its wait counts towards the linger. */
  long arrivalMillis() {
    return Math.min(nowMillis(), polledMillis);
  }

  long nowMillis() {
    return loop.nowMillis();
  }

  /** Queues a turn, which says how many events it sent. */
  void add(IntSupplier turn, boolean isNew) {
    (isNew ? firstTurns : turns).add(turn);
    slicer.wake();
  }

  /** Runs a task once every stream that is now awake has had a turn. */
  void afterTurns(Runnable task) {
    int[] queues = {2};
    IntSupplier passed =
        () -> {
          if (--queues[0] == 0) {
            task.run();
          }
          return 0;
        };
    add(passed, /* isNew= */ true);
    add(passed, /* isNew= */ false);
  }

  /**
   * When a wait of the {@link Linger} that began at {@code sinceMillis} ends. That is the last time
   * on the grid within it, so a short one is none.
   */
  long lingerFrom(long sinceMillis) {
    long end = Math.floorDiv(sinceMillis + linger.millis(), ALARM_MILLIS) * ALARM_MILLIS;
    lingeringMillis = end > nowMillis() ? Math.max(lingeringMillis, end) : lingeringMillis;
    return end;
  }

  /** Runs a task once every stream that is now awake or lingering has had a turn. */
  void afterLingering(Runnable task) {
    if (lingeringMillis > nowMillis() || alarms.containsKey(lingeringMillis)) {
      // An alarm may yet be set for that time, and would run after this one.
      at(lingeringMillis, () -> loop.execute(() -> afterTurns(task)));
    } else {
      afterTurns(task);
    }
  }

  /** The first time on the grid that is not before this one. */
  static long onGrid(long millis) {
    return Math.ceilDiv(millis, ALARM_MILLIS) * ALARM_MILLIS;
  }

  /** Runs a task at a time that is {@link #onGrid}. */
  void at(long millis, Runnable task) {
    tasksAt(millis).add(task);
  }

  private List<Runnable> tasksAt(long millis) {
    List<Runnable> due = alarms.get(millis);
    if (due == null) {
      due = new ArrayList<>();
      alarms.put(millis, due);
      loop.schedule(Math.max(0, millis - nowMillis()), () -> ring(millis));
    }
    return due;
  }

  private void ring(long millis) {
    polledMillis = millis - ALARM_MILLIS / 2;
    inbox.drain();
    polledMillis = Long.MAX_VALUE;
    alarms.remove(millis).forEach(Runnable::run);
  }

  private int takeTurn() {
    isNewNext = turns.isEmpty() || (!isNewNext && !firstTurns.isEmpty());
    IntSupplier turn = (isNewNext ? firstTurns : turns).poll();
    return turn == null ? 0 : 1 + turn.getAsInt();
  }
}
