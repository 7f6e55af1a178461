package org.nearwatch.alerts.server;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.alerts.index.AlertIndex;
import org.nearwatch.alerts.protocol.AlertPlace;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.wire.WireWriter;

/**
 * Serves the alerts of one copy of a shard. Each reader takes its frames from the furthest {@link
 * AlertPass} that covers its place, or else begins one. So all live readers share a pass, and one
 * that catches up joins them when it gets there.
 */
public final class ShardAlerts {
  /** A pass ends when nobody has used it for so long. It may be ended for another at this age. */
  private static final long PASS_MILLIS = 1000;

  /** A pass that is two of these behind has no live reader, since those are promised 2 s. */
  private static final long MARK_MILLIS = 1000;

  private static final Comparator<AlertPass> BY_END = Comparator.comparing(AlertPass::end);

  private final AlertIndex index = new AlertIndex();
  private final Loop loop;
  private final FeedReadings readings;
  private final LongSupplier heapBytes;
  private final WireWriter scratch = new WireWriter();

  /** Oldest first. */
  private final List<AlertPass> passes = new ArrayList<>();

  /** The one that last began a pass is last, so that they take turns if there are too few. */
  private final SequencedSet<AlertCursor> cursors = new LinkedHashSet<>();

  private long position;

  /** The index cannot judge the posts up to here. */
  private long horizon;

  /** Where the index stood one to two seconds ago, and up to one. */
  private long lately;

  private long marked;
  private long markedAtMillis = Long.MIN_VALUE / 2;
  private boolean serves;
  private boolean isSettling;

  /** {@code heapBytes} gives what its passes may take. */
  ShardAlerts(Loop loop, FeedReadings readings, LongSupplier heapBytes) {
    this.loop = loop;
    this.readings = readings;
    this.heapBytes = heapBytes;
  }

  /** Lets the index forget the versions that ended by a position, and readers from before it go. */
  public void forgetThrough(long through) {
    horizon = through;
    passes.stream().filter(pass -> pass.end().complete() < through).forEach(AlertPass::close);
    index.forgetThrough(through);
  }

  /** The position that its last reader has come to, or the largest long. */
  public long hindmost() {
    return cursors.stream().mapToLong(each -> each.place().complete()).min().orElse(Long.MAX_VALUE);
  }

  public AlertIndex index() {
    return index;
  }

  /**
   * Call it after each tick, and several times a second.
   *
   * @param indexed the index has been told of the feed through here
   * @param isLive whether it has been told of all its searches, and the copy may answer
   */
  public void review(long indexed, boolean isLive) {
    position = indexed;
    serves = isLive;
    if (!serves) {
      close();
    }
    long now = loop.nowMillis();
    if (now - markedAtMillis >= MARK_MILLIS) {
      lately = marked;
      marked = indexed;
      markedAtMillis = now;
    }
    serveAll();
    passes.stream().filter(pass -> now - pass.usedAtMillis > PASS_MILLIS).forEach(AlertPass::close);
    passes.removeIf(AlertPass::isClosed);
    settle();
  }

  private void settle() {
    if (!isSettling && index.unsettledBytes() > 0) {
      isSettling = true;
      loop.compute(
          Loop.Haste.AWAITED,
          () -> {
            index.settle();
            return index;
          },
          _ -> isSettling = false);
    }
  }

  /** Sends its readers to other copies. */
  void close() {
    cursors.forEach(AlertCursor::close);
    cursors.clear();
    passes.forEach(AlertPass::close);
    passes.clear();
  }

  int passes() {
    return passes.size();
  }

  void add(AlertCursor cursor) {
    if (serves) {
      cursors.add(cursor);
    } else {
      cursor.close();
    }
  }

  void remove(AlertCursor cursor) {
    cursors.remove(cursor);
    readings.excuse(cursor);
  }

  private void serveAll() {
    List.copyOf(cursors).forEach(this::serve);
  }

  void serve(AlertCursor cursor) {
    for (AlertPass pass = passFor(cursor); pass != null; pass = passFor(cursor)) {
      pass.usedAtMillis = loop.nowMillis();
      if (cursor.takeFrom(pass, scratch)) {
        continue;
      } else if (!pass.isCutOff()) {
        pass.advance(cursor.place(), position, lately);
      } else {
        cursor.sayGone();
        remove(cursor);
        pass.close();
      }
      return;
    }
    AlertPass ahead = furthestOver(cursor.place());
    if (ahead != null && ahead.endsNear(cursor.place())) {
      ahead.advance(cursor.place(), position, lately);
    }
  }

  private @Nullable AlertPass furthestOver(AlertPlace place) {
    passes.removeIf(AlertPass::isClosed);
    AlertPass best = null;
    for (AlertPass pass : passes) {
      if (pass.covers(place) && (best == null || BY_END.compare(pass, best) > 0)) {
        best = pass;
      }
    }
    return best;
  }

  /** Null if the cursor wants nothing, or must wait its turn. */
  private @Nullable AlertPass passFor(AlertCursor cursor) {
    if (!cursor.wantsMore()) {
      return null;
    }
    AlertPass best = furthestOver(cursor.place());
    if (best == null && cursor.place().complete() < horizon) {
      cursor.sayGone();
      remove(cursor);
      return null;
    }
    PassSizes sizes = PassSizes.of(heapBytes.getAsLong(), index.versions());
    if (best != null || !makeRoom(sizes.passes())) {
      readings.excuse(cursor);
      return best;
    }
    FeedReading reading = readings.over(cursor);
    if (reading == null) {
      return null;
    }
    cursors.addLast(cursor);
    passes.add(new AlertPass(loop, reading, index, sizes, cursor.place(), this::serveAll));
    return passes.getLast();
  }

  /** The furthest pass is that of the live readers, and never gives way. */
  private boolean makeRoom(int mostPasses) {
    if (passes.size() >= mostPasses) {
      AlertPass oldest =
          passes.get(passes.getFirst().equals(Collections.max(passes, BY_END)) ? 1 : 0);
      if (loop.nowMillis() - oldest.openedAtMillis >= PASS_MILLIS) {
        oldest.close();
        passes.remove(oldest);
      }
    }
    return passes.size() < mostPasses;
  }
}
