package org.nearwatch.engine;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Terms;

/**
 * What some calls of {@link Engine#apply} did to results: enough to say which changed, and to undo
 * it. Posts leave a result worst first, so an earlier result is what remains of it, followed by
 * those that left, latest first.
 *
 * @param entries pairs, in order: a subscription's {@link #tag}, and the post that left its result,
 *     or 0. There is one for each insertion, unless the post that left had come in the same trail.
 *     An unsubscribe has one for each older post, and one with 0.
 * @param departed those that unsubscribed
 */
public record Trail(long[] entries, List<SubscriptionKey> departed) {
  /** Names a subscription as its position does. Its low half is the {@link #hash}. */
  public static long tag(long subscription) {
    return Terms.mix(subscription);
  }

  /** From 0 to 2^32 - 1, evenly spread. An engine finds subscriptions by it, and by runs of it. */
  public static long hash(long tag) {
    return tag & 0xffffffffL;
  }

  /** The bytes that several engines' trails may take together, until they are taken. */
  public static final class Room {
    private long leftBytes;

    public Room(long bytes) {
      leftBytes = bytes;
    }
  }

  /** Gathers one trail after another. One that outgrows its room is given up. */
  static final class Recorder {

    /** Room for an ordinary step's insertions, so that a surge leaves nothing large behind. */
    private static final int KEPT_CAPACITY = 1024;

    private static final int ENTRY_BYTES = 2 * Long.BYTES;

    private final Room room;
    private final LongArrayList entries = new LongArrayList();
    private final List<SubscriptionKey> departed = new ArrayList<>();

    /** The trail starts after this position. */
    private long start;

    private boolean givenUp;

    Recorder(Room room, long start) {
      this.room = room;
      this.start = start;
    }

    void changed(byte[] page, int at, long left) {
      if (left > start || givenUp) {
        return;
      }
      if (room.leftBytes < ENTRY_BYTES) {
        clear();
        givenUp = true;
        return;
      }
      room.leftBytes -= ENTRY_BYTES;
      entries.add(tag(Subscriptions.position(page, at)));
      entries.add(left);
    }

    void departs(byte[] page, int at) {
      departed.add(Subscriptions.key(page, at));
      changed(page, at, 0);
      for (int rank = Subscriptions.filled(page, at); rank > 0; rank--) {
        changed(page, at, Subscriptions.post(page, at, rank - 1));
      }
    }

    /** Ends the trail at a position, where the next starts. Null if it was given up. */
    @Nullable Trail take(long end) {
      Trail trail = givenUp ? null : new Trail(entries.toLongArray(), List.copyOf(departed));
      clear();
      givenUp = false;
      start = end;
      return trail;
    }

    void clear() {
      room.leftBytes += (long) Long.BYTES * entries.size();
      entries.clear();
      entries.trim(KEPT_CAPACITY);
      departed.clear();
    }
  }
}
