package org.nearwatch.store;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.nearwatch.core.record.BlindExpiry;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.storage.Stored;

/** Removes and unsubscribes of one shard that go to the log together. */
final class Sweep {
  /** The longest post after so much still fits into an edit. */
  private static final int ENOUGH_BYTES = Write.MAX_EDIT_BYTES / 2;

  /** A {@link BlindExpiry} counts as this, since the log repeats it for every group. */
  private static final int BLIND_BYTES = ENOUGH_BYTES / 8;

  /** What the log made of it. */
  enum Result {
    /** It was the first to end most of them. */
    USEFUL,
    /** Another had been quicker, or no answer came. */
    VAIN,
    /** The log no longer remembers what has left since the copy was read. */
    STALE
  }

  private final int most;
  private final LongSet positions = new LongOpenHashSet();

  /** By the position of what they end, until they are sent. */
  private Long2ObjectMap<byte[]> records = new Long2ObjectOpenHashMap<>();

  private int bytes;
  private long end = Long.MAX_VALUE;

  Sweep(int most) {
    this.most = most;
  }

  void add(Stored due, Removal.Reason reason) {
    if (positions.add(due.position())) {
      byte[] record = endOf(due, reason);
      records.put(due.position(), record);
      bytes += BlindExpiry.is(record, 0, record.length) ? BLIND_BYTES : record.length;
    }
  }

  private static byte[] endOf(Stored due, Removal.Reason reason) {
    RecordKind kind = RecordKind.of(due.record(), 0);
    return switch (kind) {
      case SUBSCRIBE, REVISE -> Records.expiry(Records.key(due.record(), 0, due.position()));
      case UNSUBSCRIBE -> due.record();
      case POST -> Removal.of(due.position(), due.record(), reason);
      case REMOVE, RESPELL, WIDEN, FILL, SLEEP, KEEP, NOTE, PLAN, EDIT, CLAIM, REPOST ->
          throw kind.outOfPlace();
    };
  }

  boolean has(long position) {
    return positions.contains(position);
  }

  boolean isEmpty() {
    return positions.isEmpty();
  }

  boolean isFull() {
    return positions.size() >= most || bytes >= ENOUGH_BYTES;
  }

  boolean isAnswered() {
    return end != Long.MAX_VALUE;
  }

  /** Until then, a copy would find the same posts again. */
  boolean isOverAt(long position) {
    return end <= position;
  }

  /** Says whether the writer took it. */
  boolean send(FeedWriter writer, long readAt, Consumer<Result> done) {
    long[] inOrder = positions.toLongArray();
    Arrays.sort(inOrder);
    List<Write> writes = new ArrayList<>();
    List<byte[]> removes = new ArrayList<>();
    for (long position : inOrder) {
      byte[] record = records.get(position);
      if (RecordKind.REMOVE.isAt(record, 0)) {
        removes.add(record);
      } else {
        // It must not end a search whose expiry has been put off since.
        writes.add(new Write(Edit.ofSearch(readAt, /* leads= */ false, record).toRecord(), null));
      }
    }
    records = new Long2ObjectOpenHashMap<>(0);
    // The positions between these two tell how many of the removes the log has stored.
    writes.add(ofNothing(readAt));
    writes.add(new Write(Edit.sweep(readAt, removes).toRecord(), null));
    return writer.append(
        writes,
        outcomes -> {
          end = outcomes.getLast().isInFeed() ? outcomes.getLast().position() : 0;
          done.accept(resultOf(outcomes));
        });
  }

  static Write ofNothing(long readAt) {
    return new Write(Edit.sweep(readAt, List.of()).toRecord(), null);
  }

  private Result resultOf(List<Outcome> outcomes) {
    int searches = outcomes.size() - 2;
    Outcome before = outcomes.get(searches);
    Outcome after = outcomes.getLast();
    if (!before.isInFeed() || !after.isInFeed()) {
      return after.status() == Outcome.Status.STALE ? Result.STALE : Result.VAIN;
    }
    long ended =
        outcomes.stream().limit(searches).filter(Outcome::isInFeed).count()
            + (after.position() - before.position() - 1);
    return 2 * ended > positions.size() ? Result.USEFUL : Result.VAIN;
  }
}
