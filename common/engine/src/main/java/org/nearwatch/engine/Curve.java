package org.nearwatch.engine;

/**
 * Orders index entries so that neighbours in the order are neighbours on the globe.
 *
 * <pre>key: | face of a cube: 3 bits | Hilbert curve on the face: 34 | record: 27 |</pre>
 *
 * <p>A cell is about 100 m wide. The record's address makes keys distinct, so that one entry is
 * found by binary search even in a crowd on a single pin. {@link Picky} subscriptions have a curve
 * of their own, with cells twice as wide, in the place of a seventh and eighth face.
 */
final class Curve {

  /** Two bits each, and as many as fit in a key beside the face and the record. */
  private static final int LEVELS = 17;

  /** An address has 31 bits, of which a key leaves out the low four. */
  private static final int RECORD_BITS = 27;

  private static final long PICKY_CELLS = 6L << (2 * LEVELS);

  // The keys of the picky lie between these.
  static final long FIRST_PICKY = PICKY_CELLS << RECORD_BITS;
  static final long LAST_PICKY = -1;

  private Curve() {}

  /** Records are at least 64 bytes long, so the low four bits of an address tell none apart. */
  static long key(int x, int y, int zWithCode, int record, long gate) {
    int z = Balls.withCode(zWithCode, 0);
    long cell;
    if (Math.abs(x) >= Math.abs(y) && Math.abs(x) >= Math.abs(z)) {
      cell = cell(x >>> 31, y, z);
    } else if (Math.abs(y) >= Math.abs(z)) {
      cell = cell(2 + (y >>> 31), x, z);
    } else {
      cell = cell(4 + (z >>> 31), x, y);
    }
    return (gate == Gates.NONE ? cell : PICKY_CELLS + (cell >> 2)) << RECORD_BITS | record >>> 4;
  }

  private static long cell(int face, int first, int second) {
    int u = (first + (1 << 30)) >>> (31 - LEVELS);
    int v = (second + (1 << 30)) >>> (31 - LEVELS);
    long cell = face;
    for (int level = LEVELS - 1; level >= 0; level--) {
      int right = u >>> level & 1;
      int upper = v >>> level & 1;
      cell = cell << 2 | (3 * right ^ upper);
      // The curve enters a lower quadrant transposed, and the lower right one mirrored as well.
      int lower = upper - 1;
      int turn = ((u ^ v) & lower) ^ (-right & lower);
      u ^= turn;
      v ^= turn;
    }
    return cell;
  }
}
