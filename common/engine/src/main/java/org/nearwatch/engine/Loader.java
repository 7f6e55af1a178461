package org.nearwatch.engine;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Builds a {@link Store} from many subscriptions at once: the records first, then the index, term
 * by term. Sorting takes the place of the three cache misses that filing each entry would cost.
 */
final class Loader {
  private static final byte[] NONE = {};

  final Subscriptions subscriptions;

  private final Dictionary dictionary;
  private final Entries balls;

  /** Each ball's terms, and where they end. */
  private final IntArrayList terms;

  private final int[] termEnds;

  Loader(Dictionary dictionary, int count) {
    this.dictionary = dictionary;
    subscriptions = new Subscriptions(count);
    balls = new Entries(count);
    terms = new IntArrayList(3 * count);
    termEnds = new int[count + 1];
  }

  /** Takes a record of {@link #subscriptions} whose result is in place. */
  void file(int record) {
    byte[] page = subscriptions.arena.page(record);
    int at = Arena.at(record);
    balls.add(page, record, Subscriptions.code(page, at), Picky.gate(page, at));
    for (int i = 0; i < Subscriptions.listedCount(page, at); i++) {
      terms.add(Subscriptions.term(page, at, i));
    }
    termEnds[balls.size()] = terms.size();
  }

  /**
   * Adds a copy of another store's subscription.
   *
   * @param flags those of {@link Subscriptions#WATCHED} and {@link Subscriptions#CHANGED} to keep
   */
  void copy(Store source, int record, int flags) {
    byte[] page = source.subscriptions.arena.page(record);
    int at = Arena.at(record);
    byte[] spelling = NONE;
    for (int i = 0;
        !dictionary.disputed.isEmpty() && i < Subscriptions.listedCount(page, at);
        i++) {
      if (dictionary.disputed.contains(Subscriptions.term(page, at, i))) {
        // Its new list may keep another word than its old one did.
        spelling = source.listWords(page, at);
      }
    }
    subscriptions.versions.copy(source.subscriptions.versions, Subscriptions.position(page, at));
    file(subscriptions.copy(page, at, flags, spelling));
  }

  Store finish(Scan scan) {
    int[] order = balls.order();
    // Each entry as its term, then its ball, in curve order.
    long[] entries = new long[terms.size()];
    int count = 0;
    for (int rank = 0; rank < order.length; rank++) {
      for (int t = termEnds[order[rank]]; t < termEnds[order[rank] + 1]; t++) {
        entries[count++] = (long) terms.getInt(t) << 32 | order[rank];
      }
    }
    entries = RadixSort.byBits(entries, Integer.SIZE, Long.SIZE);

    int lists = 0;
    for (int i = 0; i < count; i++) {
      lists += (i == 0 || entries[i] >>> 32 != entries[i - 1] >>> 32) ? 1 : 0;
    }
    TermIndex index = new TermIndex(subscriptions.arena, scan, lists, count);
    Entries list = new Entries(TermIndex.LEAF);
    for (int i = 0; i < count; ) {
      int term = (int) (entries[i] >>> 32);
      for (list.clear(); i < count && (int) (entries[i] >>> 32) == term; i++) {
        list.addFrom(balls, (int) entries[i]);
      }
      dictionary.open(index, term, list);
    }
    return new Store(subscriptions, index);
  }
}
