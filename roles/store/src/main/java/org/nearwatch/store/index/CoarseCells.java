package org.nearwatch.store.index;

/**
 * A post's place to within 25 km, in one int, which a few instructions can hold against a box. Each
 * of x, y and z has nine bits, under one that catches a borrow.
 */
final class CoarseCells {
  private static final int BITS = 10;
  private static final int LAST = (1 << (BITS - 1)) - 1;
  private static final int BORROWS = (LAST + 1) * (1 + (1 << BITS) + (1 << (2 * BITS)));

  /** Far more than a rank's root is rounded by. */
  private static final double MARGIN = 1e-9;

  /** The cells of a box, by its corners. */
  record Range(int least, int most) {
    boolean has(int cell) {
      return (((cell - least) | (most - cell)) & BORROWS) == 0;
    }
  }

  private CoarseCells() {}

  /** That of a unit vector. */
  static int of(double[] vectors, int at) {
    return of(vectors, at, 0);
  }

  /** A range with every place that has at most this rank from a unit vector. */
  static Range around(double[] pin, double rank) {
    double chord = Math.sqrt(Math.max(0, rank)) + MARGIN;
    return new Range(of(pin, 0, -chord), of(pin, 0, chord));
  }

  private static int of(double[] vectors, int at, double shift) {
    int cell = 0;
    for (int axis = 0; axis < 3; axis++) {
      long step = (long) ((vectors[at + axis] + shift + 1) * (LAST + 1) / 2);
      cell = cell << BITS | Math.clamp(step, 0, LAST);
    }
    return cell;
  }
}
