package org.nearwatch.router;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.FeedReader;

/**
 * What a router knows of the whole feed: where each tick ends, and through its {@link SummaryTable}
 * the subscribes and the changes of plan.
 *
 * <p>One reader follows the newest ticks. When a summary or a copy is older than that reader, a
 * second one makes a <em>pass</em> from there to the newest tick. A summary leaves a pass when it
 * is too far ahead of its copies, and causes another when they have come nearer.
 */
final class Outline {
  /** Several minutes of a busy feed, which is longer than a copy goes without a checkpoint. */
  private static final int KEPT_TICKS = 32_768;

  /** A position at which a copy can stand: the end of a tick, with the feed's checksum there. */
  record Stop(long tick, long position, int checksum) {}

  interface Listener {
    /** The newest tick, or a heartbeat. */
    void onNewest(Tick outline);

    /** The log has no feed that goes on from this position. */
    void onTrimmed(long position);

    /** A pass has ended at this position, after which every log node has a hole. */
    void onHole(long position);

    /** The log has no feed that goes on from what the router has read, so all of that is void. */
    void onLost();
  }

  private final Env env;
  private final List<Address> logs;
  private final SummaryTable table;
  private final Listener listener;
  private final NavigableMap<Long, Stop> byPosition = new TreeMap<>();
  private final NavigableMap<Long, Stop> byTick = new TreeMap<>();
  private final Reader head;
  private @Nullable Reader pass;
  private long newestTick = -1;

  Outline(Env env, List<Address> logs, SummaryTable table, Listener listener) {
    this.env = env;
    this.logs = logs;
    this.table = table;
    this.listener = listener;
    head = new Reader(FeedReader.NEWEST);
  }

  /** The end of the newest tick; -1 until the log has spoken. */
  long position() {
    return head.position;
  }

  /** The number of the newest tick; -1 until the log has spoken. */
  long newestTick() {
    return newestTick;
  }

  /** The log node that it follows, if any. */
  @Nullable Address source() {
    return head.feed.source();
  }

  @Nullable Stop at(long position) {
    return byPosition.get(position);
  }

  @Nullable Stop endOf(long tick) {
    return byTick.get(tick);
  }

  /** Begins a pass from a position before the newest, unless one is under way. */
  void passFrom(long position) {
    if (pass == null && position < head.position) {
      pass = new Reader(position);
    }
  }

  /** Forgets the oldest ticks. A copy that still needs them causes another pass. */
  void prune() {
    while (pass == null && byTick.size() > KEPT_TICKS) {
      byPosition.headMap(byTick.pollFirstEntry().getValue().position(), true).clear();
    }
  }

  void close() {
    head.feed.close();
    endPass();
  }

  private void endPass() {
    if (pass != null) {
      pass.feed.close();
      pass = null;
    }
  }

  private final class Reader implements FeedReader.Listener {
    final FeedReader feed;

    /** Every stop from its start on was known already, so it serves only summaries. */
    final boolean repeats;

    long position;

    Reader(long after) {
      position = after;
      repeats = byPosition.containsKey(after);
      feed = FeedReader.ofOutlines(env, logs, after, this);
    }

    @Override
    public void onTick(Tick tick) {
      long previous = position == FeedReader.NEWEST ? tick.startPosition() : position;
      if (tick.startPosition() < previous) {
        // A copy stands only at the end of a tick, so this one has followed some other feed.
        onTrimmed(previous);
        return;
      }
      position = tick.endPosition();
      Stop end = new Stop(tick.number(), position, tick.checksumAfter());
      if (byPosition.put(position, end) == null || !tick.isHeartbeat()) {
        byTick.put(tick.number(), end);
      }
      if (!tick.isHeartbeat()) {
        byPosition.putIfAbsent(
            previous, new Stop(tick.number() - 1, previous, tick.checksumBefore()));
        table.read(previous, tick);
      }
      if (equals(head)) {
        newestTick = tick.number();
        listener.onNewest(tick);
      } else if (position >= head.position) {
        endPass();
      } else {
        table.restAfter(tick, RouterHeap.OWN.readAheadBytes());
        if (repeats && !table.readsAnyOf(position, head.position)) {
          endPass();
        }
      }
    }

    @Override
    public void onTrimmed(long oldestPosition) {
      if (equals(head)) {
        listener.onLost();
      } else {
        endPass();
        listener.onTrimmed(position);
      }
    }

    /** To wait here would hold up all who need only later ticks. */
    @Override
    public void onHole() {
      if (equals(head)) {
        listener.onLost();
      } else {
        endPass();
        listener.onHole(position);
      }
    }
  }
}
