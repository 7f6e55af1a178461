package org.nearwatch.core.record;

import it.unimi.dsi.fastutil.HashCommon;

/** A Bloom filter of the runs of words that phrases begin with. It takes a run's 64-bit hash. */
final class RunFilter {
  /** A phrase may have more words after the run. */
  static final int GOES_ON = 1;

  /** The run may be a phrase. */
  static final int IS_WHOLE = 2;

  /** With three bits for a mark, fewer than one answer in a hundred is then a wrong yes. */
  private static final int MARKS_A_CELL = 3;

  /** It takes 2 KiB, and spares a filter of few phrases from being rebuilt as each one comes. */
  private static final int LEAST_CELLS = 256;

  private long[] cells = new long[LEAST_CELLS];

  int cells() {
    return cells.length;
  }

  boolean hasRoomFor(long marks) {
    return marks <= (long) MARKS_A_CELL * cells.length;
  }

  void clearFor(long marks) {
    cells = new long[Math.toIntExact(Math.max(LEAST_CELLS, HashCommon.nextPowerOfTwo(marks / 2)))];
  }

  /** The bits of a whole phrase lie 32 further round the cell. */
  void mark(long run, boolean isWhole) {
    cells[cell(run)] |= Long.rotateLeft(bits(run), isWhole ? 32 : 0);
  }

  /** What is known of a run: {@link #GOES_ON}, {@link #IS_WHOLE}, both or 0. It has no branch. */
  int look(long run) {
    long unset = ~cells[cell(run)];
    long bits = bits(run);
    int goesOn = (Long.bitCount(bits & unset) - 1) >>> 31;
    int isWhole = (Long.bitCount(Long.rotateLeft(bits, 32) & unset) - 1) >>> 31;
    return goesOn * GOES_ON + isWhole * IS_WHOLE;
  }

  private int cell(long run) {
    return (int) (run >>> Integer.SIZE) & (cells.length - 1);
  }

  private static long bits(long run) {
    return 1L << run | 1L << (run >>> 6) | 1L << (run >>> 12);
  }
}
