package org.nearwatch.routing;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;

/**
 * The boxes of some routes, by term. A term that none of them has takes no memory.
 *
 * <p>A post costs a look-up for each word on each shelf that is scanned, and then the whole of that
 * list. So routes that move together are cheapest on one shelf, and routes that do not on several.
 */
final class Shelf {
  static final int PREFETCH_TERMS = 128;

  /** Keeps the compiler from dropping the loads of {@link #prefetch}. */
  int touched;

  private final Lists lists = new Lists();
  private final int[] postTerms = new int[PREFETCH_TERMS];
  private final short[][] prefetched = new short[PREFETCH_TERMS][];
  private long boxes;

  Shelf() {
    lists.defaultReturnValue(BoxList.NONE);
  }

  short[] list(int term) {
    return lists.get(term);
  }

  /** Reads what some posts will need. */
  void prefetch(RecordBatch batch, int fromRecord, int toRecord) {
    int count = 0;
    for (int record = fromRecord; record < toRecord; record++) {
      int end = batch.kind(record) == Records.POST ? batch.firstTerm(record + 1) : 0;
      for (int t = batch.firstTerm(record); t < end && count < PREFETCH_TERMS; t++) {
        postTerms[count++] = batch.term(t);
      }
    }
    prefetch(postTerms, count);
  }

  /**
   * Reads some terms' lists in stages whose loads do not depend on one another, so that the cache
   * misses overlap: the slots of the map, the heads of the lists, and then their boxes.
   */
  void prefetch(int[] terms, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += lists.touch(terms[i]);
    }
    for (int i = 0; i < count; i++) {
      prefetched[i] = lists.get(terms[i]);
    }
    for (int i = 0; i < count; i++) {
      sum += BoxList.size(prefetched[i]);
    }
    for (int i = 0; i < count; i++) {
      sum += BoxList.touch(prefetched[i]);
    }
    touched = sum;
  }

  long get(int route, int term) {
    short[] list = lists.get(term);
    int slot = BoxList.find(list, route);
    return slot < 0 ? Box.EMPTY : BoxList.box(list, slot);
  }

  /** Like {@link #put}, with no search, for a term that the route does not have. */
  void add(int route, int term, long box) {
    if (box != Box.EMPTY) {
      short[] list = lists.get(term);
      replace(term, list, BoxList.add(list, route, box));
      boxes++;
    }
  }

  void put(int route, int term, long box) {
    short[] list = lists.get(term);
    int slot = BoxList.find(list, route);
    if (slot < 0) {
      add(route, term, box);
    } else if (box == Box.EMPTY) {
      replace(term, list, BoxList.remove(list, slot));
      boxes--;
    } else {
      BoxList.set(list, slot, box);
    }
  }

  /** Removes the boxes of a term that the taker takes, and returns how many it had. */
  int hand(int term, BoxList.Taker taker) {
    short[] list = lists.get(term);
    int before = BoxList.size(list);
    short[] after = BoxList.hand(list, taker);
    replace(term, list, after);
    boxes -= before - BoxList.size(after);
    return before;
  }

  private void replace(int term, short[] before, short[] after) {
    if (BoxList.size(after) == 0) {
      lists.remove(term);
    } else if (after.length != before.length) {
      lists.put(term, after);
    }
  }

  int[] listTerms() {
    return lists.keySet().toIntArray();
  }

  int terms() {
    return lists.size();
  }

  long boxes() {
    return boxes;
  }

  @SuppressWarnings("serial")
  private static final class Lists extends Int2ObjectOpenHashMap<short[]> {
    Lists() {
      super(16, 0.6f);
    }

    /** Loads the slot at which a look-up of the term starts. */
    int touch(int term) {
      int slot = HashCommon.mix(term) & mask;
      Object[] values = value;
      return key[slot] + (values[slot] == null ? 0 : 1);
    }
  }
}
