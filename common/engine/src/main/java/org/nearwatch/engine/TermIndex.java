package org.nearwatch.engine;

/**
 * For each term, a list of balls round its subscriptions' circles.
 *
 * <p>A short list is one of the {@link Leaves}. A long one is cut along the {@link Curve} into
 * leaves under one of the {@link Directories}. Two levels suffice: the directory of even 30,000
 * entries is scanned in under a hundred vector steps.
 *
 * <p>A ball may be wider than its circle has since become; {@link Candidates} tightens the ones
 * that a post meets. Nothing points back from a subscription to its entries, so entries move
 * freely.
 *
 * <p>A list also keeps one word with that term in its {@link Labels label}, the first that it was
 * given, and goes when its last entry does. That is the whole dictionary. A method that returns a
 * list may have moved it there.
 */
final class TermIndex {
  /** The most entries in a list without a directory, and in a leaf. */
  static final int LEAF = Leaves.MOST;

  final Slab slab;
  final Labels labels;
  final Leaves leaves;
  final Directories directories;
  final AddressTable lists;
  final Scan scan;

  /** Makes an index of the subscriptions in an arena, with room for so many lists and entries. */
  TermIndex(Arena records, Scan scan, int terms, int entries) {
    this.slab = new Slab(10 * terms + entries / 4 * 11);
    this.labels = new Labels(slab);
    this.leaves = new Leaves(slab, records, scan);
    this.directories = new Directories(slab, leaves, scan);
    this.lists = new AddressTable(terms);
    this.scan = scan;
  }

  /**
   * Starts a list that keeps the given word, with entries in curve order. One with none must be
   * given an entry next.
   */
  int open(int term, byte[] word, int from, int length, Entries entries) {
    int capacity = rootCapacity(entries);
    boolean deep = entries.size() > LEAF;
    int list = labels.create(word, from, length, deep, rootUnits(entries, capacity));
    list = fill(list, capacity, entries);
    lists.add(term, list);
    return list;
  }

  /** Adds a subscription's ball, with its {@link Curve#key}, to a list that is open. */
  void add(int term, long key, byte[] page, int record) {
    int at = Arena.at(record);
    int x = Subscriptions.coordinate(page, at, 0);
    int y = Subscriptions.coordinate(page, at, 1);
    int z = Balls.withCode(Subscriptions.coordinate(page, at, 2), Subscriptions.code(page, at));
    add(term, key, x, y, z, record, Picky.gate(page, at));
  }

  /** Files a subscription anew under these terms, after its gate has changed. */
  void refile(int[] terms, long oldKey, byte[] page, int record) {
    for (int term : terms) {
      int list = lists.get(term);
      if (labels.hasDirectory(list)) {
        remove(term, oldKey, record);
      } else {
        leaves.remove(labels.root(list), record);
      }
      add(term, Subscriptions.curveKey(page, record), page, record);
    }
  }

  private void add(int term, long key, int x, int y, int z, int record, long gate) {
    int slot = lists.find(term);
    int list = lists.address(slot);
    int root = labels.root(list);
    boolean deep = labels.hasDirectory(list);
    int index = deep ? directories.search(root, key) : 0;
    int leaf = deep ? directories.leaf(root, index) : root;
    if (!leaves.add(leaf, x, y, z, record, gate)) {
      Entries entries = read(leaf);
      entries.add(x, y, z, record, gate);
      entries = entries.size() > LEAF ? entries.sorted() : entries;
      lists.setAddress(slot, deep ? replaceLeaf(list, index, entries) : replace(list, entries));
    } else if (deep) {
      directories.refit(root, directories.link(root, index));
    }
  }

  /** Gives a subscription's ball a radius that may be wider, and returns the code that it had. */
  int resizeBall(int term, long key, int record, int code) {
    int list = lists.get(term);
    int root = labels.root(list);
    boolean deep = labels.hasDirectory(list);
    int index = deep ? directories.search(root, key) : 0;
    int old =
        leaves.swapCode(leaves.cellOf(deep ? directories.leaf(root, index) : root, record), code);
    if (deep) {
      directories.refit(root, directories.link(root, index));
    }
    return old;
  }

  /** Takes out a subscription's ball, and the list if that was its last. */
  void remove(int term, long key, int record) {
    int slot = lists.find(term);
    int list = lists.address(slot);
    int root = labels.root(list);
    if (labels.hasDirectory(list)) {
      int index = directories.search(root, key);
      leaves.remove(directories.leaf(root, index), record);
      lists.setAddress(slot, mend(list, index));
      return;
    }
    leaves.remove(root, record);
    if (leaves.count(root) == 0) {
      free(list);
      lists.remove(slot);
    } else if (isRoomy(leaves.count(root), leaves.capacity(root))) {
      lists.setAddress(slot, replace(list, read(root)));
    }
  }

  /** After a removal: joins a thin leaf to a neighbour, and drops a directory with one leaf. */
  private int mend(int list, int index) {
    int directory = labels.root(list);
    int leaf = directories.leaf(directory, index);
    int own = leaves.count(leaf);
    int left = Math.max(0, index - 1);
    int low = directories.leaf(directory, left);
    int high = directories.leaf(directory, left + 1);
    if (own >= LEAF / 4 || (own > 0 && leaves.count(low) + leaves.count(high) > LEAF * 3 / 4)) {
      if (isRoomy(own, leaves.capacity(leaf))) {
        return replaceLeaf(list, index, read(leaf));
      }
      directories.refit(directory, directories.link(directory, index));
      return list;
    }
    Entries entries = read(low);
    leaves.read(high, entries);
    freeLeaf(high);
    directories.remove(directory, left + 1);
    int count = directories.count(directory);
    if (count == 1) {
      freeLeaf(low);
      return replace(list, entries);
    }
    list = replaceLeaf(list, left, entries);
    return isRoomy(count, directories.capacity(directory)) ? resize(list, count) : list;
  }

  /** Moves a list to a new root with these entries, which are in curve order if they are many. */
  private int replace(int list, Entries entries) {
    int capacity = rootCapacity(entries);
    boolean deep = entries.size() > LEAF;
    int moved = labels.createLike(list, deep, rootUnits(entries, capacity));
    free(list);
    return fill(moved, capacity, entries);
  }

  /** Puts a leaf with these entries in the place of one, or two if they are many. */
  private int replaceLeaf(int list, int index, Entries entries) {
    int directory = labels.root(list);
    int count = entries.size();
    int cut = count > LEAF ? entries.cut(0, count) : count;
    freeLeaf(directories.leaf(directory, index));
    directories.place(directory, index, newLeaf(entries, 0, cut));
    return cut < count ? addLeaf(list, index + 1, entries, cut, count) : list;
  }

  /** Writes the root of a new list. */
  private int fill(int list, int capacity, Entries entries) {
    if (!labels.hasDirectory(list)) {
      leaves.write(labels.root(list), capacity, entries, 0, entries.size());
      return list;
    }
    directories.format(labels.root(list), capacity);
    return addLeaves(list, entries, 0, entries.size());
  }

  private int addLeaves(int list, Entries entries, int from, int to) {
    if (to - from <= LEAF) {
      return addLeaf(list, directories.count(labels.root(list)), entries, from, to);
    }
    int cut = entries.cut(from, to);
    return addLeaves(addLeaves(list, entries, from, cut), entries, cut, to);
  }

  private int addLeaf(int list, int index, Entries entries, int from, int to) {
    int count = directories.count(labels.root(list));
    if (count == directories.capacity(labels.root(list))) {
      list = resize(list, count + 1);
    }
    long fence = from == 0 ? Long.MIN_VALUE : entries.fence(from);
    directories.insert(labels.root(list), index, fence, newLeaf(entries, from, to));
    return list;
  }

  /** Moves a list to a directory with room for so many leaves. */
  private int resize(int list, int room) {
    int moved = labels.createLike(list, true, Directories.units(capacityFor(room)));
    directories.format(labels.root(moved), capacityFor(room));
    directories.copy(labels.root(list), labels.root(moved));
    free(list);
    return moved;
  }

  private Entries read(int leaf) {
    Entries entries = new Entries(leaves.count(leaf) + 1);
    leaves.read(leaf, entries);
    return entries;
  }

  private int newLeaf(Entries entries, int from, int to) {
    int capacity = capacityFor(to - from);
    int leaf = slab.allocate(Leaves.units(capacity, entries.hasGates(from, to)));
    leaves.write(leaf, capacity, entries, from, to);
    return leaf;
  }

  private void freeLeaf(int leaf) {
    slab.free(leaf, leaves.unitsOf(leaf));
  }

  private void free(int list) {
    int root = labels.root(list);
    boolean deep = labels.hasDirectory(list);
    labels.free(list, deep ? Directories.units(directories.capacity(root)) : leaves.unitsOf(root));
  }

  private static int rootUnits(Entries entries, int capacity) {
    return entries.size() > LEAF
        ? Directories.units(capacity)
        : Leaves.units(capacity, entries.hasGates(0, entries.size()));
  }

  /** Leaves start about two thirds full. */
  private static int rootCapacity(Entries entries) {
    int count = entries.size();
    return capacityFor(count > LEAF ? count / (LEAF * 2 / 3) + 1 : Math.max(1, count));
  }

  /** One, two, multiples of four up to 32, and from there four sizes to each doubling. */
  private static int capacityFor(int count) {
    int step = count <= 2 ? 1 : Math.max(4, Integer.highestOneBit(count) / 4);
    return Math.ceilDiv(count, step) * step;
  }

  /** Whether a block should shrink. The margin keeps churn from resizing it to and fro. */
  private static boolean isRoomy(int count, int capacity) {
    return capacityFor(count + 4) < capacity;
  }
}
