package org.nearwatch.engine;

import java.util.Arrays;

/**
 * Memory in blocks of 4-byte units, each named by a positive address. A freed block waits for the
 * next request of its size; the engine rebuilds itself once too many wait.
 */
abstract sealed class Blocks permits Arena, Slab {
  /** No block. */
  static final int NONE = 0;

  /** For each size in units, the first free block. A free block starts with the next one. */
  private int[] freeBlocks = {};

  private long usedUnits;
  private long freeUnits;

  @SuppressWarnings("unused") // Written so that the compiler keeps the loads.
  float warmed;

  abstract int get(int address);

  abstract void set(int address, int value);

  /**
   * Pulls the first bytes of the blocks into the cache. Java has no prefetch, but no branch here
   * waits for a load, so many are under way at once: 10 ns a line instead of 200. The fewer
   * instructions lie between the loads, the more of them the processor sees.
   *
   * <p>The loads are added up as floats, although they are none. Each addition waits for its load
   * in a queue of the processor, and the queue for floats is the longer one and is otherwise idle.
   * That makes the whole engine 5 to 7% faster; see journal/matcher-cold-blocks.md. The sum starts
   * at 1 because some processors are slow to produce a subnormal number.
   */
  abstract void warm(int[] blocks, int count, int bytes);

  /** A block that has never been used. */
  abstract int fresh(int units);

  /** Gives a block's memory back to the heap, if it can. */
  abstract boolean release(int block, int units);

  /** Heap that is held for blocks. */
  abstract long roomBytes();

  /** Returns a block whose content is undefined. */
  final int allocate(int units) {
    usedUnits += units;
    if (units >= freeBlocks.length || freeBlocks[units] == NONE) {
      return fresh(units);
    }
    int block = freeBlocks[units];
    freeBlocks[units] = get(block);
    freeUnits -= units;
    return block;
  }

  final void free(int block, int units) {
    usedUnits -= units;
    if (release(block, units)) {
      return;
    }
    if (units >= freeBlocks.length) {
      freeBlocks = Arrays.copyOf(freeBlocks, units + 1);
    }
    set(block, freeBlocks[units]);
    freeBlocks[units] = block;
    freeUnits += units;
  }

  /** All the heap that this holds. */
  final long reservedBytes() {
    return roomBytes() + 4L * freeBlocks.length;
  }

  /** The part of it that lies in live blocks. */
  final long usedBytes() {
    return 4 * usedUnits;
  }

  /** The part that lies in freed blocks. */
  final long freedBytes() {
    return 4 * freeUnits;
  }

  static int units(int bytes) {
    return (bytes + 3) >> 2;
  }
}
