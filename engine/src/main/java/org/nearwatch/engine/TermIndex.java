package org.nearwatch.engine;

import static org.nearwatch.engine.Runs.TARGET;
import static org.nearwatch.engine.Runs.X;
import static org.nearwatch.engine.Runs.Y;
import static org.nearwatch.engine.Runs.Z;

import java.util.Arrays;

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
  static final int LEAF = 32;

  final Runs runs = new Runs();
  final AddressTable lists;
  final Scan scan;
  final LeafBalls leafBalls;

  TermIndex(Scan scan, int expectedTerms) {
    this.lists = new AddressTable(expectedTerms);
    this.scan = scan;
    this.leafBalls = new LeafBalls(runs, scan);
  }

  /** Whether the list keeps exactly this word. */
  boolean keeps(int list, byte[] word, int from, int length) {
    byte[] page = runs.arena.page(list);
    int at = Arena.at(list);
    int kept = at + Runs.WORD;
    return Arrays.equals(page, kept, kept + Runs.wordLength(page, at), word, from, from + length);
  }

  /** Starts a list that keeps the given word. It must be given an entry next. */
  int open(int term, byte[] word, int from, int length) {
    int list = runs.create(1, false, word, from, length);
    lists.add(term, list);
    return list;
  }

  /** Makes a whole list from entries in curve order. */
  void build(int term, Entries entries, Dictionary dictionary) {
    int count = entries.size();
    lists.add(
        term,
        count <= LEAF
            ? entries.fill(runs, dictionary.createRun(runs, term, count, false), 0, count)
            : addLeaves(
                dictionary.createRun(runs, term, count / LEAF + 1, true), entries, 0, count));
  }

  private int addLeaves(int directory, Entries entries, int from, int to) {
    if (to - from > LEAF) {
      int cut = entries.cut(from, to);
      return addLeaves(addLeaves(directory, entries, from, cut), entries, cut, to);
    }
    int index = runs.count(directory);
    directory = runs.append(directory, 0, 0, 0, Arena.NONE);
    runs.setFence(directory, index, from == 0 ? Long.MIN_VALUE : entries.fence(from));
    place(directory, index, entries.fill(runs, runs.createLeaf(to - from), from, to));
    return directory;
  }

  /** Adds a subscription's ball, with its {@link Curve#key}, to a list that is open. */
  void add(int term, long key, int x, int y, int z, int record) {
    int slot = lists.find(term);
    int list = lists.address(slot);
    if (!runs.isDirectory(list)) {
      list = runs.append(list, x, y, z, record);
      lists.setAddress(slot, runs.count(list) > LEAF ? split(deepen(list), 0) : list);
      return;
    }
    int index = runs.search(list, key);
    int leaf = runs.append(runs.get(list, TARGET, index), x, y, z, record);
    runs.set(list, TARGET, index, leaf);
    if (runs.count(leaf) > LEAF) {
      lists.setAddress(slot, split(list, index));
    } else {
      leafBalls.extend(list, index, x, y, z);
    }
  }

  /** Takes out a subscription's ball, and the list if that was its last. */
  void remove(int term, long key, int record) {
    int slot = lists.find(term);
    int list = lists.address(slot);
    if (runs.isDirectory(list)) {
      int index = runs.search(list, key);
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
    Entries unsorted = new Entries(count);
    for (int i = 0; i < count; i++) {
      unsorted.add(
          runs.get(leaf, X, i),
          runs.get(leaf, Y, i),
          runs.get(leaf, Z, i),
          runs.get(leaf, TARGET, i));
    }
    runs.free(leaf);
    Entries entries = new Entries(count);
    for (int i : unsorted.order()) {
      entries.addFrom(unsorted, i);
    }
    int cut = entries.cut(0, count);
    directory = runs.insert(directory, index + 1);
    runs.setFence(directory, index + 1, entries.fence(cut));
    place(directory, index, entries.fill(runs, runs.createLeaf(cut), 0, cut));
    place(directory, index + 1, entries.fill(runs, runs.createLeaf(count - cut), cut, count));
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
      leafBalls.refit(directory, index);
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

  private void place(int directory, int index, int leaf) {
    runs.set(directory, TARGET, index, leaf);
    leafBalls.centre(directory, index);
  }
}
