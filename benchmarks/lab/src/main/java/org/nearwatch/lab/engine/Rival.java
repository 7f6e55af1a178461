package org.nearwatch.lab.engine;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.engine.Engine;

/**
 * What the rival indexes share: exact results in one array, and the steps of a batch. A subclass
 * finds candidates.
 *
 * <p>The rivals are spared all that the workload does not need: phrases, words of more than eight
 * bytes, summaries, watchers, and any thrift with memory.
 */
abstract class Rival {
  // A subscription's slot: x, y, z, position, k, filled, then rank and position for each match,
  // the worst first. A vacant match has an infinite rank.
  private static final int POSITION = 3;
  private static final int K = 4;
  private static final int FILLED = 5;
  private static final int MATCHES = 6;
  private static final int STRIDE = MATCHES + 2 * Records.MAX_K;

  /** Positions are below 2^53, so doubles hold them exactly. */
  private final double[] slots;

  private final Long2IntOpenHashMap slotByPosition = new Long2IntOpenHashMap();
  private final IntArrayList freeSlots = new IntArrayList();

  Rival(int capacity) {
    slots = new double[capacity * STRIDE];
    slotByPosition.defaultReturnValue(-1);
    for (int slot = capacity - 1; slot >= 0; slot--) {
      freeSlots.add(slot);
    }
  }

  /** Indexes the subscription that the batch has at {@code i}. */
  abstract void file(int slot, RecordBatch batch, int i);

  abstract void unfile(int slot);

  /** Offers the batch's posts to every subscription that they might change. */
  abstract void match(RecordBatch batch);

  /** Called once, when {@link #adopt} has filed everything. */
  void settle() {}

  /** Writes the unit vector of the post at a position. */
  interface Places {
    void locate(long post, double[] vector);
  }

  /** Starts from a warm engine's results, which gives the rival a fresh and tight index. */
  final void adopt(Consumer<ObjLongConsumer<byte[]>> subscribes, Places places, Engine engine) {
    RecordBatch batch = new RecordBatch();
    long[] result = new long[Records.MAX_K];
    double[] vector = new double[3];
    subscribes.accept(
        (record, position) -> {
          batch.clear();
          int slot = create(batch, batch.add(position, record));
          for (int i = engine.result(position, result) - 1; i >= 0; i--) {
            places.locate(result[i], vector);
            offer(slot, vector, 0, result[i]);
          }
          file(slot, batch, 0);
        });
    settle();
  }

  final void apply(RecordBatch batch) {
    for (int i = 0; i < batch.size(); i++) {
      if (batch.kind(i) == RecordKind.SUBSCRIBE) {
        file(create(batch, i), batch, i);
      } else if (batch.kind(i) == RecordKind.UNSUBSCRIBE) {
        int slot = slotByPosition.remove(Records.target(batch.array(i), batch.offset(i)));
        unfile(slot);
        freeSlots.push(slot);
      }
    }
    match(batch);
  }

  private int create(RecordBatch batch, int i) {
    int slot = freeSlots.popInt();
    int at = slot * STRIDE;
    System.arraycopy(batch.vectors(), 3 * i, slots, at, 3);
    slots[at + POSITION] = (double) batch.position(i);
    slots[at + K] = Records.k(batch.array(i), batch.offset(i));
    empty(slot);
    slotByPosition.put(batch.position(i), slot);
    return slot;
  }

  /**
   * Offers a post that has one of the subscription's words, in any order and any number of times.
   */
  final void offer(int slot, double[] vector, int vectorAt, long position) {
    int at = slot * STRIDE;
    double rank =
        Sphere.rank(
            slots[at] - vector[vectorAt],
            slots[at + 1] - vector[vectorAt + 1],
            slots[at + 2] - vector[vectorAt + 2]);
    double when = (double) position;
    if (!isWorse(at + MATCHES, rank, when) || when < slots[at + POSITION]) {
      return;
    }
    int k = (int) slots[at + K];
    int filled = Math.min(k, (int) slots[at + FILLED] + 1);
    int end = at + MATCHES + 2 * k;
    int first = end - 2 * filled;
    int next = first + 2;
    while (next < end && isWorse(next, rank, when)) {
      next += 2;
    }
    if (next == end || slots[next + 1] != when) {
      System.arraycopy(slots, first + 2, slots, first, next - first - 2);
      slots[next - 2] = rank;
      slots[next - 1] = when;
      slots[at + FILLED] = filled;
    }
  }

  private boolean isWorse(int match, double rank, double when) {
    return slots[match] > rank || (slots[match] == rank && slots[match + 1] > when);
  }

  final int k(int slot) {
    return (int) slots[slot * STRIDE + K];
  }

  final boolean holds(int slot, long post) {
    for (int i = 0; i < k(slot); i++) {
      if (slots[slot * STRIDE + MATCHES + 2 * i + 1] == (double) post) {
        return true;
      }
    }
    return false;
  }

  final void empty(int slot) {
    slots[slot * STRIDE + FILLED] = 0;
    Arrays.fill(slots, slot * STRIDE + MATCHES, (slot + 1) * STRIDE, Double.POSITIVE_INFINITY);
  }

  final double bound(int slot) {
    return slots[slot * STRIDE + MATCHES];
  }

  /** A squared distance in floats that no post inside the circle exceeds. */
  final float filterBound(int slot) {
    float chord = (float) Math.sqrt(bound(slot)) + 3e-7f;
    return chord * chord * 1.000002f;
  }

  final int result(long subscription, long[] out) {
    int slot = slotByPosition.get(subscription);
    if (slot < 0) {
      return Engine.UNKNOWN;
    }
    int at = slot * STRIDE;
    int filled = (int) slots[at + FILLED];
    for (int i = 0; i < filled; i++) {
      out[i] = (long) slots[at + MATCHES + 2 * ((int) slots[at + K] - i) - 1];
    }
    return filled;
  }

  /** The very bytes of a record's word, so that equal values are equal words. */
  static long word(RecordBatch batch, int i, int term) {
    byte[] data = batch.array(i);
    if (batch.termTo(term) - batch.termFrom(term) > Long.BYTES) {
      throw new IllegalArgumentException("the rivals take words of at most eight bytes");
    }
    long word = 0;
    for (int at = batch.termFrom(term); at < batch.termTo(term); at++) {
      word = word << 8 | (data[at] & 0xff);
    }
    return word;
  }
}
