package org.nearwatch.routing;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.record.RecordBatch;

/**
 * The box of each route for each term, and the routes' ids. A term that no route has takes no
 * memory.
 *
 * <p>No route keeps a list of its own terms. A closed route's boxes stay until a sweep over all
 * terms has taken them out, and only then is its id used again.
 */
final class TermBoxes {
  static final int MAX_ROUTES = 0xffff;

  private static final int SWEEP_SLICE_BOXES = 500_000;
  private static final int BOXES_WORTH_A_TERM = 100;

  private final Int2ObjectOpenHashMap<short[]> lists = new Int2ObjectOpenHashMap<>(1024, 0.6f);
  private final BitSet taken = new BitSet();
  private final BitSet closed = new BitSet();
  private final BitSet sweeping = new BitSet();
  private final short[][] prefetched = new short[128][];
  private final int[] prefetchedSizes = new int[prefetched.length];
  private int[] termsToSweep = new int[0];
  private int swept;
  private long boxes;

  TermBoxes() {
    lists.defaultReturnValue(BoxList.NONE);
  }

  boolean isFull() {
    return taken.nextClearBit(0) >= MAX_ROUTES;
  }

  int newRoute() {
    if (isFull()) {
      throw new IllegalStateException("a table holds at most " + MAX_ROUTES + " routes");
    }
    int route = taken.nextClearBit(0);
    taken.set(route);
    return route;
  }

  void close(int route) {
    closed.set(route);
  }

  short[] list(int term) {
    return lists.get(term);
  }

  /** Reads the start of each list that some records will need, so that the cache misses overlap. */
  void prefetch(RecordBatch batch, int fromRecord, int toRecord) {
    int end = batch.firstTerm(toRecord);
    for (int first = batch.firstTerm(fromRecord); first < end; first += prefetched.length) {
      int count = Math.min(prefetched.length, end - first);
      for (int i = 0; i < count; i++) {
        prefetched[i] = lists.get(batch.term(first + i));
      }
      for (int i = 0; i < count; i++) {
        prefetchedSizes[i] = BoxList.size(prefetched[i]);
      }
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

  /** Does a millisecond or so of sweeping, and returns whether there is more to do. */
  boolean sweep() {
    if (sweeping.isEmpty()) {
      if (closed.isEmpty()) {
        return false;
      }
      sweeping.or(closed);
      closed.clear();
      termsToSweep = lists.keySet().toIntArray();
      swept = 0;
    }
    for (int work = 0; work < SWEEP_SLICE_BOXES && swept < termsToSweep.length; ) {
      int term = termsToSweep[swept++];
      short[] list = lists.get(term);
      int before = BoxList.size(list);
      short[] after = BoxList.removeAll(list, sweeping);
      replace(term, list, after);
      boxes -= before - BoxList.size(after);
      work += before + BOXES_WORTH_A_TERM;
    }
    if (swept == termsToSweep.length) {
      taken.andNot(sweeping);
      sweeping.clear();
      termsToSweep = new int[0];
    }
    return !sweeping.isEmpty() || !closed.isEmpty();
  }

  private void replace(int term, short[] before, short[] after) {
    if (BoxList.size(after) == 0) {
      lists.remove(term);
    } else if (after.length != before.length) {
      lists.put(term, after);
    }
  }

  int terms() {
    return lists.size();
  }

  long boxes() {
    return boxes;
  }
}
