package org.nearwatch.store.index;

import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.ReadAhead;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.store.index.TermPostings.Postings;

/**
 * What lies in one box of a {@link TermTree}, as a search sees it: boxes or postings, each with no
 * more than the rank of any post in it. They are taken nearest first. Most never are, so they are
 * not sorted.
 */
final class Fan {
  private static final int TAKEN = Integer.MAX_VALUE;
  private static final int CELL_MASK = (1 << TermTree.CELL_BITS) - 1;

  /** A key is the bits of a float, less these, which say whose it is. */
  private static final int ITEM_MASK = TermTree.LEAF - 1;

  /** Null for a ring of a {@link Neighbourhood}. */
  private final @Nullable Postings postings;

  private final int level;
  private final int first;

  /** Each box's edges, or each posting's age and doc. */
  private final int[] items;

  private final int[] keys;
  private int least = TAKEN;

  /** The top of a tree. */
  static Fan of(Postings postings, int[] bounds, Viewpoint from, int leastAge) throws IOException {
    return new Fan(postings, TermTree.top(postings.size()), 0, bounds, 0, from, leastAge);
  }

  private Fan(
      Postings postings, int level, int first, int[] box, int at, Viewpoint from, int leastAge)
      throws IOException {
    this.postings = postings;
    this.level = level;
    this.first = first;
    int size = postings.count(level, first);
    keys = new int[size];
    items = new int[level == 0 ? size : Spots.EDGES * size];
    byte[] stored = postings.read(level, first, from.scratch);
    if (level == 0) {
      rankPostings(stored, box, at, from.spot, leastAge);
    } else {
      rankBoxes(stored, from);
    }
    findLeast();
  }

  /** One of the rings. */
  Fan(Neighbourhood near, int ring, Viewpoint from, int leastAge) {
    postings = null;
    level = 0;
    first = ring * TermTree.LEAF;
    keys = new int[Math.min(TermTree.LEAF, near.size() - first)];
    items = new int[keys.length];
    int[] all = near.postings();
    for (int i = 0, at = Neighbourhood.STRIDE * first;
        i < keys.length;
        i++, at += Neighbourhood.STRIDE) {
      double sum =
          squaredGap(from.spot[0] - all[at + 1] - 0.5, 0.5)
              + squaredGap(from.spot[1] - all[at + 2] - 0.5, 0.5)
              + squaredGap(from.spot[2] - all[at + 3] - 0.5, 0.5);
      items[i] = all[at];
      keys[i] = all[at] >>> TermTree.DOC_BITS < leastAge ? TAKEN : key(sum, i);
    }
    findLeast();
  }

  private void rankBoxes(byte[] stored, Viewpoint from) {
    for (int i = 0; i < items.length; i++) {
      items[i] = Bytes.getInt(stored, Integer.BYTES * i);
    }
    for (int i = 0; i < keys.length; i++) {
      int at = Spots.EDGES * i;
      double sum = 0;
      for (int axis = 0; axis < 3; axis++) {
        double width = items[at + 2 * axis + 1] + 1.0 - items[at + 2 * axis];
        sum += squaredGap(from.spot[axis] - items[at + 2 * axis] - width / 2, width / 2);
      }
      keys[i] = from.meets(items, at) ? key(sum, i) : TAKEN;
    }
  }

  private void rankPostings(byte[] stored, int[] box, int at, double[] spot, int leastAge) {
    double width = 1 << TermTree.cellShift(box, at);
    double half = width / 2;
    double x = spot[0] - box[at] - half;
    double y = spot[1] - box[at + 2] - half;
    double z = spot[2] - box[at + 4] - half;
    for (int i = 0; i < keys.length; i++) {
      int head = Bytes.getInt(stored, TermTree.POSTING_BYTES * i);
      int cell = Bytes.getInt(stored, TermTree.POSTING_BYTES * i + Integer.BYTES);
      double sum =
          squaredGap(x - width * (cell >> (2 * TermTree.CELL_BITS)), half)
              + squaredGap(y - width * ((cell >> TermTree.CELL_BITS) & CELL_MASK), half)
              + squaredGap(z - width * (cell & CELL_MASK), half);
      items[i] = head;
      keys[i] =
          head >>> TermTree.DOC_BITS < leastAge ? TAKEN : cell == TermTree.VAGUE ? i : key(sum, i);
    }
  }

  /** From a point to a stretch, given its middle and half its width. It allows for rounding. */
  private static double squaredGap(double offset, double half) {
    double gap = Math.abs(offset) - (half + 0.01);
    double outside = (gap + Math.abs(gap)) / 2;
    return outside * outside;
  }

  private static int key(double squaredUnits, int item) {
    float rank = (float) (squaredUnits * (0.99999 / Spots.UNITS / Spots.UNITS));
    return (Float.floatToRawIntBits(rank) & ~ITEM_MASK) | item;
  }

  private void findLeast() {
    int found = TAKEN;
    for (int key : keys) {
      found = Math.min(found, key);
    }
    least = found;
  }

  /** That of the nearest that is left, and NaN if none is. */
  double leastRank() {
    return Float.intBitsToFloat(least & ~ITEM_MASK);
  }

  boolean isLeaf() {
    return level == 0;
  }

  /** Takes the nearest posting, and gives its age and doc. */
  int takePosting() {
    return items[take()];
  }

  /** Takes the nearest box, and gives what is in it. */
  Fan takeBox(Viewpoint from, int leastAge) throws IOException {
    int item = take();
    return new Fan(
        Objects.requireNonNull(postings),
        level - 1,
        firstIn(item),
        items,
        Spots.EDGES * item,
        from,
        leastAge);
  }

  /** Asks for what is in the nearest box. */
  void warmBox(ReadAhead ahead) {
    Objects.requireNonNull(postings).warm(level - 1, firstIn(least & ITEM_MASK), ahead);
  }

  /** The age and doc of the nearest posting. */
  int nearestPosting() {
    return items[least & ITEM_MASK];
  }

  private int firstIn(int box) {
    return (first + box) * (level == 1 ? TermTree.LEAF : TermTree.FAN);
  }

  private int take() {
    int item = least & ITEM_MASK;
    keys[item] = TAKEN;
    findLeast();
    return item;
  }

  /** Receives a posting's age and doc. */
  interface Taker {
    void take(double leastRank, int posting) throws IOException;
  }

  /** Gives all of a leaf's postings that are left, in the order of their docs. */
  void takeAll(Taker taker) throws IOException {
    for (int i = 0; i < keys.length; i++) {
      if (keys[i] != TAKEN) {
        taker.take(Float.intBitsToFloat(keys[i] & ~ITEM_MASK), items[i]);
      }
    }
  }
}
