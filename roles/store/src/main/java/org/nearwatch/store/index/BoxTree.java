package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.HashCommon;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A binary tree of boxes round the unit vectors of a segment's docs. Node 1 is the root, the
 * children of n are 2n and 2n + 1, and each leaf has {@link #LEAF_DOCS} docs in a row.
 */
final class BoxTree {
  static final int LEAF_DOCS = 32;

  /** The least and the greatest of x, y and z, rounded outward. */
  private static final int EDGES = 6;

  private final int leaves;
  private final float[] edges;

  /** The position of each node's latest post, or 0 if it has none. */
  private final long[] latest;

  BoxTree(int docs) {
    leaves = HashCommon.nextPowerOfTwo(Math.ceilDiv(docs, LEAF_DOCS));
    edges = new float[2 * leaves * EDGES];
    latest = new long[2 * leaves];
    for (int at = 0; at < edges.length; at += 2) {
      edges[at] = Float.POSITIVE_INFINITY;
      edges[at + 1] = Float.NEGATIVE_INFINITY;
    }
  }

  /** The lowest node that has both docs. */
  int over(int first, int last) {
    int levels = Integer.SIZE - Integer.numberOfLeadingZeros(leafOf(first) ^ leafOf(last));
    return leafOf(first) >> levels;
  }

  /** The first doc of that node's second child, or 0 if it is a leaf. */
  static int border(int first, int last) {
    int half = Integer.highestOneBit(first ^ last);
    return half < LEAF_DOCS ? 0 : last & -half;
  }

  int leafOf(int doc) {
    return leaves + doc / LEAF_DOCS;
  }

  /** Widens a leaf. The nodes above it are worked out when it is read. */
  void add(int doc, double[] vector, long position) {
    for (int axis = 0; axis < 3; axis++) {
      float value = (float) vector[axis];
      widen(leafOf(doc), axis, Math.nextDown(value), Math.nextUp(value), position);
    }
  }

  private void widen(int node, int axis, float least, float greatest, long position) {
    int at = node * EDGES + 2 * axis;
    edges[at] = Math.min(edges[at], least);
    edges[at + 1] = Math.max(edges[at + 1], greatest);
    latest[node] = Math.max(latest[node], position);
  }

  /**
   * No more than the rank of any of the node's posts after a position, and NaN if it has none. Each
   * step of {@link Sphere#rank} rounds monotonically, so this needs no margin.
   */
  double leastRank(int node, double[] pin, long after) {
    return latest[node] <= after
        ? Double.NaN
        : Sphere.rank(gap(node, pin, 0), gap(node, pin, 1), gap(node, pin, 2));
  }

  private double gap(int node, double[] pin, int axis) {
    int at = node * EDGES + 2 * axis;
    return Math.max(0, Math.max(edges[at] - pin[axis], pin[axis] - edges[at + 1]));
  }

  void write(WireWriter out) {
    for (int leaf = leaves; leaf < 2 * leaves; leaf++) {
      out.varint(latest[leaf]);
      for (int edge = 0; edge < EDGES && latest[leaf] > 0; edge++) {
        out.f32(edges[leaf * EDGES + edge]);
      }
    }
  }

  static BoxTree read(int docs, WireReader in) {
    BoxTree tree = new BoxTree(docs);
    for (int leaf = tree.leaves; leaf < 2 * tree.leaves; leaf++) {
      long position = in.varlong();
      for (int axis = 0; axis < 3 && position > 0; axis++) {
        tree.widen(leaf, axis, in.f32(), in.f32(), position);
      }
    }
    for (int node = 2 * tree.leaves - 1; node > 1; node--) {
      for (int axis = 0, at = node * EDGES; axis < 3; axis++, at += 2) {
        tree.widen(node / 2, axis, tree.edges[at], tree.edges[at + 1], tree.latest[node]);
      }
    }
    return tree;
  }
}
