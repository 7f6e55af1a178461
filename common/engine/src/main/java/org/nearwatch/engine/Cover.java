package org.nearwatch.engine;

import it.unimi.dsi.fastutil.ints.IntIterator;
import java.util.Arrays;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.geo.Disc;
import org.nearwatch.core.geo.Sphere;

/**
 * Finds the box of one list after another, and tightens the balls whose records it reads.
 *
 * <p>It starts from the widest circle, and passes over each leaf or entry whose ball lies inside
 * the box so far. In space that needs no trigonometry: a box is the part of the sphere between two
 * heights and between two planes through the axis.
 *
 * <p>If the widest circle holds about all the others, a {@link Disc} round it takes the box's
 * place.
 */
final class Cover {
  /** Leaves are taken this prime far apart, so that the box reaches its size after a few. */
  private static final long LEAF_STEP = 1_000_003;

  /** A shorter run is not worth the sines. */
  private static final int FEW = 3;

  /** A disc that is so much wider than the widest circle is larger than the box. */
  private static final double MOST_GROWTH = 1.3;

  private final TermIndex index;
  private final Arena arena;
  private final Leaves leaves;
  private final Directories directories;
  private final int[] indexes = new int[TermIndex.LEAF];
  private final int[] records = new int[TermIndex.LEAF];

  private final double[] centre = new double[3];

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
    return Box.height(box) < Disc.LEAST_HEIGHT || Box.goesRound(box)
        ? box
        : discOrBox(list, leaf, first);
  }

  /** It reads no other record, so a stale ball only makes the disc lose. */
  private long discOrBox(int list, int widestLeaf, int widestPlace) {
    byte[] page = arena.page(leaves.record(widestLeaf, widestPlace));
    int at = Arena.at(leaves.record(widestLeaf, widestPlace));
    double own = Balls.radiusOfBound(Subscriptions.roughBound(page, at));
    Arrays.setAll(centre, axis -> Subscriptions.coordinate(page, at, axis));
    double radius = reachOver(widestLeaf, widestPlace, own);
    int root = index.labels.root(list);
    int count = index.labels.hasDirectory(list) ? directories.count(root) : 0;
    for (int i = 0; i < count && radius < MOST_GROWTH * own; i++) {
      if (directories.leaf(root, i) != widestLeaf
          && reachOver(directories.ball(root, i)) > radius) {
        radius = reachOver(directories.leaf(root, i), -1, radius);
      }
    }
    if (radius >= MOST_GROWTH * own) {
      return box;
    }
    long disc =
        Disc.ofCircle(
            Subscriptions.latE7(page, at), Subscriptions.lonE7(page, at), Balls.bound(radius));
    return Disc.cells(disc) < Disc.cells(box) ? disc : box;
  }

  private double reachOver(int leaf, int done, double least) {
    double radius = least;
    for (int i = leaves.count(leaf) - 1; i >= 0; i--) {
      radius = i == done ? radius : Math.max(radius, reachOver(leaves.ball(leaf, i)));
    }
    return radius;
  }

  /** The radius round the centre that holds a ball. */
  private double reachOver(Ball ball) {
    return Math.sqrt(Sphere.rank(ball.x() - centre[0], ball.y() - centre[1], ball.z() - centre[2]))
        + ball.radius();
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
