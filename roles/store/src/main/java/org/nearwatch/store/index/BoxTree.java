package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A binary tree of boxes round the unit vectors of a segment's docs. Node 1 is the root, the
 * children of n are 2n and 2n + 1, and each leaf has {@link #LEAF_DOCS} docs in a row.
 */
final class BoxTree {
  static final int LEAF_DOCS = 32;

  /** The least and the greatest of x, y and z, as floats that are rounded outward. */
  private static final int EDGES = 6;

  /** After them, the position of the node's latest post, or 0 if it has none. */
  private static final int LATEST = EDGES * Float.BYTES;

  private static final int NODE_BYTES = LATEST + Long.BYTES;

  private final int leaves;

  /** In one array, so that a step down the tree misses the processor's cache once. */
  private final byte[] nodes;

  BoxTree(int docs) {
    leaves = HashCommon.nextPowerOfTwo(Math.ceilDiv(docs, LEAF_DOCS));
    nodes = new byte[2 * leaves * NODE_BYTES];
  }

  /** How many docs a node has room for. */
  int span(int node) {
    return LEAF_DOCS << height(node);
  }

  int firstDoc(int node) {
    return ((node << height(node)) - leaves) * LEAF_DOCS;
  }

  private int height(int node) {
    return Integer.numberOfLeadingZeros(node) - Integer.numberOfLeadingZeros(leaves);
  }

  int leafOf(int doc) {
    return leaves + doc / LEAF_DOCS;
  }

  /** Widens a leaf. The nodes above it are worked out when it is read. */
  void add(int doc, double[] vector, long position) {
    for (int axis = 0; axis < 3; axis++) {
      float value = (float) vector[axis];
      widen(leafOf(doc), axis, Math.nextDown(value), Math.nextUp(value));
    }
    noteLatest(leafOf(doc), position);
  }

  /** The same for a doc that is anywhere in a leaf of another tree. */
  void add(int doc, BoxTree other, int leaf, long position) {
    for (int axis = 0; axis < 3; axis++) {
      widen(leafOf(doc), axis, other.edge(leaf, 2 * axis), other.edge(leaf, 2 * axis + 1));
    }
    noteLatest(leafOf(doc), position);
  }

  /** A node's box, as one of {@link Spots}. */
  int[] spots(int node) {
    int[] box = new int[Spots.EDGES];
    Arrays.setAll(box, edge -> Spots.of(edge(node, edge)));
    return box;
  }

  private void widen(int node, int axis, float least, float greatest) {
    boolean isFirst = latest(node) == 0;
    setEdge(node, 2 * axis, isFirst ? least : Math.min(edge(node, 2 * axis), least));
    setEdge(node, 2 * axis + 1, isFirst ? greatest : Math.max(edge(node, 2 * axis + 1), greatest));
  }

  private float edge(int node, int edge) {
    return Float.intBitsToFloat(Bytes.getInt(nodes, node * NODE_BYTES + edge * Float.BYTES));
  }

  private void setEdge(int node, int edge, float value) {
    Bytes.setInt(nodes, node * NODE_BYTES + edge * Float.BYTES, Float.floatToRawIntBits(value));
  }

  private long latest(int node) {
    return Bytes.getLong(nodes, node * NODE_BYTES + LATEST);
  }

  private void noteLatest(int node, long position) {
    Bytes.setLong(nodes, node * NODE_BYTES + LATEST, Math.max(latest(node), position));
  }

  /**
   * No more than the rank of any of the node's posts after a position, and NaN if it has none. Each
   * step of {@link Sphere#rank} rounds monotonically, so this needs no margin.
   */
  double leastRank(int node, double[] pin, long after) {
    return latest(node) <= after
        ? Double.NaN
        : Sphere.rank(gap(node, pin, 0), gap(node, pin, 1), gap(node, pin, 2));
  }

  /** Whether a node overlaps a box that is given by its edges, in the same order. */
  boolean meets(int node, double[] edges) {
    for (int least = 0; least < EDGES; least += 2) {
      if (edge(node, least) > edges[least + 1] || edge(node, least + 1) < edges[least]) {
        return false;
      }
    }
    return true;
  }

  private double gap(int node, double[] pin, int axis) {
    double below = edge(node, 2 * axis) - pin[axis];
    double above = pin[axis] - edge(node, 2 * axis + 1);
    // At most one is positive. This is exact, and has no branch to mispredict.
    return ((below + Math.abs(below)) + (above + Math.abs(above))) / 2;
  }

  void write(WireWriter out) {
    for (int leaf = leaves; leaf < 2 * leaves; leaf++) {
      out.varint(latest(leaf)).raw(nodes, leaf * NODE_BYTES, latest(leaf) > 0 ? LATEST : 0);
    }
  }

  static BoxTree read(int docs, WireReader in) {
    BoxTree tree = new BoxTree(docs);
    for (int leaf = tree.leaves; leaf < 2 * tree.leaves; leaf++) {
      long position = in.varlong();
      for (int axis = 0; axis < 3 && position > 0; axis++) {
        tree.widen(leaf, axis, in.f32(), in.f32());
      }
      tree.noteLatest(leaf, position);
    }
    for (int node = 2 * tree.leaves - 1; node > 1; node--) {
      for (int axis = 0; axis < 3 && tree.latest(node) > 0; axis++) {
        tree.widen(node / 2, axis, tree.edge(node, 2 * axis), tree.edge(node, 2 * axis + 1));
      }
      tree.noteLatest(node / 2, tree.latest(node));
    }
    return tree;
  }
}
