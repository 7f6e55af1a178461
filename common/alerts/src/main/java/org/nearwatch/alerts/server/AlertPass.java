package org.nearwatch.alerts.server;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.alerts.index.AlertFinder;
import org.nearwatch.alerts.index.AlertIndex;
import org.nearwatch.alerts.protocol.AlertFrame;
import org.nearwatch.alerts.protocol.AlertPlace;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.FeedReader;
import org.nearwatch.feed.ReadProtocol;

/**
 * One reading of the feed through a shard's index. It goes on only when a reader has come to its
 * end, and keeps its last frames for readers that are a little behind. The present and the past are
 * read alike.
 */
final class AlertPass implements FeedReader.Listener {
  private static final int TICKS_BYTES = 1 << 20;
  private static final int FRAMES_BYTES = 2 << 20;

  /** The most heap that one takes. */
  static final int BYTES = ReadProtocol.WINDOW_BYTES + TICKS_BYTES + 2 * FRAMES_BYTES;

  /** So much of the feed is handed to another thread at a time. */
  private static final int STEP_BYTES = 256 << 10;

  /** So many threads may work for one pass, which lets a reader catch up so much faster. */
  private static final int MOST_STEPS = 3;

  /** A frame's objects, and its place in the map. */
  private static final int FRAME_HEAD_BYTES = 128;

  final long openedAtMillis;
  long usedAtMillis;

  private final Loop loop;
  private final Runnable moved;
  private final FeedReader reader;
  private final AlertIndex index;
  private final Queue<Step> steps = new ArrayDeque<>();
  private final Queue<Tick> ticks = new ArrayDeque<>();
  private final NavigableMap<AlertPlace, AlertFrame> frames = new TreeMap<>();
  private AlertPlace start;
  private AlertPlace handedOut;
  private long readThrough;
  private int ticksBytes;
  private int framesBytes;
  private boolean hasHeard;
  private boolean isTrimmed;

  /** {@code moved} runs whenever it has something new to say. */
  AlertPass(Env env, List<Address> logs, AlertIndex index, AlertPlace after, Runnable moved) {
    loop = env.loop();
    this.moved = moved;
    openedAtMillis = loop.nowMillis();
    start = after;
    readThrough = after.complete();
    handedOut = after;
    this.index = index;
    reader = new FeedReader(env, logs, readThrough, this);
  }

  AlertPlace end() {
    return frames.isEmpty() ? start : frames.lastKey();
  }

  boolean covers(AlertPlace place) {
    return start.compareTo(place) <= 0 && place.compareTo(end()) <= 0;
  }

  /** Whether the log has shown that it has the feed from where this began. */
  boolean hasHeard() {
    return hasHeard;
  }

  /** Whether it could not get the feed that follows its end. */
  boolean isCutOff() {
    return isTrimmed && steps.isEmpty() && ticks.isEmpty();
  }

  /** The frame that goes on from a place which it covers, or null at its end. */
  @Nullable AlertFrame after(AlertPlace place) {
    Map.Entry<AlertPlace, AlertFrame> next = frames.higherEntry(place);
    return next == null ? null : next.getValue();
  }

  /**
   * Works on the next frames if it can.
   *
   * @param indexed the index has been told of the feed through here
   * @param lately work on what precedes this gives way to results and to live readers
   */
  void advance(long indexed, long lately) {
    while (steps.size() < MOST_STEPS && hasTickBy(indexed)) {
      var step =
          new Step(
              new AlertFinder(index, handedOut),
              handedOut.complete() < lately ? Loop.Haste.SPARE : Loop.Haste.AWAITED);
      for (int enough = ticksBytes - STEP_BYTES; ticksBytes > enough && hasTickBy(indexed); ) {
        Tick tick = ticks.remove();
        ticksBytes -= tick.length();
        handedOut = AlertPlace.after(tick.endPosition());
        step.finder.add(tick);
      }
      steps.add(step);
    }
    if (ticksBytes < TICKS_BYTES) {
      reader.resume();
    }
    steps.forEach(Step::work);
  }

  private boolean hasTickBy(long position) {
    return !ticks.isEmpty() && ticks.element().endPosition() <= position;
  }

  /** Some ticks, on their way through the index. Its frames wait for those of the steps before. */
  private final class Step {
    final AlertFinder finder;
    final Loop.Haste haste;
    final List<AlertFrame> found = new ArrayList<>();
    int foundBytes;
    boolean isWorking;

    Step(AlertFinder finder, Loop.Haste haste) {
      this.haste = haste;
      this.finder = finder;
    }

    boolean isDone() {
      return !isWorking && finder.isDone();
    }

    void work() {
      if (!isWorking && !finder.isDone() && foundBytes < FRAMES_BYTES / (MOST_STEPS + 1)) {
        isWorking = true;
        loop.compute(
            haste,
            finder::next,
            frame -> {
              isWorking = false;
              found.add(frame);
              foundBytes += frame.bytes();
              gather();
            });
      }
    }
  }

  private void gather() {
    for (Step first = steps.peek(); first != null; first = steps.peek()) {
      first.found.forEach(this::keep);
      first.found.clear();
      first.foundBytes = 0;
      if (!first.isDone()) {
        break;
      }
      steps.remove();
    }
    moved.run();
  }

  private void keep(AlertFrame frame) {
    while (framesBytes > FRAMES_BYTES) {
      AlertFrame first = frames.pollFirstEntry().getValue();
      framesBytes -= FRAME_HEAD_BYTES + first.bytes();
      start = first.through();
    }
    frames.put(frame.through(), frame);
    framesBytes += FRAME_HEAD_BYTES + frame.bytes();
  }

  @Override
  public void onTick(Tick tick) {
    if (tick.startPosition() > readThrough) {
      // A leap, whose first record is the plan that tells of it.
      reader.close();
      onTrimmed(tick.startPosition() + 1);
      return;
    }
    hasHeard = true;
    if (!tick.isHeartbeat()) {
      readThrough = tick.endPosition();
      ticks.add(tick);
      ticksBytes += tick.length();
      if (ticksBytes >= TICKS_BYTES) {
        reader.pause();
      }
    }
    moved.run();
  }

  @Override
  public void onTrimmed(long oldestPosition) {
    isTrimmed = true;
    moved.run();
  }

  void close() {
    reader.close();
  }
}
