package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.function.LongConsumer;

/**
 * What may hold a match of a {@link Walk}, nearest first. Each lead is one number:
 *
 * <pre>
 *   no more than its rank:19  ground:15  kind:3  item:26
 * </pre>
 *
 * <p>Following one mostly begins with a miss of the processor's cache. So when the nearest is
 * <em>cold</em>, it is warmed together with those that are likely to come soon after it.
 */
final class Leads {
  static final int MOST_GROUNDS = 1 << 15;
  static final int MOST_ITEMS = 1 << 26;

  private static final int KIND_SHIFT = 26;
  private static final int GROUND_SHIFT = 29;
  private static final int RANK_SHIFT = 44;

  static final int WAVE = 64;

  /** A wave has leads of up to so many times its first one's rank, which is twice as far away. */
  private static final int WAVE_WIDTH = 4;

  private final LongHeapPriorityQueue cold = new LongHeapPriorityQueue(WAVE);
  private final LongHeapPriorityQueue warm = new LongHeapPriorityQueue(WAVE);

  void add(double rank, int ground, int kind, int item, boolean isWarm) {
    // The float before the nearest is no more than the rank, nor are its first bits.
    long bits = Math.max(0, Float.floatToRawIntBits((float) rank) - 1);
    long rest = (long) ground << GROUND_SHIFT | (long) kind << KIND_SHIFT | item;
    (isWarm ? warm : cold).enqueue(bits >>> (RANK_SHIFT - Integer.SIZE) << RANK_SHIFT | rest);
  }

  int size() {
    return cold.size() + warm.size();
  }

  /** That of the nearest, and NaN if there is none. */
  double leastRank() {
    return size() == 0 ? Double.NaN : rank((isNextCold() ? cold : warm).firstLong());
  }

  boolean isNextCold() {
    return !cold.isEmpty()
        && (warm.isEmpty() || cold.firstLong() >>> RANK_SHIFT < warm.firstLong() >>> RANK_SHIFT);
  }

  /** Gives the next wave, up to a rank that the nearest is within. They then count as warm. */
  void warm(double mostRank, LongConsumer wave) {
    double limit = Math.min(mostRank, WAVE_WIDTH * rank(cold.firstLong()));
    for (int i = 0; i < WAVE && !cold.isEmpty() && rank(cold.firstLong()) <= limit; i++) {
      wave.accept(cold.firstLong());
      warm.enqueue(cold.dequeueLong());
    }
  }

  /** Takes the nearest, which is warm. */
  long take() {
    return warm.dequeueLong();
  }

  static int ground(long lead) {
    return (int) (lead >>> GROUND_SHIFT) & (MOST_GROUNDS - 1);
  }

  static int kind(long lead) {
    return (int) (lead >>> KIND_SHIFT) & ((1 << (GROUND_SHIFT - KIND_SHIFT)) - 1);
  }

  static int item(long lead) {
    return (int) lead & (MOST_ITEMS - 1);
  }

  private static double rank(long lead) {
    return Float.intBitsToFloat((int) (lead >>> RANK_SHIFT << (RANK_SHIFT - Integer.SIZE)));
  }
}
