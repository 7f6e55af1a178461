package org.nearwatch.delivery;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * A map that can load several entries into the processor's cache at once. A lookup among a crowd
 * misses three times, one after the other. Loops that decide nothing let those misses overlap.
 */
@SuppressWarnings("serial") // It is never serialized.
public final class WarmedMap<V extends WarmedMap.Value> extends Long2ObjectOpenHashMap<V> {
  /** About as many misses as a processor keeps under way. */
  public static final int AT_A_TIME = 32;

  /** What the map holds. */
  public interface Value {
    /** Reads fields at both ends of the object. The result means nothing. */
    long touch();
  }

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from leaving out the loads.
  private long touched;

  /** Loads the slots of the first {@code count} keys, and then their values. */
  public void warm(long[] keys, int count) {
    Object[] values = value;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int slot = (int) HashCommon.mix(keys[i]) & mask;
      sum += key[slot] + (values[slot] == null ? 0 : 1);
    }
    for (int i = 0; i < count; i++) {
      V found = get(keys[i]);
      sum += found == null ? 0 : found.touch();
    }
    touched += sum;
  }
}
