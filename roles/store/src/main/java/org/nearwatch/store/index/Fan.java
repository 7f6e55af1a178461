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

  /** A little less than the rank of one of the {@link Spots}' units, to allow for rounding. */
  private static final float UNIT_RANK = (float) (0.99999 / Spots.UNITS / Spots.UNITS);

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
    int start = postings.read(level, first, from.scratch);
    if (level == 0) {
      rankPostings(from, start, box, at, leastAge);
    } else {
      rankBoxes(from, start);
    }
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
      float sum =
          squaredGap((float) (from.spot[0] - all[at + 1] - 0.5))
              + squaredGap((float) (from.spot[1] - all[at + 2] - 0.5))
              + squaredGap((float) (from.spot[2] - all[at + 3] - 0.5));
      items[i] = all[at];
      keys[i] = all[at] >>> TermTree.DOC_BITS < leastAge ? TAKEN : key(sum * UNIT_RANK, i);
    }
    findLeast();
  }

  private void rankBoxes(Viewpoint from, int start) {
    int x = (int) from.spot[0];
    int y = (int) from.spot[1];
    int z = (int) from.spot[2];
    int found = TAKEN;
    for (int i = 0, at = 0; i < keys.length; i++, at += Spots.EDGES) {
      long sum =
          readAxis(from.scratch, start, at, x)
              + readAxis(from.scratch, start, at + 2, y)
              + readAxis(from.scratch, start, at + 4, z);
      keys[i] = from.meets(items, at) ? key((float) sum * UNIT_RANK, i) : TAKEN;
      found = Math.min(found, keys[i]);
    }
    least = found;
  }

  /** Keeps two edges of a box, and gives their squared gap from a spot. Both sides are rounded. */
  private long readAxis(byte[] stored, int start, int edge, int spot) {
    long both = Bytes.getLong(stored, start + Integer.BYTES * edge);
    int low = (int) both;
    int high = (int) (both >> Integer.SIZE);
    items[edge] = low;
    items[edge + 1] = high;
    long gap = Math.max(0, Math.max(low - spot, spot - high) - 2);
    return gap * gap;
  }

  private void rankPostings(Viewpoint from, int start, int[] box, int at, int leastAge) {
    double width = 1 << TermTree.cellShift(box, at);
    float x = (float) ((from.spot[0] - box[at]) / width - 0.5);
    float y = (float) ((from.spot[1] - box[at + 2]) / width - 0.5);
    float z = (float) ((from.spot[2] - box[at + 4]) / width - 0.5);
    float cellRank = (float) (width * width) * UNIT_RANK;
    int found = TAKEN;
    for (int i = 0; i < keys.length; i++) {
      long posting = Bytes.getLong(from.scratch, start + TermTree.POSTING_BYTES * i);
      int head = (int) posting;
      int cell = (int) (posting >> Integer.SIZE);
      float sum =
          squaredGap(x - (float) (cell >> (2 * TermTree.CELL_BITS)))
              + squaredGap(y - (float) ((cell >> TermTree.CELL_BITS) & CELL_MASK))
              + squaredGap(z - (float) (cell & CELL_MASK));
      int key = cell == TermTree.VAGUE ? i : key(sum * cellRank, i);
      items[i] = head;
      keys[i] = head >>> TermTree.DOC_BITS < leastAge ? TAKEN : key;
      found = Math.min(found, keys[i]);
    }
    least = found;
  }

  /** From a point to a stretch of width 1, given its middle. It allows for rounding. */
  private static float squaredGap(float offset) {
    float gap = Math.abs(offset) - 0.51f;
    float outside = (gap + Math.abs(gap)) / 2;
    return outside * outside;
  }

  private static int key(float rank, int item) {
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

  /** Whether the nearest that is left is a box round the pin itself. */
  boolean surroundsPin() {
    return level > 0 && least <= ITEM_MASK;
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
