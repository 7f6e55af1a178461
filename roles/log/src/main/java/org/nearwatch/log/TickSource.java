package org.nearwatch.log;

import java.util.List;
import java.util.function.Consumer;
import org.nearwatch.core.record.Tick;

/** The stretch of the feed that a {@link FeedServer} can serve. Called on the loop. */
public interface TickSource {
  /** The end of the newest tick held, or -1 while it holds nothing and knows no position. */
  long position();

  /** The least position after which everything up to {@link #position} is held. */
  long oldestPosition();

  /** Whether a reader that stands at a position before {@link #position} can go on from here. */
  default boolean holds(long after) {
    return after >= oldestPosition();
  }

  /** The end of the damage, with no sound copy, that follows a position; 0 if none does. */
  default long holeEndAfter(long after) {
    return 0;
  }

  /**
   * Gives consecutive ticks, from the one that holds the first record past {@code after}, until
   * they pass {@code maxBytes} or end. It may answer at once or later, on the loop. No ticks means
   * that it cannot serve them after all.
   *
   * @param after one that it {@link #holds}, and less than {@link #position}
   */
  void read(long after, int maxBytes, Consumer<List<Tick>> done);
}
