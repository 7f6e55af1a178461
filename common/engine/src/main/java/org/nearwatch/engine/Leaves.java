package org.nearwatch.engine;

import java.util.Arrays;

/**
 * Up to {@link #MOST} subscriptions' balls in four bytes each, so that a post is tested against all
 * of them in about three cache lines.
 *
 * <pre>
 *  0 origin x, y, z    3 | code of the step | capacity | count | gated |, a byte each
 *  4 cell[capacity]  record[capacity]  and if any entry has one of the {@link Gates}: gate[capacity]
 *
 * cell: | code of the radius | x | y | z |, a byte each
 * </pre>
 *
 * <p>A cell gives a centre in whole steps from the origin, and each ball counts as {@link #BLUR}
 * steps wider to make up for that. A leaf that changes its size or its frame is written anew from
 * the records, so roundings never add up.
 */
final class Leaves {

  /** Leaves of 16 and of 60 were both about 4% slower; see journal/engine-index.md. */
  static final int MOST = 32;

  /** A little over half the diagonal of a step. The excess covers the rounding of floats. */
  static final float BLUR = 0.87f;

  private static final int SHAPE = 3;
  private static final int CELLS = 4;
  private static final int ONE_ENTRY = 1 << 16;
  private static final int GATED = 1 << 24;

  /** What a scan may read. */
  static final int SCANNED_BYTES = 4 * (CELLS + MOST);

  private final Slab slab;
  private final Arena records;
  private final Scan scan;

  Leaves(Slab slab, Arena records, Scan scan) {
    this.slab = slab;
    this.records = records;
    this.scan = scan;
  }

  /** A cell's steps along an axis: 0 for x, 1 for y, 2 for z. */
  static int steps(int cell, int axis) {
    return (byte) (cell >> (Byte.SIZE * (axis + 1)));
  }

  /** The ints that a leaf takes. */
  static int units(int capacity, boolean gated) {
    return CELLS + (gated ? 4 : 2) * capacity;
  }

  int unitsOf(int leaf) {
    return units(capacity(leaf), isGated(leaf));
  }

  /** The address of an entry's cell. */
  static int cell(int leaf, int index) {
    return leaf + CELLS + index;
  }

  int count(int leaf) {
    return slab.ints[leaf + SHAPE] >> 16 & 0xff;
  }

  boolean isGated(int leaf) {
    return slab.ints[leaf + SHAPE] >= GATED;
  }

  /** The address of the first gate of a leaf that {@link #isGated}. */
  int gates(int leaf) {
    return leaf + CELLS + 2 * capacity(leaf);
  }

  long gate(int leaf, int index) {
    return isGated(leaf) ? slab.getLong(gates(leaf) + 2 * index) : Gates.NONE;
  }

  private void setGate(int leaf, int index, long gate) {
    if (isGated(leaf)) {
      slab.setLong(gates(leaf) + 2 * index, gate);
    }
  }

  /** Also how far the address of an entry's record lies past that of its cell. */
  int capacity(int leaf) {
    return slab.ints[leaf + SHAPE] >> 8 & 0xff;
  }

  int origin(int leaf, int axis) {
    return slab.ints[leaf + axis];
  }

  private float step(int leaf) {
    return Balls.radius(slab.ints[leaf + SHAPE]);
  }

  int record(int leaf, int index) {
    return slab.ints[cell(leaf, index) + capacity(leaf)];
  }

  /** Gives a cell another radius, and returns the code that it had. */
  int swapCode(int cell, int code) {
    int old = slab.ints[cell];
    slab.ints[cell] = Balls.withCode(old, code);
    return Balls.code(old);
  }

  /** A bit for each entry whose ball holds the point. */
  long holding(int leaf, int x, int y, int z) {
    return scan.holding(
        slab.ints,
        cell(leaf, 0),
        count(leaf),
        step(leaf),
        (float) (x - origin(leaf, 0)),
        (float) (y - origin(leaf, 1)),
        (float) (z - origin(leaf, 2)));
  }

  /** A ball round the circle of one entry. */
  Ball ball(int leaf, int index) {
    int cell = slab.ints[cell(leaf, index)];
    int step = (int) step(leaf);
    return new Ball(
        Balls.clamp(origin(leaf, 0) + steps(cell, 0) * step),
        Balls.clamp(origin(leaf, 1) + steps(cell, 1) * step),
        Balls.clamp(origin(leaf, 2) + steps(cell, 2) * step),
        Balls.radius(cell) + BLUR * step(leaf));
  }

  /** The code of a ball about the origin that holds the balls of all entries. */
  int reach(int leaf) {
    return Balls.codeOfRadius(scan.farthest(slab.ints, cell(leaf, 0), count(leaf), step(leaf)));
  }

  /** The index of the entry with the widest ball. */
  int widest(int leaf) {
    return Balls.widest(slab.ints, cell(leaf, 0), count(leaf));
  }

  /** Adds an entry, unless the leaf has no room or its frame does not reach that far. */
  boolean add(int leaf, int x, int y, int z, int record, long gate) {
    double perStep = 1.0 / step(leaf);
    int dx = (int) Math.rint((x - origin(leaf, 0)) * perStep);
    int dy = (int) Math.rint((y - origin(leaf, 1)) * perStep);
    int dz = (int) Math.rint((z - origin(leaf, 2)) * perStep);
    if (count(leaf) == capacity(leaf)
        || (gate != Gates.NONE && !isGated(leaf))
        || (Math.abs(dx) | Math.abs(dy) | Math.abs(dz)) > Byte.MAX_VALUE) {
      return false;
    }
    int cell = cell(leaf, count(leaf));
    slab.ints[cell] = Balls.code(z) | (dx & 0xff) << 8 | (dy & 0xff) << 16 | dz << 24;
    slab.ints[cell + capacity(leaf)] = record;
    setGate(leaf, count(leaf), gate);
    slab.ints[leaf + SHAPE] += ONE_ENTRY;
    return true;
  }

  /** The address of a subscription's cell. */
  int cellOf(int leaf, int record) {
    int capacity = capacity(leaf);
    for (int cell = cell(leaf, 0), end = cell + count(leaf); cell < end; cell++) {
      if (slab.ints[cell + capacity] == record) {
        return cell;
      }
    }
    throw new IllegalStateException("the index has lost the subscription at address " + record);
  }

  /** Takes a subscription's entry out. */
  void remove(int leaf, int record) {
    int[] ints = slab.ints;
    int capacity = capacity(leaf);
    int gap = cellOf(leaf, record);
    int last = cell(leaf, count(leaf) - 1);
    ints[gap] = ints[last];
    ints[gap + capacity] = ints[last + capacity];
    setGate(leaf, gap - cell(leaf, 0), gate(leaf, count(leaf) - 1));
    ints[leaf + SHAPE] -= ONE_ENTRY;
  }

  /** Adds the leaf's entries, with their exact centres, to others. */
  void read(int leaf, Entries into) {
    int first = cell(leaf, 0) + capacity(leaf);
    int[] own = Arrays.copyOfRange(slab.ints, first, first + count(leaf));
    records.warm(own, own.length, Subscriptions.VECTOR_BYTES);
    for (int i = 0; i < own.length; i++) {
      into.add(records.page(own[i]), own[i], Balls.code(slab.ints[cell(leaf, i)]), gate(leaf, i));
    }
  }

  /** Makes a leaf of a range of entries, in the finest frame that reaches them all. */
  void write(int leaf, int capacity, Entries entries, int from, int to) {
    int extent = 0;
    for (int axis = 0; axis < 3; axis++) {
      int least = from < to ? entries.coordinate(from, axis) : 0;
      int most = least;
      for (int i = from + 1; i < to; i++) {
        least = Math.min(least, entries.coordinate(i, axis));
        most = Math.max(most, entries.coordinate(i, axis));
      }
      slab.ints[leaf + axis] = least + (most - least) / 2;
      extent = Math.max(extent, most - least);
    }
    slab.ints[leaf + SHAPE] =
        Balls.codeOfRadius((float) extent / (2 * Byte.MAX_VALUE))
            | capacity << 8
            | (entries.hasGates(from, to) ? GATED : 0);
    for (int i = from; i < to; i++) {
      int x = entries.coordinate(i, 0);
      if (!add(
          leaf,
          x,
          entries.coordinate(i, 1),
          entries.coordinate(i, 2),
          entries.record(i),
          entries.gate(i))) {
        throw new IllegalStateException("a new leaf cannot take the record " + entries.record(i));
      }
    }
  }
}
