package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * Where a new segment's posts are, for its {@link TermTree}s. A <em>spot</em> is a unit vector in
 * whole units of about a centimetre, rounded down. A box of spots is the least and the greatest of
 * x, then of y, then of z.
 */
final class Spots {
  static final double UNITS = 1 << 29;
  static final int EDGES = 6;

  /** Round them all. */
  final int[] bounds = emptyBox();

  private final int[] spots;

  /** The holes of which only a box is known. */
  private final Int2ObjectMap<int[]> vague = new Int2ObjectOpenHashMap<>();

  Spots(int docs) {
    spots = new int[3 * docs];
  }

  static int[] emptyBox() {
    int far = Integer.MAX_VALUE;
    return new int[] {far, -far, far, -far, far, -far};
  }

  static int of(double coordinate) {
    return (int) Math.floor(coordinate * UNITS);
  }

  void add(int doc, double[] vector) {
    for (int axis = 0; axis < 3; axis++) {
      spots[3 * doc + axis] = of(vector[axis]);
    }
    widen(bounds, doc);
  }

  void addVague(int doc, int[] box) {
    vague.put(doc, box);
    widen(bounds, doc);
  }

  boolean isVague(int doc) {
    return !vague.isEmpty() && vague.containsKey(doc);
  }

  int at(int doc, int axis) {
    return spots[3 * doc + axis];
  }

  /** Makes a box hold a doc. */
  void widen(int[] box, int doc) {
    if (isVague(doc)) {
      widen(box, vague.get(doc));
      return;
    }
    for (int axis = 0; axis < 3; axis++) {
      box[2 * axis] = Math.min(box[2 * axis], at(doc, axis));
      box[2 * axis + 1] = Math.max(box[2 * axis + 1], at(doc, axis));
    }
  }

  static void widen(int[] box, int[] other) {
    for (int edge = 0; edge < EDGES; edge += 2) {
      box[edge] = Math.min(box[edge], other[edge]);
      box[edge + 1] = Math.max(box[edge + 1], other[edge + 1]);
    }
  }
}
