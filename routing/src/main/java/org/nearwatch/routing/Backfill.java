package org.nearwatch.routing;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.FeedReader;

/** Reads ahead from the log for routes that are older than the ring. When full, it pauses. */
final class Backfill implements FeedReader.Listener {
  private static final int CAPACITY_BYTES = 1 << 20;

  private final Runnable wake;
  private final FeedReader reader;
  private final ArrayDeque<Tick> ticks = new ArrayDeque<>();
  private long bytes;
  private long position;
  private boolean trimmed;

  Backfill(Env env, List<Address> logs, long after, Runnable wake) {
    this.wake = wake;
    position = after;
    reader = new FeedReader(env, logs, after, this);
  }

  /** The position that the next tick follows. */
  long position() {
    return position;
  }

  /** Whether the next tick will never come. */
  boolean isTrimmed() {
    return trimmed && ticks.isEmpty();
  }

  @Nullable Tick poll() {
    Tick tick = ticks.poll();
    if (tick != null) {
      position = tick.endPosition();
      bytes -= TickRing.cost(tick);
    }
    if (bytes < CAPACITY_BYTES / 2) {
      reader.resume();
    }
    return tick;
  }

  void close() {
    reader.close();
  }

  @Override
  public void onTick(Tick tick) {
    if (!tick.isHeartbeat()) {
      ticks.add(tick);
      bytes += TickRing.cost(tick);
      if (bytes >= CAPACITY_BYTES) {
        reader.pause();
      }
      wake.run();
    }
  }

  @Override
  public void onTrimmed(long oldestPosition) {
    trimmed = true;
    wake.run();
  }
}
