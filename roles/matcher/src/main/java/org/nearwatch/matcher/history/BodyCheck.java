package org.nearwatch.matcher.history;

import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.FeedReader;
import org.nearwatch.matcher.disk.BodyStore;
import org.nearwatch.matcher.disk.Claims;
import org.nearwatch.matcher.disk.NewestBodies;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the stored bodies of a span with the log's records, where there is no checksum to
 * compare. A body that either side cannot give proves nothing.
 */
public final class BodyCheck implements FeedReader.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(BodyCheck.class);

  /** How far back to compare. */
  public enum Depth {
    /** Histories that have parted do not meet again, so if any body is forgotten, the last is. */
    LAST,

    /** As far as the feed reaches, since an early release could run on into another history. */
    ALL
  }

  /**
   * At a time. More than one, since a client that sends its lost writes again may hit the same
   * position.
   */
  private static final int BODIES = 64;

  /** Reading through this many records costs about what a new link does. */
  private static final int NEAR_POSITIONS = 1000;

  private final Env env;
  private final List<Address> logs;
  private final BodyStore store;
  private final Losses losses;
  private final Depth depth;
  private final BooleanConsumer done;
  private final NavigableMap<Long, byte[]> unchecked = new TreeMap<>();
  private @Nullable FeedReader reader;

  /** What lies before the bodies that are being compared, and is still to do. */
  private long earlierAfter;

  private long earlierThrough;

  /** {@code done} is given false if a body differs. */
  public BodyCheck(
      Env env,
      List<Address> logs,
      BodyStore store,
      Claims.Span span,
      Losses losses,
      Depth depth,
      BooleanConsumer done) {
    this.env = env;
    this.logs = logs;
    this.done = done;
    this.store = store;
    this.losses = losses;
    this.depth = depth;
    earlierAfter = span.after();
    compare(span);
  }

  private void compare(Claims.Span span) {
    NewestBodies.find(env.loop(), store, span, losses, BODIES, this::fetch);
  }

  private void fetch(List<Long> found) {
    earlierThrough = depth == Depth.ALL && !found.isEmpty() ? found.getFirst() - 1 : 0;
    long[] positions = found.stream().mapToLong(position -> position).toArray();
    store.fetch(
        positions,
        records -> {
          for (int i = 0; i < positions.length; i++) {
            if (records[i] != null) {
              unchecked.put(positions[i], records[i]);
            }
          }
          readAfter(0);
        });
  }

  private void readAfter(long position) {
    close();
    unchecked.headMap(position, true).clear();
    if (!unchecked.isEmpty()) {
      reader = new FeedReader(env, logs, unchecked.firstKey() - 1, this);
    } else if (earlierAfter < earlierThrough) {
      compare(new Claims.Span(earlierAfter, earlierThrough));
    } else {
      done.accept(true);
    }
  }

  private void close() {
    if (reader != null) {
      reader.close();
    }
  }

  @Override
  public void onTick(Tick tick) {
    tick.forEach(
        (position, data, at, length) -> {
          byte[] body = unchecked.get(position);
          if (body != null && isSame(body, Arrays.copyOfRange(data, at, at + length))) {
            unchecked.remove(position);
          }
        });
    Long next = unchecked.higherKey(tick.startPosition());
    if (next != null && next <= tick.endPosition()) {
      LOG.error("the log's record at position {} is not the one that this folder has", next);
      close();
      done.accept(false);
    } else if (next == null || next > tick.endPosition() + NEAR_POSITIONS) {
      readAfter(tick.endPosition());
    } else {
      unchecked.headMap(next).clear();
    }
  }

  static boolean isSame(byte[] body, byte[] record) {
    return switch (RecordKind.of(body, 0)) {
      case POST -> RecordKind.POST.isAt(record, 0) && isShownAlike(body, record);
      case SUBSCRIBE -> RecordKind.SUBSCRIBE.isAt(record, 0) && isAskedAlike(body, record);
      case REVISE,
          UNSUBSCRIBE,
          RESPELL,
          REMOVE,
          WIDEN,
          FILL,
          SLEEP,
          KEEP,
          NOTE,
          PLAN,
          EDIT,
          CLAIM,
          REPOST ->
          Arrays.equals(body, record);
    };
  }

  /**
   * Compares only what a user is shown. A router leaves out the words that the body does not use,
   * and a matcher those that make a post long.
   */
  private static boolean isShownAlike(byte[] body, byte[] record) {
    return hasSamePlace(body, record)
        && Arrays.equals(afterWords(body), afterWords(record))
        && (!Records.bodyUsesWords(record, 0, record.length)
            || Arrays.equals(firstField(body), firstField(record)));
  }

  /** A restore that adds a store gives a subscribe other words and facts than the log has. */
  private static boolean isAskedAlike(byte[] body, byte[] record) {
    return hasSamePlace(body, record)
        && Records.k(body, 0) == Records.k(record, 0)
        && Arrays.equals(
            body,
            Records.bodyFrom(body, 0),
            body.length,
            record,
            Records.bodyFrom(record, 0),
            record.length);
  }

  private static boolean hasSamePlace(byte[] body, byte[] record) {
    return Records.latE7(body, 0) == Records.latE7(record, 0)
        && Records.lonE7(body, 0) == Records.lonE7(record, 0);
  }

  private static byte[] afterWords(byte[] record) {
    return Arrays.copyOfRange(record, Records.wordsTo(record, 0), record.length);
  }

  private static byte[] firstField(byte[] record) {
    int from = Records.wordsFrom(record, 0);
    int to = Math.min(Records.wordsTo(record, 0), from + Records.MAX_WORDS_BYTES);
    return Arrays.copyOfRange(record, from, Terms.fieldEnd(record, from, to));
  }

  @Override
  public void onTrimmed(long oldestPosition) {
    earlierAfter = Math.max(earlierAfter, oldestPosition);
    long first = unchecked.firstKey();
    boolean wasRefused = reader == null || reader.position() == first - 1;
    readAfter(Math.max(wasRefused ? first : 0, oldestPosition));
  }

  @Override
  public void onHole() {
    onTrimmed(0);
  }
}
