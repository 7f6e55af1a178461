package org.nearwatch.store;

import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.History;
import org.nearwatch.feed.Runs;

/**
 * Which feed a copy has followed, up to any position: the runs, as far as the log has named them
 * with a checksum that the copy has too, and the checksum of each tick since. A log has no checksum
 * for a position that it has leapt over or not come to.
 */
final class Ancestry {
  /** Minutes of ticks. Those that are forgotten count as another feed's. */
  private static final int MOST_TICKS = 1 << 14;

  /** A history, with the checksum at its end. */
  record Told(History log, int checksum) {}

  private Runs runs = Runs.NONE;
  private long end;

  /** By the end of each tick after {@link #end}, oldest first. */
  private Long2IntLinkedOpenHashMap ticks = new Long2IntLinkedOpenHashMap();

  private @Nullable Told awaited;
  private boolean contradicted;

  Ancestry copy() {
    Ancestry copy = new Ancestry();
    copy.runs = runs;
    copy.end = end;
    copy.ticks = ticks.clone();
    return copy;
  }

  /** Whether the copy has yet to see a tick. */
  boolean isBlank() {
    return end == 0 && ticks.isEmpty();
  }

  /** The runs of all its ticks. Empty ones may be missing. */
  Runs runs() {
    return runs;
  }

  /** Through where the log has confirmed its runs. */
  long end() {
    return end;
  }

  /** Whether nothing shows that it had a position from another leader than those runs say. */
  boolean agreesWith(Runs other, long position) {
    return isBlank() || runs.at(position) == other.at(position);
  }

  /** Whether the last history that the copy has come to was not its own. */
  boolean isContradicted() {
    return contradicted;
  }

  void onTick(Tick tick) {
    if (tick.endPosition() > end) {
      ticks.put(tick.endPosition(), tick.checksumAfter());
      runs =
          tick.run() == Runs.UNNAMED || tick.isHeartbeat()
              ? runs
              : runs.with(tick.run(), tick.startPosition());
    }
    if (ticks.size() > MOST_TICKS) {
      ticks.removeFirstInt();
    }
    compare();
  }

  void onHistory(Told told) {
    if (awaited == null && told.log().end() > end) {
      awaited = told;
      compare();
    }
  }

  private void compare() {
    if (awaited == null || ticks.isEmpty() || ticks.lastLongKey() < awaited.log().end()) {
      return;
    }
    contradicted = !has(awaited.log().end(), awaited.checksum());
    if (!contradicted) {
      runs = awaited.log().runs();
      end = awaited.log().end();
      while (!ticks.isEmpty() && ticks.firstLongKey() <= end) {
        ticks.removeFirstInt();
      }
    }
    awaited = null;
  }

  /** Through which position runs show that a log has the same feed. */
  long sharedWith(History log) {
    return Math.min(end, runs.sharedWith(log.runs()));
  }

  /** Known only where a tick ended that no run vouches for yet. */
  OptionalInt checksumAt(long position) {
    return ticks.containsKey(position) ? OptionalInt.of(ticks.get(position)) : OptionalInt.empty();
  }

  boolean has(long position, int checksum) {
    return checksumAt(position).equals(OptionalInt.of(checksum));
  }

  void write(WireWriter out) {
    runs.write(out);
    out.varint(end).varint(ticks.size());
    ticks.forEach((position, checksum) -> out.varint(position - end).i32(checksum));
  }

  static Ancestry read(WireReader in) {
    Ancestry read = new Ancestry();
    read.runs = Runs.read(in);
    read.end = in.varlong();
    for (int left = in.count(1 + Integer.BYTES); left > 0; left--) {
      read.ticks.put(read.end + in.varlong(), in.i32());
    }
    return read;
  }
}
