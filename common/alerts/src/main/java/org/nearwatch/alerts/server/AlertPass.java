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
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.Tick;

/**
 * Takes a {@link FeedReading} through a shard's index. It goes on only while a reader is near its
 * end, and keeps its last frames for readers that are a little behind. The present and the past are
 * read alike.
 */
final class AlertPass {
  /** So much of the feed is handed to another thread at a time. */
  private static final int STEP_BYTES = 256 << 10;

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
  private final FeedReading reading;
  private final AlertIndex index;
  private final PassSizes sizes;
  private final Queue<Step> steps = new ArrayDeque<>();
  private final NavigableMap<AlertPlace, Kept> frames = new TreeMap<>();
  private AlertPlace start;
  private AlertPlace handedOut;

  /** The place of its first reader, who must not lose the frames after it. */
  private AlertPlace lead;

  private long keptBytes;
  private boolean isClosed;

  /** {@code moved} runs whenever it has something new to say. */
  AlertPass(
      Loop loop,
      FeedReading reading,
      AlertIndex index,
      PassSizes sizes,
      AlertPlace after,
      Runnable moved) {
    this.loop = loop;
    this.reading = reading;
    this.index = index;
    this.sizes = sizes;
    this.moved = moved;
    openedAtMillis = loop.nowMillis();
    start = after;
    handedOut = after;
    lead = after;
    reading.add(this);
  }

  AlertPlace end() {
    return frames.isEmpty() ? start : frames.lastKey();
  }

  boolean covers(AlertPlace place) {
    return start.compareTo(place) <= 0 && place.compareTo(end()) <= 0;
  }

  /** Whether the log has shown that it has the feed from where this began. */
  boolean hasHeard() {
    return reading.hasHeard();
  }

  /** Whether it could not get the feed that follows its end. */
  boolean isCutOff() {
    return reading.isTrimmed() && isStarved();
  }

  /** Whether it has taken all that its reading has through the index. */
  boolean isStarved() {
    return end().complete() >= reading.end();
  }

  /** The frame that goes on from a place which it covers, or null at its end. */
  @Nullable AlertFrame after(AlertPlace place) {
    Map.Entry<AlertPlace, Kept> next = frames.higherEntry(place);
    return next == null ? null : next.getValue().frame();
  }

  boolean endsNear(AlertPlace place) {
    return bytesAfter(place) < sizes.aheadBytes();
  }

  private long bytesAfter(AlertPlace place) {
    Map.Entry<AlertPlace, Kept> next = frames.higherEntry(place);
    return next == null ? 0 : keptBytes - next.getValue().offset();
  }

  /**
   * Works on the next frames if it can.
   *
   * @param reader the place of one that is near its end
   * @param indexed the index has been told of the feed through here
   * @param lately work on what precedes this gives way to results and to live readers
   */
  void advance(AlertPlace reader, long indexed, long lately) {
    lead = reader.compareTo(lead) > 0 ? reader : lead;
    for (Tick tick = nextTickBy(indexed); tick != null && steps.size() < sizes.steps(); ) {
      var step =
          new Step(
              new AlertFinder(index, handedOut),
              handedOut.complete() < lately ? Loop.Haste.SPARE : Loop.Haste.AWAITED);
      for (int bytes = 0; tick != null && bytes < STEP_BYTES; tick = nextTickBy(indexed)) {
        bytes += tick.length();
        handedOut = AlertPlace.after(tick.endPosition());
        step.finder.add(tick);
      }
      steps.add(step);
    }
    steps.forEach(Step::work);
  }

  private @Nullable Tick nextTickBy(long position) {
    Tick next = reading.after(handedOut.complete());
    return next != null && next.endPosition() <= position ? next : null;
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
      boolean isFirst = equals(steps.peek());
      if (!isWorking
          && !finder.isDone()
          && foundBytes < sizes.foundBytes()
          && (isFirst || !finder.isCrowded())) {
        isWorking = true;
        // A live reader gets each frame at once. Otherwise trips to the loop would only cost time.
        int enough = haste == Loop.Haste.AWAITED ? 0 : sizes.foundBytes() - foundBytes;
        loop.compute(
            haste,
            () -> find(enough, isFirst ? Integer.MAX_VALUE : sizes.fewCandidates()),
            more -> {
              isWorking = false;
              found.addAll(more);
              foundBytes += more.stream().mapToInt(AlertFrame::bytes).sum();
              gather();
            });
      }
    }

    private List<AlertFrame> find(int enoughBytes, int mostCandidates) {
      List<AlertFrame> more = new ArrayList<>();
      int bytes = 0;
      do {
        more.add(finder.next(sizes.frameBytes(), mostCandidates));
        bytes += more.getLast().bytes();
      } while (bytes < enoughBytes
          && more.size() < MOST_FRAMES
          && !finder.isDone()
          && !finder.isCrowded());
      return more;
    }
  }

  private void gather() {
    if (isClosed) {
      return;
    }
    for (Step first = steps.peek(); first != null; first = steps.peek()) {
      first.found.forEach(this::keep);
      first.found.clear();
      first.foundBytes = 0;
      if (!first.isDone()) {
        break;
      }
      steps.remove();
    }
    reading.flow();
    moved.run();
  }

  private void keep(AlertFrame frame) {
    if (frame.through().equals(end())) {
      return;
    }
    while (bytesAfter(start) > sizes.keptBytes() && frames.firstKey().compareTo(lead) <= 0) {
      start = frames.pollFirstEntry().getKey();
    }
    frames.put(frame.through(), new Kept(frame, keptBytes));
    keptBytes += FRAME_HEAD_BYTES + frame.bytes();
  }

  /** Its reading has something new to say. */
  void onMoved() {
    moved.run();
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      steps.clear();
      reading.remove(this);
    }
  }
}
