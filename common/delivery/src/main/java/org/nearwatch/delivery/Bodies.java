package org.nearwatch.delivery;

import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Records;

/**
 * The stored records that a matcher's results refer to: subscribes and posts, whole, as in the
 * feed. Called on the matcher's loop. The record at a position never changes.
 */
public interface Bodies {
  /** The most that one fetched record takes: all the words that it may keep, and a whole write. */
  int MOST_RECORD_BYTES = Records.MAX_WORDS_BYTES + (20 << 10);

  /** The record if it is in memory, as those lately stored or fetched are, and otherwise null. */
  byte @Nullable [] peek(int group, long position);

  /** The same, but it may take some microseconds to look further. It never waits. */
  default byte @Nullable [] readAtOnce(int group, long position) {
    return peek(group, position);
  }

  /**
   * Reads records off the loop, and calls back on it exactly once, never before this returns. The
   * answer has an element for each position, in the same order. Fetches take turns at the disk, so
   * a large one does not hold up a small one. The caller bounds how much it has asked for.
   *
   * <p>The copy may move on or be dropped meanwhile. An element is null if its record is no longer
   * kept, or cannot be had just now. The caller should look at the result afresh, and if that still
   * names the position, ask again later.
   *
   * @param positions not to be changed until the call back
   */
  void fetch(int group, long[] positions, Consumer<byte[] @Nullable []> done);

  /**
   * The same, where some may be posts that came by a fill, which only the store has.
   *
   * @param shards for each position its {@code Match.shard}, or {@code Match.NO_SHARD}
   */
  default void fetch(
      int group, long[] positions, int[] shards, Consumer<byte[] @Nullable []> done) {
    fetch(group, positions, done);
  }

  /** For tests and benchmarks that hold every record in memory. */
  static Bodies inMemory(Executor loop, LongFunction<byte @Nullable []> records) {
    return new Bodies() {
      @Override
      public byte @Nullable [] peek(int group, long position) {
        return records.apply(position);
      }

      @Override
      public void fetch(int group, long[] positions, Consumer<byte[] @Nullable []> done) {
        loop.execute(
            () -> done.accept(Arrays.stream(positions).mapToObj(records).toArray(byte[][]::new)));
      }
    };
  }
}
