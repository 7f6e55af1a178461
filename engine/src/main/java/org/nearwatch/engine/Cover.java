package org.nearwatch.engine;

import static org.nearwatch.engine.Runs.TARGET;
import static org.nearwatch.engine.Runs.X;
import static org.nearwatch.engine.Runs.Y;
import static org.nearwatch.engine.Runs.Z;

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

  private final Store store;
  private final Runs runs;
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

  Cover(Store store) {
    this.store = store;
    this.runs = store.index.runs;
  }

  long of(int list) {
    box = Box.EMPTY;
    inner = Box.EMPTY;
    widest = 0;
    boolean directory = runs.isDirectory(list);
    int run = directory ? runs.get(list, TARGET, runs.widestEntry(list)) : list;
    int first = runs.widestEntry(run);
    add(run, first);
    addOutliers(run, first);
    int leaves = directory ? runs.count(list) : 0;
    for (int i = 0; i < leaves && box != Box.EVERYWHERE; i++) {
      int leaf = (int) (i * LEAF_STEP % leaves);
      followBox();
      if (!isInside(list, leaf)) {
        addOutliers(runs.get(list, TARGET, leaf), -1);
        store.index.leafBalls.refit(list, leaf);
      }
    }
    runs.setWidest(list, widest);
    return box;
  }

  private void addOutliers(int run, int done) {
    if (box == Box.EVERYWHERE) {
      return;
    }
    if (runs.count(run) > FEW) {
      followBox();
    }
    int count = 0;
    for (int i = runs.count(run) - 1; i >= 0; i--) {
      if (i != done && !isInside(run, i)) {
        indexes[count] = i;
        records[count++] = runs.get(run, TARGET, i);
      }
    }
    store.subscriptions.arena.warm(records, count, 6);
    for (int i = 0; i < count; i++) {
      add(run, indexes[i]);
    }
  }

  private void add(int run, int i) {
    int record = runs.get(run, TARGET, i);
    byte[] page = store.subscriptions.arena.page(record);
    int at = Arena.at(record);
    int code = Balls.codeOfBound(Subscriptions.bound(page, at));
    runs.set(run, Z, i, Balls.withCode(runs.get(run, Z, i), code));
    widest = Math.max(widest, code);
    box = Box.union(box, Subscriptions.box(page, at));
  }

  /** A ball's own slack covers the rounding here. */
  private boolean isInside(int run, int i) {
    int x = runs.get(run, X, i);
    int y = runs.get(run, Y, i);
    int z = runs.get(run, Z, i);
    double radius = Balls.radius(z);
    return inner != Box.EMPTY
        && z - radius >= bottom
        && z + radius <= top
        && (Box.goesRound(inner)
            || Math.min(x * westX + y * westY, x * eastX + y * eastY) >= radius);
  }

  private void followBox() {
    if (inner == box) {
      return;
    }
    inner = box;
    bottom = Balls.coordinate(StrictMath.sin(Box.southRadians(box)));
    top = Balls.coordinate(StrictMath.sin(Box.northRadians(box)));
    // Past half a turn the planes enclose less than the box does, which is safe.
    westX = -StrictMath.sin(Box.westRadians(box));
    westY = StrictMath.cos(Box.westRadians(box));
    eastX = StrictMath.sin(Box.eastRadians(box));
    eastY = -StrictMath.cos(Box.eastRadians(box));
  }
}
