package org.nearwatch.routing;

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
  private final Int2ObjectOpenHashMap<short[]> lists = new Int2ObjectOpenHashMap<>(16, 0.6f);
  private final short[][] prefetched = new short[128][];
  private final int[] prefetchedSizes = new int[prefetched.length];
  private long boxes;

  Shelf() {
    lists.defaultReturnValue(BoxList.NONE);
  }

  short[] list(int term) {
    return lists.get(term);
  }

  /** Reads the start of each list that some posts will need, so that the cache misses overlap. */
  void prefetch(RecordBatch batch, int fromRecord, int toRecord) {
    int count = 0;
    for (int record = fromRecord; record < toRecord; record++) {
      int end = batch.kind(record) == Records.POST ? batch.firstTerm(record + 1) : 0;
      for (int t = batch.firstTerm(record); t < end && count < prefetched.length; t++) {
        prefetched[count++] = lists.get(batch.term(t));
      }
    }
    for (int i = 0; i < count; i++) {
      prefetchedSizes[i] = BoxList.size(prefetched[i]);
    }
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
}
