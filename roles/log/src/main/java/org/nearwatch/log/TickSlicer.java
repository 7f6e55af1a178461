package org.nearwatch.log;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Slice;
import org.nearwatch.storage.Sharding;

/**
 * Cuts ticks down to {@link Slice}s. The shards of a tick's records are found once for all readers.
 * See journal/slices-of-the-feed.md.
 */
final class TickSlicer {
  /** For each record of the last tick: its shard, and where it ends in the tick's data. */
  private final IntArrayList shardOf = new IntArrayList();

  private final IntArrayList ends = new IntArrayList();
  private final WireWriter records = new WireWriter();
  private @Nullable Tick last;
  private int lastShards;

  /** A tick that it gives is good until any of them is given the next. */
  UnaryOperator<Tick> to(Slice slice) {
    boolean[] keeps = new boolean[slice.shards() - Sharding.NONE];
    slice.wanted().forEach(shard -> keeps[shard - Sharding.NONE] = true);
    keeps[Sharding.ALL - Sharding.NONE] = true;
    return tick -> tick.isHeartbeat() || tick.isPlan() ? tick : cut(tick, slice.shards(), keeps);
  }

  private Tick cut(Tick tick, int shards, boolean[] keeps) {
    if (!tick.equals(last) || shards != lastShards) {
      sort(tick, shards);
    }
    records.clear();
    for (int i = 0, from = tick.from(); i < tick.count(); from = ends.getInt(i++)) {
      if (keeps[shardOf.getInt(i) - Sharding.NONE]) {
        records.raw(tick.data(), from, ends.getInt(i) - from);
      } else {
        records.u8(0);
      }
    }
    return tick.withRecords(records);
  }

  private void sort(Tick tick, int shards) {
    last = tick;
    lastShards = shards;
    shardOf.clear();
    ends.clear();
    tick.forEach(
        (position, data, at, length) -> {
          shardOf.add(shardOf(position, data, at, length, shards));
          ends.add(at + length);
        });
  }

  /** The log does not check a post's body, where its id is, and must not end over a bad one. */
  private static int shardOf(long position, byte[] data, int at, int length, int shards) {
    try {
      return Sharding.ofRecord(position, data, at, length, shards);
    } catch (MalformedException _) {
      return Sharding.ALL;
    }
  }
}
