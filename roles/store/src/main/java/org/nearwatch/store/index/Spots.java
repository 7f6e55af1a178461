package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * Where a new segment's posts are, for its {@link TermTree}s. A <em>spot</em> is a unit vector in
 * whole units of about a centimetre, rounded down. A box of spots is the least and the greatest of
 * x, then of y, then of z.
 */
final class Spots {
  static final double UNITS = 1 << 29;
  static final int EDGES = 6;
  static final int STRIDE = 4;

  /** The x of a doc that has only a box. */
  private static final int VAGUE = Integer.MIN_VALUE;

  /** Round them all. */
  final int[] bounds = emptyBox();

  /** For each doc, so that it takes one miss of the processor's cache: its age and doc, x, y, z. */
  private final int[] spots;

  private int[] gathered = {};

  /** The holes of which only a box is known. */
  private final Int2ObjectMap<int[]> vague = new Int2ObjectOpenHashMap<>();

  Spots(int docs) {
    spots = new int[STRIDE * docs];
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
      spots[STRIDE * doc + 1 + axis] = of(vector[axis]);
    }
    widen(bounds, spots, STRIDE * doc);
  }

  void addVague(int doc, int[] box) {
    vague.put(doc, box);
    spots[STRIDE * doc + 1] = VAGUE;
    widen(bounds, box);
  }

  void setAge(int doc, int age) {
    spots[STRIDE * doc] = age << TermTree.DOC_BITS | doc;
  }

  /** Copies the entries of some docs into a row, which holds until the next call. */
  int[] gather(IntArrayList docs) {
    int[] row = IntArrays.grow(gathered, STRIDE * docs.size(), 0);
    int[] some = docs.elements();
    for (int i = 0, to = 0; i < docs.size(); i++, to += STRIDE) {
      int from = STRIDE * some[i];
      row[to] = spots[from];
      row[to + 1] = spots[from + 1];
      row[to + 2] = spots[from + 2];
      row[to + 3] = spots[from + 3];
    }
    gathered = row;
    return gathered;
  }

  static boolean isVague(int[] entries, int at) {
    return entries[at + 1] == VAGUE;
  }

  /** Makes a box hold the doc of an entry. */
  void widen(int[] box, int[] entries, int at) {
    if (isVague(entries, at)) {
      widen(box, vague.get(entries[at] & TermTree.DOC_MASK));
      return;
    }
    for (int axis = 0; axis < 3; axis++) {
      box[2 * axis] = Math.min(box[2 * axis], entries[at + 1 + axis]);
      box[2 * axis + 1] = Math.max(box[2 * axis + 1], entries[at + 1 + axis]);
    }
  }

  static void widen(int[] box, int[] other) {
    for (int edge = 0; edge < EDGES; edge += 2) {
      box[edge] = Math.min(box[edge], other[edge]);
      box[edge + 1] = Math.max(box[edge + 1], other[edge + 1]);
    }
  }
}
