package org.nearwatch.engine;

import it.unimi.dsi.fastutil.ints.IntIterator;
import org.nearwatch.core.geo.Box;

/**
 * Finds the box of one list after another, and tightens the balls whose records it reads.
 *
 * <p>It starts from the widest circle, and passes over each leaf or entry whose ball lies inside
 * the box so far. In space that needs no trigonometry: a box is the part of the sphere between two
 * heights and between two planes through the axis.
 */
final class Cover {
  /** Leaves are taken this prime far apart, so that the box reaches its size after a few. */
  private static final long LEAF_STEP = 1_000_003;

  /** A shorter run is not worth the sines. */
  private static final int FEW = 3;

  private final TermIndex index;
  private final Arena arena;
  private final Leaves leaves;
  private final Directories directories;
  private final int[] indexes = new int[TermIndex.LEAF];
  private final int[] records = new int[TermIndex.LEAF];

  private long box;
  private int widest;

  // A box that the present one holds: its least and greatest z, and its planes' inward normals.
  private long inner;
  private double bottom;
  private double top;
  private double westX;
  private double westY;
  private double eastX;
  private double eastY;

  Cover(TermIndex index, Arena arena) {
    this.index = index;
    this.arena = arena;
    this.leaves = index.leaves;
    this.directories = index.directories;
  }

  /** Warms the way to the widest circles of the next few terms, and returns how many it took. */
  int warm(IntIterator terms) {
    int count = 0;
    while (count < indexes.length && terms.hasNext()) {
      indexes[count++] = terms.nextInt();
    }
    int found = index.lists.getAll(indexes, count, records);
    index.slab.warm(records, found, Slab.WARM_BYTES);
    for (int i = 0; i < found; i++) {
      records[i] = widestLeaf(records[i]);
    }
    index.slab.warm(records, found, Slab.WARM_BYTES);
    for (int i = 0; i < found; i++) {
      records[i] = leaves.record(records[i], leaves.widest(records[i]));
    }
    arena.warm(records, found, Subscriptions.HEAD_BYTES);
    return count;
  }

  private int widestLeaf(int list) {
    int root = index.labels.root(list);
    return index.labels.hasDirectory(list)
        ? directories.leaf(root, directories.widest(root))
        : root;
  }

  /** The code of about the widest ball of a list, found without reading a record. */
  int widestCode(int list) {
    int leaf = widestLeaf(list);
    return Balls.code(index.slab.ints[Leaves.cell(leaf, leaves.widest(leaf))]);
  }

  /**
   * The box of a term, which may have no list. One that is everywhere pays for the next at once.
   */
  long ofTerm(int term) {
    int list = index.lists.get(term);
    long found = list == Blocks.NONE ? Box.EMPTY : of(list);
    if (found == Box.EVERYWHERE) {
      index.labels.addProbes(list, SummarySink.HIGHEST_PRICE);
    }
    return found;
  }

  private long of(int list) {
    box = Box.EMPTY;
    inner = Box.EMPTY;
    widest = 0;
    boolean deep = index.labels.hasDirectory(list);
    int root = index.labels.root(list);
    int leaf = widestLeaf(list);
    int first = leaves.widest(leaf);
    tighten(leaf, first);
    add(leaves.record(leaf, first));
    addOutliers(leaf, first);
    int count = deep ? directories.count(root) : 0;
    for (int i = 0; i < count && box != Box.EVERYWHERE; i++) {
      int place = (int) (i * LEAF_STEP % count);
      followBox();
      if (!isInside(directories.ball(root, place))) {
        addOutliers(directories.leaf(root, place), -1);
        directories.refit(root, directories.link(root, place));
      }
    }
    index.labels.setWidest(list, widest);
    return box;
  }

  private void addOutliers(int leaf, int done) {
    if (box == Box.EVERYWHERE) {
      return;
    }
    if (leaves.count(leaf) > FEW) {
      followBox();
    }
    int count = 0;
    for (int i = leaves.count(leaf) - 1; i >= 0; i--) {
      if (i != done && !isInside(leaves.ball(leaf, i))) {
        indexes[count] = i;
        records[count++] = leaves.record(leaf, i);
      }
    }
    arena.warm(records, count, Subscriptions.HEAD_BYTES);
    for (int i = 0; i < count; i++) {
      // Most are outliers only because their balls are stale, and need no box of their own.
      tighten(leaf, indexes[i]);
      if (!isInside(leaves.ball(leaf, indexes[i]))) {
        add(records[i]);
      }
    }
  }

  private void tighten(int leaf, int i) {
    int record = leaves.record(leaf, i);
    int code = Subscriptions.code(arena.page(record), Arena.at(record));
    leaves.swapCode(Leaves.cell(leaf, i), code);
    widest = Math.max(widest, code);
  }

  private void add(int record) {
    box = Box.union(box, Subscriptions.box(arena.page(record), Arena.at(record)));
  }

  /** A ball's own slack covers the rounding here. */
  private boolean isInside(Ball ball) {
    double x = ball.x();
    double y = ball.y();
    double radius = ball.radius();
    return inner != Box.EMPTY
        && ball.z() - radius >= bottom
        && ball.z() + radius <= top
        && (Box.goesRound(inner)
            || Math.min(x * westX + y * westY, x * eastX + y * eastY) >= radius);
  }

  private void followBox() {
    if (inner == box) {
      return;
    }
    inner = box;
    bottom = Balls.coordinate(Math.sin(Box.southRadians(box)));
    top = Balls.coordinate(Math.sin(Box.northRadians(box)));
    // Past half a turn the planes enclose less than the box does, which is safe.
    westX = -Math.sin(Box.westRadians(box));
    westY = Math.cos(Box.westRadians(box));
    eastX = Math.sin(Box.eastRadians(box));
    eastY = -Math.cos(Box.eastRadians(box));
  }
}
