package org.nearwatch.routing;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.WholeTick;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.engine.Picks;

/**
 * One tick for the groups of one ask. Each record is in it once.
 *
 * <pre>
 *   ask's id  newestTick  tick  start  end  wallMillis  checksumBefore:4  checksumAfter:4  run:8
 *   steps:   those of a plan record that retire one of the groups, or set the format level
 *   items:   their count, then each record: position - previous position, bytes,
 *            and for a post or a remove the count of its items, then each: offset in the record, length;
 *            or for a loose term 0, and its bytes
 *   shares:  count, then each: how far exactAt is past the end, count, each item - previous item
 *   and in place of any items, if there would be too many: a {@link WholeTick}
 * </pre>
 */
public final class TickMessage {
  final long askId;
  final long newestTick;
  final long tick;
  final long start;
  final long end;
  final long wallMillis;
  final int checksumBefore;
  final int checksumAfter;
  final long run;
  final List<Step> steps;

  /** If it is here, every share is all its posts and the group's own changes. */
  public final @Nullable WholeTick whole;

  private final byte[] data;
  private final int bytes;

  /** For each record: its place in the tick from 1, its offset and its length. */
  private final int[] records;

  private int recordCount;

  /** For each item: its record, and where its term starts and ends; twice 0 if it is no post's. */
  private final int[] items;

  /** For each share, where it starts in the message. */
  private final int[] shares;

  private final long[] exactAt;
  private int pickCount;

  /** Reads what follows the kind of message. */
  public TickMessage(WireReader in) {
    data = in.array();
    bytes = in.remaining();
    askId = in.varlong();
    newestTick = in.varlong();
    tick = in.varlong();
    start = in.varlong();
    end = in.varlong();
    wallMillis = in.varlong();
    checksumBefore = in.i32();
    checksumAfter = in.i32();
    run = in.i64();
    require(start >= 0 && start < end, "does not move forward");
    steps = in.list(Step::read);
    items = new int[3 * in.count(2)];
    records = new int[items.length];
    readItems(in);
    shares = new int[in.count(2)];
    exactAt = new long[shares.length];
    checkShares(in);
    whole = in.hasMore() ? WholeTick.read(in) : null;
    require(
        whole == null
            || (items.length == 0
                && whole.tick().startPosition() == start
                && whole.tick().endPosition() == end),
        "holds another tick");
  }

  private void readItems(WireReader in) {
    long place = 0;
    for (int item = 0; item < items.length; recordCount++) {
      int gap = in.varint();
      place += gap;
      require(gap > 0 && place <= Math.min(end - start, Integer.MAX_VALUE), "leaves its tick");
      int length = in.varint();
      int at = in.skip(length);
      Records.check(data, at, length);
      records[3 * recordCount] = (int) place;
      records[3 * recordCount + 1] = at;
      records[3 * recordCount + 2] = length;
      boolean post = Records.isPostOrRemove(data, at);
      int count = post ? in.varint() : 1;
      require(count > 0 && count <= (items.length - item) / 3, "miscounts its items");
      for (int last = item + 3 * count; item < last; item += 3) {
        items[item] = recordCount;
        if (post) {
          readTerm(in, at, item);
        }
      }
    }
  }

  private void readTerm(WireReader in, int post, int item) {
    int offset = in.varint();
    int length = in.varint();
    long from = offset == 0 ? in.skip(length) : (long) post + offset;
    long to = from + length;
    boolean isInside = Records.wordsFrom(data, post) <= from && to <= Records.wordsTo(data, post);
    require(length > 0 && (offset == 0 || isInside), "has a term outside its post's words");
    items[item + 1] = (int) from;
    items[item + 2] = (int) to;
  }

  private void checkShares(WireReader in) {
    for (int share = 0; share < shares.length; share++) {
      long ahead = in.varlong();
      require(ahead >= 0 && end + ahead >= end, "is exact at no position");
      exactAt[share] = ahead == 0 ? 0 : end + ahead;
      shares[share] = in.offset();
      int count = in.count(1);
      pickCount += count;
      long item = -1;
      for (int i = 0; i < count; i++) {
        int gap = in.varint();
        require(gap > 0, "picks an item twice");
        item += gap;
      }
      require(3 * item < items.length, "picks an item that it lacks");
    }
  }

  private static void require(boolean sound, String fault) {
    if (!sound) {
      throw new MalformedException("a delivery " + fault);
    }
  }

  public int shareCount() {
    return shares.length;
  }

  /** A whole tick counts as more than any step may have, so that it makes one alone. */
  int pickCount() {
    return whole == null ? pickCount : Integer.MAX_VALUE;
  }

  /** About how much of the heap it holds. */
  int bytes() {
    return bytes + Integer.BYTES * (records.length + items.length);
  }

  /** The position before which a copy that takes this share is not exact; 0 if there is none. */
  public long exactAt(int share) {
    return exactAt[share];
  }

  /**
   * Appends the records to a batch.
   *
   * @return for {@link #addPicksTo}: each item's record in the batch, and its term there or -1
   */
  public int[] addRecordsTo(RecordBatch batch) {
    int[] placed = new int[items.length / 3 * 2];
    for (int record = 0, item = 0; record < recordCount; record++) {
      long position = start + records[3 * record];
      int at = records[3 * record + 1];
      int length = records[3 * record + 2];
      boolean post = Records.isPostOrRemove(data, at);
      int index =
          post ? batch.addBare(position, data, at, length) : batch.add(position, data, at, length);
      for (; 3 * item < items.length && items[3 * item] == record; item++) {
        placed[2 * item] = index;
        placed[2 * item + 1] = post ? batch.addTerm(items[3 * item + 1], items[3 * item + 2]) : -1;
      }
    }
    return placed;
  }

  /** Appends the picks of the group that had this place in the ask. */
  public void addPicksTo(Picks out, int share, int[] placed) {
    WireReader in = new WireReader(data, shares[share], data.length - shares[share]);
    for (int left = in.varint(), item = -1; left > 0; left--) {
      item += in.varint();
      if (placed[2 * item + 1] < 0) {
        out.add(placed[2 * item]);
      } else {
        out.addTerm(placed[2 * item], placed[2 * item + 1]);
      }
    }
  }
}
