package org.nearwatch.gateway;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Records;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Outcome.Status;
import org.nearwatch.feed.Write;

/**
 * Paces long posts, so that they do not make everybody's results late. The {@link Throttle} counts
 * posts, but the work is in their words, and one long post can cost as much as a thousand others.
 *
 * <p>So this bounds the words that have been taken and not yet matched. Once the oldest have waited
 * a little, they may be only what is matched in a moment. A stall is no overload: while matching
 * stands still, long posts may go on coming as fast as they were matched before.
 *
 * <p>One batch may be many times that bound. It goes to the log in pieces, each once there is room,
 * so that other people's writes get in between.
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

  /** About one request to the log. */
  private static final int PIECE_BYTES = 512 << 10;

  /** Sends writes to the log. */
  interface Log {
    void append(List<Write> writes, Consumer<List<Outcome>> done);
  }

  private record Batch(
      List<Write> writes,
      Log log,
      Consumer<List<Outcome>> done,
      List<Outcome> outcomes,
      long beganAtMillis) {
    int left() {
      return writes.size() - outcomes.size();
    }
  }

  /** Some of {@link #unmatched} that the log has answered, and a position at or after it. */
  private record Answered(long position, long atMillis, long bytes) {}

  private final ArrayDeque<Answered> answered = new ArrayDeque<>();

  /** Those whose last piece has been answered, and that have more. */
  private final ArrayDeque<Batch> waiting = new ArrayDeque<>();

  private final LongSupplier feedEnd;
  private final LongPredicate mayBeAbandoned;
  private long unmatched;
  private double perSecond;

  /** What would have been matched, had matching not stood still. */
  private double stalledBytes;

  private long matchedThrough;
  private long movedAtMillis;
  private long reviewedAtMillis;
  private long ageMillis;

  /** {@code mayBeAbandoned} says of a batch of some age whether its caller may have given it up. */
  LongPosts(LongSupplier feedEnd, LongPredicate mayBeAbandoned) {
    this.mayBeAbandoned = mayBeAbandoned;
    this.feedEnd = feedEnd;
  }

  static long excessBytes(List<Write> writes) {
    long bytes = 0;
    for (Write write : writes) {
      bytes += excessBytes(write.subject());
    }
    return bytes;
  }

  private static int excessBytes(byte[] record) {
    return Records.kind(record, 0) == Records.POST
        ? Math.max(0, Records.wordsTo(record, 0) - Records.wordsFrom(record, 0) - FREE_BYTES)
        : 0;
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
    resume();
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
    if (bytes == 0 || ageMillis < FROM_AGE_MILLIS || hasRoom()) {
      return null;
    }
    return Problem.busy(
        "long posts are coming faster than they can be matched (%d ms behind); nothing was stored"
            .formatted(ageMillis));
  }

  private boolean hasRoom() {
    return (double) unmatched < LEAST_WINDOW_BYTES + WINDOW_SECONDS * perSecond + stalledBytes;
  }

  /**
   * Sends writes that have not been refused, in their order, and gives an outcome for each. They
   * wait for room only until their request has used its time, of which {@code takenMillis} are
   * gone.
   */
  void send(List<Write> writes, long takenMillis, Log log, Consumer<List<Outcome>> done) {
    if (excessBytes(writes) == 0) {
      log.append(writes, done);
    } else {
      sendPiece(new Batch(writes, log, done, new ArrayList<>(), reviewedAtMillis - takenMillis));
    }
  }

  private void resume() {
    for (int left = waiting.size(); left > 0; left--) {
      Batch batch = waiting.removeFirst();
      long waitedMillis = reviewedAtMillis - batch.beganAtMillis();
      if (mayBeAbandoned.test(waitedMillis)) {
        end(batch, new Outcome(Status.UNKNOWN, 0, null));
      } else if (hasRoom() || waitedMillis >= GatewayNode.PATIENCE_MILLIS) {
        sendPiece(batch);
      } else {
        waiting.add(batch);
      }
    }
  }

  private void sendPiece(Batch batch) {
    int from = batch.outcomes().size();
    int to = from;
    for (int bytes = 0; to < batch.writes().size() && bytes < PIECE_BYTES; ) {
      bytes += excessBytes(batch.writes().get(to++).subject());
    }
    List<Write> piece = batch.writes().subList(from, to);
    long bytes = excessBytes(piece);
    unmatched += bytes;
    batch.log().append(piece, outcomes -> onAnswered(batch, bytes, outcomes));
  }

  private void onAnswered(Batch batch, long bytes, List<Outcome> outcomes) {
    if (outcomes.stream().allMatch(each -> each.status() == Status.DUPLICATE)) {
      // They take no position, so no matcher would ever be seen to pass them.
      unmatched -= bytes;
    } else {
      answered.add(new Answered(feedEnd.getAsLong(), reviewedAtMillis, bytes));
    }
    batch.outcomes().addAll(outcomes);
    Outcome last = outcomes.getLast();
    if (batch.left() == 0 || last.stopsLaterWrites()) {
      end(batch, last);
    } else {
      waiting.add(batch);
      resume();
    }
  }

  private static void end(Batch batch, Outcome ofTheRest) {
    batch.outcomes().addAll(Collections.nCopies(batch.left(), ofTheRest));
    batch.done().accept(batch.outcomes());
  }
}
