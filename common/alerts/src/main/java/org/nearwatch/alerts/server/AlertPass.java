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
 * One reading of the feed through a shard's index. It goes on only while a reader is near its end,
 * and keeps its last frames for readers that are a little behind. The present and the past are read
 * alike.
 */
final class AlertPass implements FeedReader.Listener {
  private static final int TICKS_BYTES = 1 << 20;
  private static final int FRAMES_BYTES = 4 << 20;

  /** It works so far ahead of a reader, or each would rest while the other works. */
  private static final int AHEAD_BYTES = 3 << 19;

  /** A step rests once it has found so much that waits for the steps before. */
  private static final int FOUND_BYTES = 512 << 10;

  /** The most heap that one takes. */
  static final int BYTES = ReadProtocol.WINDOW_BYTES + TICKS_BYTES + FRAMES_BYTES + 4 * FOUND_BYTES;

  /** So much of the feed is handed to another thread at a time. */
  private static final int STEP_BYTES = 256 << 10;

  /** So many threads may work for one pass, which lets a reader catch up so much faster. */
  private static final int MOST_STEPS = 3;

  /** A thread hands over at so many, even if they are empty, since each may take milliseconds. */
  private static final int MOST_FRAMES = 8;

  /** A frame's objects, and its place in the map. */
  private static final int FRAME_HEAD_BYTES = 128;

  /** {@code offset} counts the bytes that the pass had kept before it. */
  private record Kept(AlertFrame frame, long offset) {}

  final long openedAtMillis;
  long usedAtMillis;

  private final Loop loop;
  private final Runnable moved;
  private final FeedReader reader;
  private final AlertIndex index;
  private final Queue<Step> steps = new ArrayDeque<>();
  private final Queue<Tick> ticks = new ArrayDeque<>();
  private final NavigableMap<AlertPlace, Kept> frames = new TreeMap<>();
  private AlertPlace start;
  private AlertPlace handedOut;
  private long readThrough;
  private int ticksBytes;
  private long keptBytes;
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
    Map.Entry<AlertPlace, Kept> next = frames.higherEntry(place);
    return next == null ? null : next.getValue().frame();
  }

  boolean endsNear(AlertPlace place) {
    return bytesAfter(place) < AHEAD_BYTES;
  }

  private long bytesAfter(AlertPlace place) {
    Map.Entry<AlertPlace, Kept> next = frames.higherEntry(place);
    return next == null ? 0 : keptBytes - next.getValue().offset();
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
      if (!isWorking && !finder.isDone() && foundBytes < FOUND_BYTES) {
        isWorking = true;
        // A live reader gets each frame at once. Otherwise trips to the loop would only cost time.
        int enough = haste == Loop.Haste.AWAITED ? 0 : FOUND_BYTES - foundBytes;
        loop.compute(
            haste,
            () -> find(enough),
            more -> {
              isWorking = false;
              found.addAll(more);
              foundBytes += more.stream().mapToInt(AlertFrame::bytes).sum();
              gather();
            });
      }
    }

    private List<AlertFrame> find(int enoughBytes) {
      List<AlertFrame> more = new ArrayList<>();
      int bytes = 0;
      do {
        more.add(finder.next());
        bytes += more.getLast().bytes();
      } while (bytes < enoughBytes && more.size() < MOST_FRAMES && !finder.isDone());
      return more;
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
    while (bytesAfter(start) > FRAMES_BYTES) {
      start = frames.pollFirstEntry().getKey();
    }
    frames.put(frame.through(), new Kept(frame, keptBytes));
    keptBytes += FRAME_HEAD_BYTES + frame.bytes();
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
