package org.nearwatch.engine;

/**
 * The {@link Leaves} of a long list, in {@link Curve} order. Each has one of the {@link Balls}
 * round all of its own, and a fence: the least key that belongs to it.
 *
 * <pre>
 *  0 count    1 capacity
 *  2 x[capacity]  y[capacity]  z[capacity]  leaf[capacity]  fence[capacity], of two ints each
 * </pre>
 */
final class Directories {
  private static final int COUNT = 0;
  private static final int CAPACITY = 1;
  private static final int COLUMNS = 2;

  private static final int X = 0;
  private static final int Y = 1;
  private static final int Z = 2;
  private static final int LEAF = 3;
  private static final int FENCE = 4;

  private final Slab slab;
  private final Leaves leaves;
  private final Scan scan;

  Directories(Slab slab, Leaves leaves, Scan scan) {
    this.slab = slab;
    this.leaves = leaves;
    this.scan = scan;
  }

  /** The ints that a directory takes. */
  static int units(int capacity) {
    return COLUMNS + (FENCE + 2) * capacity;
  }

  int count(int directory) {
    return slab.ints[directory + COUNT];
  }

  int capacity(int directory) {
    return slab.ints[directory + CAPACITY];
  }

  /** The address at which an entry names its leaf. Those of the next entries follow one by one. */
  int link(int directory, int index) {
    return column(directory, LEAF) + index;
  }

  int leaf(int directory, int index) {
    return slab.ints[link(directory, index)];
  }

  Ball ball(int directory, int index) {
    int z = slab.ints[column(directory, Z) + index];
    return new Ball(
        slab.ints[column(directory, X) + index],
        slab.ints[column(directory, Y) + index],
        z,
        Balls.radius(z));
  }

  /** A bit for each leaf, of up to {@link Scan#WIDTH} from {@code first}, that holds the point. */
  long holding(int directory, int first, int x, int y, int z) {
    int width = Math.min(Scan.WIDTH, count(directory) - first);
    int at = column(directory, X) + first;
    return scan.touching(slab.ints, at, capacity(directory), width, x, y, z, 0);
  }

  /** Warms all that a scan reads, and the links that it leads to. */
  void warm(int directory) {
    slab.warmStretch(column(directory, X), column(directory, FENCE));
  }

  /** The index of the leaf with the widest ball. */
  int widest(int directory) {
    return Balls.widest(slab.ints, column(directory, Z), count(directory));
  }

  /** The last entry whose fence is at most the key. The first entry's fence counts as the least. */
  int search(int directory, long key) {
    int fences = column(directory, FENCE);
    int found = 0;
    for (int left = count(directory); left > 1; left -= left / 2) {
      int probe = found + left / 2;
      found = slab.getLong(fences + 2 * probe) <= key ? probe : found;
    }
    return found;
  }

  /** Puts a leaf in an entry, with a ball that fits it. */
  void place(int directory, int index, int leaf) {
    slab.ints[column(directory, X) + index] = leaves.origin(leaf, 0);
    slab.ints[column(directory, Y) + index] = leaves.origin(leaf, 1);
    slab.ints[link(directory, index)] = leaf;
    refit(directory, link(directory, index));
  }

  /** Fits the ball to the leaf that a {@link #link} names. */
  void refit(int directory, int link) {
    int leaf = slab.ints[link];
    slab.ints[link - capacity(directory)] =
        Balls.withCode(leaves.origin(leaf, 2), leaves.reach(leaf));
  }

  /** Makes a directory with no entry. */
  void format(int directory, int capacity) {
    slab.ints[directory + COUNT] = 0;
    slab.ints[directory + CAPACITY] = capacity;
  }

  /** Gives an empty directory the entries of another. */
  void copy(int source, int target) {
    copy(source, 0, target, 0, count(source));
    slab.ints[target + COUNT] = count(source);
  }

  /** Adds a leaf at {@code index}, for which there is room. */
  void insert(int directory, int index, long fence, int leaf) {
    copy(directory, index, directory, index + 1, slab.ints[directory + COUNT]++ - index);
    slab.setLong(column(directory, FENCE) + 2 * index, fence);
    place(directory, index, leaf);
  }

  void remove(int directory, int index) {
    copy(directory, index + 1, directory, index, --slab.ints[directory + COUNT] - index);
  }

  private void copy(int source, int from, int target, int to, int count) {
    for (int column = X; column <= FENCE; column++) {
      int width = column == FENCE ? 2 : 1;
      System.arraycopy(
          slab.ints,
          column(source, column) + width * from,
          slab.ints,
          column(target, column) + width * to,
          width * count);
    }
  }

  private int column(int directory, int column) {
    return directory + COLUMNS + column * capacity(directory);
  }
}
