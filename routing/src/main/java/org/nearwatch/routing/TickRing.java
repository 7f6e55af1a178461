package org.nearwatch.routing;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.TickSource;

/** The newest ticks, up to a number of bytes. When it is full the oldest go. */
final class TickRing implements TickSource {
  private static final long TICK_OVERHEAD_BYTES = 512;

  private final long capacityBytes;
  private final TreeMap<Long, Tick> byEnd = new TreeMap<>();
  private long bytes;
  private long oldest = -1;
  private long position = -1;
  private long number;

  TickRing(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Takes the next tick or heartbeat. */
  void add(Tick tick) {
    if (position < 0) {
      oldest = tick.startPosition();
    }
    number = tick.number();
    if (tick.isHeartbeat()) {
      position = Math.max(position, oldest);
      return;
    }
    position = tick.endPosition();
    byEnd.put(position, tick);
    bytes += cost(tick);
    while (bytes > capacityBytes && byEnd.size() > 1) {
      Tick dropped = byEnd.pollFirstEntry().getValue();
      bytes -= cost(dropped);
      oldest = dropped.endPosition();
    }
  }

  /** The memory that a held tick takes. */
  static long cost(Tick tick) {
    return tick.length() + TICK_OVERHEAD_BYTES;
  }

  /** Forgets everything, so that the next tick may be from anywhere. */
  void clear() {
    byEnd.clear();
    bytes = 0;
    oldest = -1;
    position = -1;
  }

  /** The tick with the first record past a position that it holds, short of the newest. */
  Tick after(long held) {
    return Objects.requireNonNull(byEnd.higherEntry(held)).getValue();
  }

  long newestNumber() {
    return number;
  }

  long bytes() {
    return bytes;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public long oldestPosition() {
    return oldest;
  }

  /** It does not hold a position that the feed leapt over: whoever is there saw what is lost. */
  @Override
  public boolean holds(long after) {
    return after == oldest
        || byEnd.containsKey(after)
        || (after > oldest && after >= after(after).startPosition());
  }

  @Override
  public void read(long after, int maxBytes, Consumer<List<Tick>> done) {
    List<Tick> ticks = new ArrayList<>();
    long taken = 0;
    for (Map.Entry<Long, Tick> entry : byEnd.tailMap(after, false).entrySet()) {
      ticks.add(entry.getValue());
      taken += entry.getValue().length();
      if (taken >= maxBytes) {
        break;
      }
    }
    done.accept(ticks);
  }
}
