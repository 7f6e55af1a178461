package org.nearwatch.alerts.server;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.feed.ReadProtocol;

/**
 * All of a node's readings of the feed for alerts. There are as many as its heap has room for,
 * however many shards it has. If more are wanted, those that are behind take turns.
 */
final class FeedReadings {
  /** The live readers', and two between which those that are behind can part. */
  private static final int LEAST = 3;

  private static final int MOST = 16;

  /** The longest ticks have about so much. */
  private static final int LEAST_TICKS_BYTES = 1 << 20;

  private static final long TURN_MILLIS = 1000;

  /** Well within the time after which a gateway turns to another copy. */
  private static final long HELD_UP_MILLIS = 250;

  private static final Comparator<FeedReading> BY_END = Comparator.comparingLong(FeedReading::end);

  private final Env env;
  private final List<Address> logs;
  private final int ticksBytes;
  private final int most;

  /** Oldest first. */
  private final List<FeedReading> all = new ArrayList<>();

  /** Those that need a new one, in their turn. */
  private final SequencedSet<AlertCursor> waiting = new LinkedHashSet<>();

  private long reviewedAtMillis;

  FeedReadings(Env env, List<Address> logs, long heapBytes) {
    this.env = env;
    this.logs = logs;
    ticksBytes = Math.clamp(heapBytes / MOST, LEAST_TICKS_BYTES, ReadProtocol.WINDOW_BYTES);
    most = Math.clamp(heapBytes / (ReadProtocol.WINDOW_BYTES + ticksBytes), LEAST, MOST);
    reviewedAtMillis = env.loop().nowMillis();
  }

  /** One that covers a cursor's place, or null until its turn. The caller must add a pass to it. */
  @Nullable FeedReading over(AlertCursor cursor) {
    long position = cursor.place().complete();
    all.removeIf(FeedReading::isClosed);
    FeedReading best = all.stream().filter(each -> each.covers(position)).max(BY_END).orElse(null);
    waiting.add(cursor);
    if (best == null && waiting.getFirst().equals(cursor) && makeRoom()) {
      List<Address> sources = new ArrayList<>(logs);
      Collections.rotate(sources, env.loop().random().nextInt(sources.size()));
      best = new FeedReading(env, sources, position, ticksBytes);
      all.add(best);
    }
    if (best != null) {
      excuse(cursor);
    }
    return best;
  }

  /** A cursor needs none just now. */
  void excuse(AlertCursor cursor) {
    waiting.remove(cursor);
  }

  /** The furthest is that of the live readers, and never gives way. */
  private boolean makeRoom() {
    if (all.size() == most) {
      FeedReading oldest = all.get(isFurthest(all.getFirst()) ? 1 : 0);
      if (env.loop().nowMillis() - oldest.openedAtMillis >= TURN_MILLIS) {
        oldest.close();
        all.remove(oldest);
      }
    }
    return all.size() < most;
  }

  private boolean isFurthest(FeedReading reading) {
    return reading.equals(Collections.max(all, BY_END));
  }

  /**
   * Parts slow passes from fast ones. Where there is no room for that, those that are behind stay
   * together, since turns would be no faster.
   */
  void review() {
    long passedMillis = env.loop().nowMillis() - reviewedAtMillis;
    reviewedAtMillis += passedMillis;
    waiting.removeIf(cursor -> !cursor.wantsMore());
    all.removeIf(FeedReading::isClosed);
    for (FeedReading reading : all) {
      if (reading.heldUpAfter(passedMillis) >= HELD_UP_MILLIS
          && (all.size() < most || isFurthest(reading))) {
        reading.shedSlowest();
      }
    }
  }

  int size() {
    return all.size();
  }
}
