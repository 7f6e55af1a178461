package org.nearwatch.alerts.server;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.FeedReader;

/**
 * A stretch of the feed that moves on, which the passes of any shards share. It keeps each tick
 * until all of them are past it, so no pass holds a tick that is not counted here.
 */
final class FeedReading implements FeedReader.Listener {
  /** A tick's object, and its place in the map. */
  private static final int TICK_HEAD_BYTES = 128;

  final long openedAtMillis;

  private final FeedReader reader;
  private final int mostBytes;

  /** By their ends. */
  private final NavigableMap<Long, Tick> ticks = new TreeMap<>();

  private final List<AlertPass> passes = new ArrayList<>();
  private long start;
  private long end;
  private long bytes;
  private boolean hasHeard;
  private boolean isTrimmed;

  /** By how much its slowest passes have lately held up another more often than not. */
  private long heldUpMillis;

  FeedReading(Env env, List<Address> logs, long after, int mostBytes) {
    this.mostBytes = mostBytes;
    openedAtMillis = env.loop().nowMillis();
    start = after;
    end = after;
    reader = new FeedReader(env, logs, after, this);
  }

  long end() {
    return end;
  }

  /** Whether a new pass could go on from a position. */
  boolean covers(long position) {
    return start <= position && position <= end && !isTrimmed;
  }

  /** Whether the log has shown that it has the feed from where this began. */
  boolean hasHeard() {
    return hasHeard;
  }

  /** Whether it could not get the feed that follows its end. */
  boolean isTrimmed() {
    return isTrimmed;
  }

  /** The tick that goes on from one of its passes' positions, or null at its end. */
  @Nullable Tick after(long position) {
    Map.Entry<Long, Tick> next = ticks.higherEntry(position);
    return next == null ? null : next.getValue();
  }

  void add(AlertPass pass) {
    passes.add(pass);
  }

  void remove(AlertPass pass) {
    passes.remove(pass);
    if (isClosed()) {
      reader.close();
      ticks.clear();
    } else {
      flow();
    }
  }

  boolean isClosed() {
    return passes.isEmpty();
  }

  void close() {
    List.copyOf(passes).forEach(AlertPass::close);
  }

  /** Reads on if it has room, or can make some. */
  void flow() {
    if (bytes >= mostBytes) {
      long hindmost = hindmost();
      while (bytes >= mostBytes && ticks.firstKey() <= hindmost) {
        dropFirst();
      }
    }
    if (bytes < mostBytes) {
      reader.resume();
    } else {
      reader.pause();
    }
  }

  private long hindmost() {
    return passes.stream().mapToLong(pass -> pass.end().complete()).min().orElse(end);
  }

  private void dropFirst() {
    Tick first = ticks.pollFirstEntry().getValue();
    bytes -= TICK_HEAD_BYTES + first.length();
    start = first.endPosition();
  }

  /** Notes that some time has passed, and gives for how long it has been held up. */
  long heldUpAfter(long millis) {
    boolean isHeldUp = bytes >= mostBytes && passes.stream().anyMatch(AlertPass::isStarved);
    heldUpMillis = Math.max(0, heldUpMillis + (isHeldUp ? millis : -millis));
    return isHeldUp ? heldUpMillis : 0;
  }

  /** Ends the passes in its older half, and moves on. It must be held up. */
  void shedSlowest() {
    long least = Math.max(ticks.firstKey(), start + (end - start) / 2);
    passes.stream()
        .filter(pass -> pass.end().complete() < least)
        .toList()
        .forEach(AlertPass::close);
    for (long hindmost = hindmost(); !ticks.isEmpty() && ticks.firstKey() <= hindmost; ) {
      dropFirst();
    }
    heldUpMillis = 0;
  }

  @Override
  public void onTick(Tick tick) {
    if (tick.startPosition() > end) {
      // A leap, whose first record is the plan that tells of it.
      reader.close();
      onTrimmed(tick.startPosition() + 1);
      return;
    }
    hasHeard = true;
    if (!tick.isHeartbeat()) {
      end = tick.endPosition();
      ticks.put(end, tick);
      bytes += TICK_HEAD_BYTES + tick.length();
      flow();
    }
    List.copyOf(passes).forEach(AlertPass::onMoved);
  }

  @Override
  public void onTrimmed(long oldestPosition) {
    isTrimmed = true;
    List.copyOf(passes).forEach(AlertPass::onMoved);
  }
}
