package org.nearwatch.matcher.refill;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.storage.Sharding;

/**
 * The posts that are too long for a matcher's disk, in a cluster whose store has them anyway. The
 * latest stay in a ring in memory, since watchers mostly ask for new ones, and the rest are
 * borrowed. Confined to the loop. See journal/bodies-in-the-store.md.
 */
public final class LongPosts {
  /** A title, an id and a few attributes. A list has about twenty posts. */
  private static final int MOST_KEPT_BYTES = 320;

  /** No post that is short has more once its unused words are gone. */
  static final int MOST_SHOWN_BYTES =
      Records.post(0, 0, new byte[0], new byte[MOST_KEPT_BYTES]).length;

  private final int ringBytes;

  /** Where each post's length stands, counted over all turns of the ring. Oldest first. */
  private final Long2LongLinkedOpenHashMap places = new Long2LongLinkedOpenHashMap();

  private byte[] ring = {};
  private long end;

  public LongPosts(int ringBytes) {
    this.ringBytes = ringBytes;
    places.defaultReturnValue(-1);
  }

  /** Words that the body does not use do not count, since routers leave most of them out. */
  static boolean isLong(byte[] data, int at, int length) {
    int unused = Records.bodyUsesWords(data, at, length) ? 0 : Records.wordsTo(data, at) - at;
    return length - unused > MOST_KEPT_BYTES;
  }

  /** Leaves a batch's long posts to a store of so many shards, if there are any. */
  public static void leaveToStore(RecordBatch batch, int shards) {
    for (int i = 0; shards > 0 && i < batch.size(); i++) {
      byte[] data = batch.array(i);
      if (batch.kind(i) == RecordKind.POST && isLong(data, batch.offset(i), batch.length(i))) {
        byte[] id = Records.id(data, batch.offset(i), batch.length(i));
        batch.leaveToStore(i, Sharding.ofPost(id, batch.position(i), shards));
      }
    }
  }

  /** Copies a record over the oldest. */
  public void put(long position, byte[] data, int from, int length) {
    int bytes = Integer.BYTES + length;
    if (bytes > ringBytes) {
      return;
    }
    long left = ringBytes - end % ringBytes;
    long place = bytes > left ? end + left : end;
    end = place + bytes;
    while (!places.isEmpty() && places.get(places.firstLongKey()) < end - ringBytes) {
      places.removeFirstLong();
    }
    int at = (int) (place % ringBytes);
    if (at + bytes > ring.length) {
      ring = Arrays.copyOf(ring, Math.min(ringBytes, 2 * (at + bytes)));
    }
    Bytes.setInt(ring, at, length);
    System.arraycopy(data, from, ring, at + Integer.BYTES, length);
    places.putAndMoveToLast(position, place);
  }

  byte @Nullable [] peek(long position) {
    long place = places.get(position);
    if (place < 0) {
      return null;
    }
    int from = (int) (place % ringBytes) + Integer.BYTES;
    return Arrays.copyOfRange(ring, from, from + Bytes.getInt(ring, from - Integer.BYTES));
  }
}
