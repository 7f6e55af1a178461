package org.nearwatch.gateway;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Records;
import org.nearwatch.feed.Write;

/**
 * Paces long posts, so that they do not make everybody's results late. The {@link Throttle} counts
 * posts, but the work is in their words, and one long post can cost as much as a thousand others.
 *
 * <p>So this bounds the words that have been taken and not yet matched. Once the oldest have waited
 * a little, they may be only what is matched in a moment. A stall is no overload: while matching
 * stands still, long posts may go on coming as fast as they were matched before.
 */
final class LongPosts {
  /** Words up to here are free. A router takes at most a third of a millisecond for them. */
  private static final int FREE_BYTES = 1024;

  /** Below this lag everything passes. */
  private static final int FROM_AGE_MILLIS = 200;

  /** So many of the dearest words take a router over half a second. */
  private static final int LEAST_WINDOW_BYTES = 2 << 20;

  /** Enough that the matchers never run dry between two reviews. */
  private static final double WINDOW_SECONDS = 0.2;

  /** No tick takes so long. It is a fault, which refusing posts would not mend. */
  private static final int STANDSTILL_MILLIS = 2500;

  private static final double SMOOTHING = 0.2;

  /** Some of {@link #unmatched} that the log has answered, and a position at or after it. */
  private record Answered(long position, long atMillis, long bytes) {}

  private final ArrayDeque<Answered> answered = new ArrayDeque<>();

  private long unmatched;
  private double perSecond;

  /** What would have been matched, had matching not stood still. */
  private double stalledBytes;

  private long matchedThrough;
  private long movedAtMillis;
  private long reviewedAtMillis;
  private long ageMillis;

  static long excessBytes(List<Write> writes) {
    long bytes = 0;
    for (Write write : writes) {
      byte[] record = write.record();
      if (Records.kind(record, 0) == Records.POST) {
        bytes +=
            Math.max(0, Records.wordsTo(record, 0) - Records.wordsFrom(record, 0) - FREE_BYTES);
      }
    }
    return bytes;
  }

  /** To be called a few times a second, with the highest position that any copy has reached. */
  void review(long position, long nowMillis) {
    if (position != matchedThrough || answered.isEmpty()) {
      long bytes = release(position);
      double seconds = (double) Math.max(1, nowMillis - movedAtMillis) / 1000;
      perSecond += SMOOTHING * ((double) bytes / seconds - perSecond);
      matchedThrough = position;
      movedAtMillis = nowMillis;
    } else if (nowMillis - movedAtMillis > STANDSTILL_MILLIS) {
      var _ = release(Long.MAX_VALUE);
    } else {
      stalledBytes += perSecond * (double) (nowMillis - reviewedAtMillis) / 1000;
    }
    ageMillis = answered.isEmpty() ? 0 : nowMillis - answered.getFirst().atMillis();
    reviewedAtMillis = nowMillis;
  }

  private long release(long position) {
    long bytes = 0;
    while (!answered.isEmpty() && answered.getFirst().position() <= position) {
      bytes += answered.removeFirst().bytes();
    }
    unmatched -= bytes;
    stalledBytes = Math.clamp(stalledBytes - (double) bytes, 0, (double) unmatched);
    return bytes;
  }

  /** Why writes with so many excess bytes may not be stored, or null. Any amount passes or none. */
  @Nullable Problem refusal(long bytes) {
    if (bytes == 0
        || ageMillis < FROM_AGE_MILLIS
        || (double) unmatched < LEAST_WINDOW_BYTES + WINDOW_SECONDS * perSecond + stalledBytes) {
      return null;
    }
    return Problem.busy(
        "long posts are coming faster than they can be matched (%d ms behind); nothing was stored"
            .formatted(ageMillis));
  }

  /** Counts writes that are about to be sent, and gives the callback to send them with. */
  <T> Consumer<T> charge(long bytes, LongSupplier feedEnd, Consumer<T> done) {
    if (bytes == 0) {
      return done;
    }
    unmatched += bytes;
    return outcomes -> {
      answered.add(new Answered(feedEnd.getAsLong(), reviewedAtMillis, bytes));
      done.accept(outcomes);
    };
  }
}
