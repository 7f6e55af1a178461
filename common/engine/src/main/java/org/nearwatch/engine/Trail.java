package org.nearwatch.engine;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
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
 * @param pasts for the subscriptions with spares, whose entries all have 0: what {@link
 *     DatedResult#asOf} needs. Any subscription may have a {@link Departure}
 */
public record Trail(long[] entries, List<SubscriptionKey> departed, List<Past> pasts) {
  /** Something that held when the trail began, until the tick that ends at {@link #until}. */
  public sealed interface Past {
    /** Roughly the heap that one takes. */
    int BYTES = 80;

    long subscription();

    long until();

    default int bytes() {
      return BYTES;
    }
  }

  /** A match was in the result. */
  public record Stay(long subscription, long until, RankedMatch match) implements Past {}

  /**
   * The result had this {@link DatedResult#lostAt}, and was short or not. There is one for each
   * wait that ends, even if it began in the same trail.
   */
  public record Standing(long subscription, long until, long lostAt, boolean isShort)
      implements Past {}

  /**
   * One that has unsubscribed had an owner, had spares, or had been revised.
   *
   * @param subscribe as in a {@link Want} if it had spares, and otherwise empty
   * @param version see {@link SubscriptionView#version}
   * @param undatedBefore see {@link SubscriptionView#undatedBefore}
   */
  public record Departure(
      long subscription,
      long until,
      byte[] owner,
      byte[] subscribe,
      long version,
      long undatedBefore)
      implements Past {
    @Override
    public int bytes() {
      return BYTES + owner.length + subscribe.length;
    }
  }

  /** Names a subscription as its position does. Its low half is the {@link #hash}. */
  public static long tag(long subscription) {
    return Terms.mix(subscription);
  }

  /** From 0 to 2^32 - 1, evenly spread. An engine finds subscriptions by it, and by runs of it. */
  public static long hash(long tag) {
    return tag & 0xffffffffL;
  }

  /**
   * The bytes that several engines' trails may take together, on any threads, until they are taken.
   */
  public static final class Room {
    private final AtomicLong leftBytes;

    public Room(long bytes) {
      leftBytes = new AtomicLong(bytes);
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
    private final ArrayList<Past> pasts = new ArrayList<>(0);

    /** The trail starts after this position. */
    private long start;

    private boolean givenUp;

    Recorder(Room room, long start) {
      this.room = room;
      this.start = start;
    }

    void changed(byte[] page, int at, long left) {
      if (left <= start && takeRoom(ENTRY_BYTES)) {
        entries.add(tag(Subscriptions.position(page, at)));
        entries.add(left);
      }
    }

    /** Notes that an entry with this {@link Spares} stamp leaves the result. */
    void leaves(byte[] page, int at, int entry, long stamp, long tickEnd) {
      if ((stamp & ~Spares.WAITED) <= start && takeRoom(Past.BYTES)) {
        RankedMatch match = RankedMatch.of(page, at, entry, stamp);
        pasts.add(new Stay(Subscriptions.position(page, at), tickEnd, match));
      }
    }

    /** Notes that its {@link DatedResult#lostAt} is about to change. No wait ends unnoted. */
    void loses(byte[] page, int at, long lostAt, long tickEnd) {
      boolean isShort = Subscriptions.has(page, at, Subscriptions.SHORT);
      if ((lostAt <= start || isShort) && takeRoom(Past.BYTES)) {
        pasts.add(new Standing(Subscriptions.position(page, at), tickEnd, lostAt, isShort));
      }
    }

    private boolean takeRoom(int bytes) {
      if (!givenUp && room.leftBytes.addAndGet(-bytes) < 0) {
        room.leftBytes.addAndGet(bytes);
        clear();
        givenUp = true;
      }
      return !givenUp;
    }

    void departs(Store store, byte[] page, int at, long tickEnd) {
      departed.add(store.subscriptions.key(page, at));
      changed(page, at, 0);
      byte[] owner = Subscriptions.owner(page, at);
      boolean spared = Subscriptions.has(page, at, Subscriptions.SPARED);
      boolean isDated = store.subscriptions.isDated(page, at);
      if (owner.length > 0 || isDated) {
        byte[] subscribe = spared ? store.subscribeOf(page, at) : new byte[0];
        var departure =
            new Departure(
                Subscriptions.position(page, at),
                tickEnd,
                owner,
                subscribe,
                store.subscriptions.version(page, at),
                store.subscriptions.undatedBefore(page, at));
        if (takeRoom(departure.bytes())) {
          pasts.add(departure);
        }
      }
      for (int nearer = Subscriptions.shown(page, at) - 1; nearer >= 0; nearer--) {
        if (spared) {
          leaves(page, at, nearer, Spares.stamp(page, at, nearer), tickEnd);
        } else {
          changed(page, at, Subscriptions.post(page, at, nearer));
        }
      }
      if (isDated) {
        loses(page, at, store.subscriptions.lostAt(page, at), tickEnd);
      }
    }

    /** Ends the trail at a position, where the next starts. Null if it was given up. */
    @Nullable Trail take(long end) {
      Trail trail =
          givenUp
              ? null
              : new Trail(entries.toLongArray(), List.copyOf(departed), List.copyOf(pasts));
      clear();
      givenUp = false;
      start = end;
      return trail;
    }

    void clear() {
      room.leftBytes.addAndGet(
          (long) Long.BYTES * entries.size() + (long) Past.BYTES * pasts.size());
      pasts.clear();
      pasts.trimToSize();
      entries.clear();
      entries.trim(KEPT_CAPACITY);
      departed.clear();
    }
  }
}
