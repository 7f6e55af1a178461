package org.nearwatch.engine;

import static org.nearwatch.engine.Runs.TARGET;
import static org.nearwatch.engine.Runs.X;
import static org.nearwatch.engine.Runs.Y;
import static org.nearwatch.engine.Runs.Z;

import java.util.Arrays;
import org.nearwatch.core.wire.Bytes;

/**
 * For each term, a list of balls round its subscriptions' circles.
 *
 * <p>A short list is one of the {@link Runs}. A long one is cut along the {@link Curve} into leaves
 * under a single directory, whose balls hold the leaves' balls. Two levels suffice: the directory
 * of even 30,000 entries is scanned in under a hundred vector steps.
 *
 * <p>A ball may be wider than its circle has since become; {@link Push} tightens the ones that it
 * meets. Nothing points back from a subscription to its entries, so entries move freely.
 *
 * <p>A list also keeps one word with that term, the first that it was given, and goes when its last
 * entry does. That is the whole dictionary.
 */
final class TermIndex {
  /** The most entries in a list without a directory, and in a leaf. */
  static final int LEAF = Integer.getInteger("leaf", 32);

  final Runs runs = new Runs();
  final AddressTable lists = new AddressTable(0);
  final Scan scan;

  TermIndex(Scan scan) {
    this.scan = scan;
  }

  /** Whether the list keeps exactly this word. */
  boolean keeps(int list, byte[] word, int from, int length) {
    byte[] page = runs.arena.page(list);
    int at = Arena.at(list);
    int kept = at + Runs.WORD;
    return Arrays.equals(page, kept, kept + Runs.wordLength(page, at), word, from, from + length);
  }

  /** The term's list. A new one keeps the given word, and must be given an entry next. */
  int open(int term, byte[] word, int from, int length) {
    int list = lists.get(term);
    if (list == Arena.NONE) {
      list = runs.create(1, false, word, from, length);
      lists.add(term, list);
    }
    return list;
  }

  /** Adds a subscription's ball to a list that is open. */
  void add(int term, int x, int y, int z, int record) {
    int slot = lists.find(term);
    int list = lists.address(slot);
    if (!runs.isDirectory(list)) {
      list = runs.append(list, x, y, z, record);
      lists.setAddress(slot, runs.count(list) > LEAF ? split(deepen(list), 0) : list);
      return;
    }
    int index = runs.search(list, Curve.key(x, y, z, record));
    int leaf = runs.append(runs.get(list, TARGET, index), x, y, z, record);
    runs.set(list, TARGET, index, leaf);
    if (runs.count(leaf) > LEAF) {
      lists.setAddress(slot, split(list, index));
      return;
    }
    int leafZ = runs.get(list, Z, index);
    float distance =
        Balls.distance(x - runs.get(list, X, index), y - runs.get(list, Y, index), z - leafZ);
    int code = Balls.codeOfRadius(distance + Balls.radius(z));
    runs.set(list, Z, index, Balls.withCode(leafZ, Math.max(code, leafZ & Balls.CODE_MASK)));
  }

  /** Takes out a subscription's ball, and the list if that was its last. */
  void remove(int term, int x, int y, int z, int record) {
    int slot = lists.find(term);
    int list = lists.address(slot);
    if (runs.isDirectory(list)) {
      int index = runs.search(list, Curve.key(x, y, z, record));
      int leaf = runs.get(list, TARGET, index);
      runs.set(list, TARGET, index, runs.remove(leaf, indexOf(leaf, record)));
      lists.setAddress(slot, mend(list, index));
      return;
    }
    list = runs.remove(list, indexOf(list, record));
    if (runs.count(list) > 0) {
      lists.setAddress(slot, list);
    } else {
      runs.free(list);
      lists.remove(slot);
    }
  }

  /** Shrinks a leaf's ball, about the centre that it has, to its entries' balls. */
  void refit(int directory, int index) {
    byte[] page = runs.arena.page(directory);
    int cell = Runs.columns(page, Arena.at(directory)) + 4 * index;
    int stride = Runs.stride(page, Arena.at(directory));
    int z = Bytes.getInt(page, cell + Z * stride);
    int leaf = Bytes.getInt(page, cell + TARGET * stride);
    byte[] leafPage = runs.arena.page(leaf);
    int at = Arena.at(leaf);
    float farthest =
        scan.farthest(
            leafPage,
            Runs.columns(leafPage, at),
            Runs.stride(leafPage, at),
            Runs.count(leafPage, at),
            Bytes.getInt(page, cell),
            Bytes.getInt(page, cell + Y * stride),
            z);
    Bytes.setInt(page, cell + Z * stride, Balls.withCode(z, Balls.codeOfRadius(farthest)));
  }

  private int indexOf(int run, int record) {
    for (int i = runs.count(run) - 1; i >= 0; i--) {
      if (runs.get(run, TARGET, i) == record) {
        return i;
      }
    }
    throw new IllegalStateException("the index has lost the subscription at address " + record);
  }

  /** Puts a directory over a list that has none. The caller must place the leaf's ball. */
  private int deepen(int list) {
    int directory = runs.append(runs.createLike(list, 2, true), 0, 0, 0, list);
    runs.setFence(directory, 0, Long.MIN_VALUE);
    return directory;
  }

  private int split(int directory, int index) {
    int leaf = runs.get(directory, TARGET, index);
    int count = runs.count(leaf);
    long[] keys = new long[count];
    for (int i = 0; i < count; i++) {
      keys[i] =
          Curve.key(
              runs.get(leaf, X, i),
              runs.get(leaf, Y, i),
              runs.get(leaf, Z, i),
              runs.get(leaf, TARGET, i));
    }
    long[] sorted = keys.clone();
    Arrays.sort(sorted);
    // Cut at the border of the coarsest cell, so that a leaf seldom spans the gap between two
    // towns.
    int cut = count / 4;
    for (int i = cut + 1; i <= count - count / 4; i++) {
      if (Long.compareUnsigned(sorted[i] ^ sorted[i - 1], sorted[cut] ^ sorted[cut - 1]) > 0) {
        cut = i;
      }
    }
    long fence = sorted[cut] & -Long.highestOneBit(sorted[cut] ^ sorted[cut - 1]);
    fence = fence > sorted[cut - 1] ? fence : sorted[cut];

    int low = runs.createLeaf(cut);
    int high = runs.createLeaf(count - cut);
    for (int i = 0; i < count; i++) {
      runs.appendFrom(keys[i] < fence ? low : high, leaf, i);
    }
    runs.free(leaf);
    directory = runs.insert(directory, index + 1);
    runs.setFence(directory, index + 1, fence);
    place(directory, index, low);
    place(directory, index + 1, high);
    return directory;
  }

  /** After a removal: joins a thin leaf to a neighbour, and drops a directory with one leaf. */
  private int mend(int directory, int index) {
    int left = Math.max(0, index - 1);
    int low = runs.get(directory, TARGET, left);
    int high = runs.get(directory, TARGET, left + 1);
    int leaf = left == index ? low : high;
    if (runs.count(leaf) > 0
        && (runs.count(leaf) >= LEAF / 4 || runs.count(low) + runs.count(high) > LEAF * 3 / 4)) {
      refit(directory, index);
      return directory;
    }
    int count = runs.count(low) + runs.count(high);
    boolean last = runs.count(directory) == 2;
    int joined = last ? runs.createLike(directory, count, false) : runs.createLeaf(count);
    for (int part : new int[] {low, high}) {
      for (int i = 0; i < runs.count(part); i++) {
        runs.appendFrom(joined, part, i);
      }
      runs.free(part);
    }
    if (last) {
      runs.free(directory);
      return joined;
    }
    directory = runs.remove(directory, left + 1);
    place(directory, left, joined);
    return directory;
  }

  /** Enters a leaf in the directory, with a ball about the middle of its entries. */
  private void place(int directory, int index, int leaf) {
    runs.set(directory, TARGET, index, leaf);
    for (int column = X; column <= Z; column++) {
      int least = Integer.MAX_VALUE;
      int most = Integer.MIN_VALUE;
      for (int i = runs.count(leaf) - 1; i >= 0; i--) {
        int value = runs.get(leaf, column, i);
        least = Math.min(least, value);
        most = Math.max(most, value);
      }
      runs.set(directory, column, index, least + (most - least) / 2);
    }
    refit(directory, index);
  }
}
