package org.nearwatch.engine;

import java.util.Arrays;

/**
 * {@link Blocks} of ints in one array, where an address is an index.
 *
 * <p>That spares each access the dozen instructions of finding and checking a page. The price is a
 * copy to grow, which suits the index: it is a sixth of an engine, and takes most of the accesses.
 */
final class Slab extends Blocks {
  /** Readable ints past the end of any block, for whole-vector loads and cache warming. */
  static final int OVERRUN = 64;

  /** The most bytes that can be warmed. */
  static final int WARM_BYTES = 193;

  /** The ints in a cache line. */
  private static final int LINE = 16;

  private static final int[] EMPTY = {};

  /** Valid until the next {@link #allocate}. */
  int[] ints = EMPTY;

  private int next = NONE + 1;

  /** Starts with room for so many units. */
  Slab(int expected) {
    if (expected > 0) {
      ints = new int[next + expected + OVERRUN];
    }
  }

  @Override
  int get(int address) {
    return ints[address];
  }

  @Override
  void set(int address, int value) {
    ints[address] = value;
  }

  long getLong(int address) {
    return (long) ints[address + 1] << 32 | Integer.toUnsignedLong(ints[address]);
  }

  void setLong(int address, long value) {
    ints[address] = (int) value;
    ints[address + 1] = (int) (value >>> 32);
  }

  /** Always takes at least 129 bytes, so that the loop has no branch. */
  @Override
  void warm(int[] blocks, int count, int bytes) {
    int[] memory = ints;
    int last = (bytes - 1) / 4;
    float sum = 1;
    for (int i = 0; i < count; i++) {
      int at = blocks[i];
      sum += Float.intBitsToFloat(memory[at]);
      sum += Float.intBitsToFloat(memory[at + 2 * LINE]);
      sum += Float.intBitsToFloat(memory[at + LINE]);
      sum += Float.intBitsToFloat(memory[at + last]);
    }
    warmed = sum;
  }

  /** Does for all the ints between two addresses what {@link #warm} does for blocks. */
  void warmStretch(int from, int to) {
    float sum = 1;
    for (int at = from; at < to + LINE; at += LINE) {
      sum += Float.intBitsToFloat(ints[at]);
    }
    warmed = sum;
  }

  @Override
  int fresh(int units) {
    int block = next;
    next = Math.addExact(next, units);
    if (next > ints.length - OVERRUN) {
      ints = Arrays.copyOf(ints, Math.addExact(next, next / 4 + OVERRUN));
    }
    return block;
  }

  @Override
  boolean release(int block, int units) {
    return false;
  }

  @Override
  long roomBytes() {
    return 4L * ints.length;
  }
}
