package org.nearwatch.alerts.index;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Box;

/**
 * The searches of one term, by their boxes: a loose quadtree over the grid of {@link Box}. Most
 * terms have so few that it is one flat list.
 *
 * <p>A box goes down by its south-west corner for as long as it is smaller than the squares. So a
 * post looks into at most four squares of each size, and one wide search costs no more than itself.
 * Mostly it is one, since a node has a box round all that have gone down into each quarter.
 */
final class SearchTree {
  /** A node, the heads of its arrays, and a place in the map of terms. */
  static final int BYTES = 48 + 2 * 16 + 24;

  /** A box and a reference, with the arrays' slack. */
  static final int ENTRY_BYTES = 20;

  private static final int GRID_BITS = 16;
  private static final int GRID_MASK = (1 << GRID_BITS) - 1;

  /** So many boxes take about as long to scan as one more node takes to reach. */
  private static final int MOST_IN_LEAF = 96;

  private static final int BOXES_A_LINE = 8;
  private static final long[] NO_BOUNDS = {};

  // By the searches' serials. One that has left keeps its entry for a while, with an empty box.
  private long[] boxes = new long[1];
  private AlertSearch[] searches = new AlertSearch[1];
  private int size;
  private int gone;

  /** In a root: how many of all its searches are live. */
  int live;

  private @Nullable SearchTree @Nullable [] quarters;

  /** For each quarter. It does not shrink until that is empty. */
  private long[] bounds = NO_BOUNDS;

  boolean isEmpty() {
    return size == 0 && (quarters == null || Arrays.stream(quarters).allMatch(Objects::isNull));
  }

  void add(AlertSearch search) {
    add(search, GRID_BITS);
  }

  /** This node's square has a side of so many bits. */
  private void add(AlertSearch search, int bits) {
    int quarter = quarterOf(search.box, bits);
    if (quarters != null && quarter >= 0) {
      SearchTree child = Objects.requireNonNullElseGet(quarters[quarter], SearchTree::new);
      quarters[quarter] = child;
      bounds[quarter] = Box.union(bounds[quarter], search.box);
      child.add(search, bits - 1);
      return;
    }
    if (size == boxes.length) {
      resize(size + 1 + size / 2);
    }
    boxes[size] = search.box;
    searches[size++] = search;
    if (quarters == null && quarter >= 0 && size - gone > MOST_IN_LEAF) {
      compact();
      AlertSearch[] all = Arrays.copyOf(searches, size);
      size = 0;
      resize(0);
      quarters = new SearchTree[4];
      bounds = new long[] {Box.EMPTY, Box.EMPTY, Box.EMPTY, Box.EMPTY};
      Arrays.stream(all).forEach(each -> add(each, bits));
    }
  }

  /** Or -1 if the box is too large for a quarter. */
  private static int quarterOf(long box, int bits) {
    int half = bits - 1;
    return half < 0 || (Box.height(box) | Box.width(box)) >> half > 0
        ? -1
        : (Box.south(box) >> half & 1) << 1 | (Box.west(box) >> half & 1);
  }

  /** It must be here. */
  void remove(AlertSearch search) {
    remove(search, GRID_BITS);
  }

  private void remove(AlertSearch search, int bits) {
    int quarter = quarterOf(search.box, bits);
    if (quarters == null || quarter < 0) {
      boxes[Arrays.binarySearch(searches, 0, size, search, AlertSearch.BY_SERIAL)] = Box.EMPTY;
      if (2 * ++gone >= size) {
        compact();
      }
      return;
    }
    SearchTree child = Objects.requireNonNull(quarters[quarter]);
    child.remove(search, bits - 1);
    if (child.isEmpty()) {
      quarters[quarter] = null;
      bounds[quarter] = Box.EMPTY;
    }
  }

  private void compact() {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      boxes[kept] = boxes[i];
      searches[kept] = searches[i];
      kept += boxes[i] == Box.EMPTY ? 0 : 1;
    }
    size = kept;
    gone = 0;
    resize(kept);
  }

  private void resize(int capacity) {
    boxes = Arrays.copyOf(boxes, capacity);
    searches = Arrays.copyOf(searches, capacity);
  }

  /**
   * One post's way down some trees. The time goes into missing the processor's cache, so it takes
   * all of them a level at a time, and first touches each node of a level so that the misses
   * overlap.
   */
  static final class TreeWalk {
    private SearchTree[] nodes = new SearchTree[64];
    private int count;

    /** It keeps the compiler from leaving out the touches. */
    long touched;

    void push(SearchTree node) {
      if (count == nodes.length) {
        nodes = Arrays.copyOf(nodes, 2 * count);
      }
      nodes[count++] = node;
    }

    /**
     * Adds those in the trees that were pushed whose boxes have a cell, unless they are more than
     * so many, and says whether it did.
     *
     * @param filed how many searches there are. It never holds more than twice as many
     */
    boolean collect(int row, int column, int filed, int most, List<AlertSearch> into) {
      int limit = Math.min(most, 2 * filed);
      boolean fits = true;
      for (int from = 0, to = count; from < to && fits; from = to, to = count) {
        touch(from, to);
        for (int i = from; i < to && fits; i++) {
          fits = nodes[i].scan(row, column, limit, into);
          pushQuarters(nodes[i], row, column);
        }
      }
      Arrays.fill(nodes, 0, count, null);
      count = 0;
      return fits;
    }

    private void touch(int from, int to) {
      long sum = 0;
      for (int i = from; i < to; i++) {
        sum += nodes[i].size;
      }
      for (int i = from; i < to; i++) {
        SearchTree node = nodes[i];
        sum += node.quarters == null ? 0 : node.quarters.length + node.bounds[0];
        for (int box = 0; box < Math.min(node.size, MOST_IN_LEAF); box += BOXES_A_LINE) {
          sum += node.boxes[box];
        }
      }
      touched += sum;
    }

    private void pushQuarters(SearchTree node, int row, int column) {
      for (int quarter = 0; node.quarters != null && quarter < 4; quarter++) {
        if (has(node.bounds[quarter], row, column)) {
          push(Objects.requireNonNull(node.quarters[quarter]));
        }
      }
    }
  }

  /** At the limit it drops repeats, and gives up unless that makes room for as many again. */
  private boolean scan(int row, int column, int limit, List<AlertSearch> into) {
    for (int i = 0; i < size; i++) {
      if (has(boxes[i], row, column)) {
        if (into.size() >= limit) {
          AlertSearch.sortAndDropRepeats(into);
          if (2 * into.size() > limit) {
            return false;
          }
        }
        into.add(searches[i]);
      }
    }
    return true;
  }

  /** One test, which is nearly always false, so that the processor seldom guesses wrong. */
  private static boolean has(long box, int row, int column) {
    int above = Box.height(box) - ((row - Box.south(box)) & GRID_MASK);
    int beside = Box.width(box) - ((column - Box.west(box)) & GRID_MASK);
    return (above | beside) >= 0;
  }
}
