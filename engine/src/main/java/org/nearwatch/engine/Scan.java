package org.nearwatch.engine;

/**
 * The two loops over {@link Balls} that lie in columns: {@code count} x's from byte {@code at}, the
 * y's {@code stride} bytes further, and the z's as far again. Both may read up to 64 bytes past a
 * column. The two implementations give the same bits.
 */
sealed interface Scan permits ScalarScan, VectorScan {
  /** The most balls that one call takes. */
  int WIDTH = Long.SIZE;

  /** A bit for each ball that comes within {@code reach} of the point. */
  long touching(byte[] memory, int at, int stride, int count, int x, int y, int z, float reach);

  /** The distance from the point to the far side of the farthest ball. */
  float farthest(byte[] memory, int at, int stride, int count, int x, int y, int z);
}
