package org.nearwatch.bench.check;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.function.IntConsumer;

/**
 * Numbers keywords, and finds them in a post's words. It is a tree of word numbers, and a keyword's
 * number is the node at which its words end. Many threads may search once all are added.
 */
final class KeywordTree {
  private static final int ROOT = 0;

  /** A missing child reads as {@link #ROOT}. */
  private final Long2IntMap children = new Long2IntOpenHashMap(16, 0.5f);

  /** The nodes that have children, so that the rest cost no look-up. */
  private final BitSet parents = new BitSet();

  private final BitSet ends = new BitSet();

  /** Adds a keyword if it is new, and returns its number. */
  int add(int[] words) {
    int node = ROOT;
    for (int word : words) {
      parents.set(node);
      children.putIfAbsent(edge(node, word), bound());
      node = children.get(edge(node, word));
    }
    ends.set(node);
    return node;
  }

  /** Returns a number above that of every keyword. */
  int bound() {
    return children.size() + 1;
  }

  /** Reports a keyword's number each time that its words stand together, in order. */
  void find(int[] words, IntConsumer found) {
    for (int start = 0; start < words.length; start++) {
      int node = ROOT;
      for (int i = start; i < words.length && parents.get(node); i++) {
        node = children.get(edge(node, words[i]));
        if (node == ROOT) {
          break;
        }
        if (ends.get(node)) {
          found.accept(node);
        }
      }
    }
  }

  private static long edge(int node, int word) {
    return ((long) (node + 1) << 32) + word;
  }
}
