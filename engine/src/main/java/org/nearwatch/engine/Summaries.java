package org.nearwatch.engine;

import static org.nearwatch.engine.Runs.TARGET;
import static org.nearwatch.engine.Runs.X;
import static org.nearwatch.engine.Runs.Y;
import static org.nearwatch.engine.Runs.Z;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.Arrays;
import org.nearwatch.core.geo.Box;

/**
 * Works out a box for each term, and notes the terms whose box is worth working out again.
 *
 * <p>A box is a term's places widened by its circles, so it shrinks much only when the widest
 * circles do. Each list remembers its widest ball, and is due again when a ball falls from above
 * half that area to below it. Balls are tightened by the posts that fall in them: a box that is too
 * wide for a word that nobody posts stays so, and costs nothing.
 *
 * <p>Nothing is noted before the first summary, so an engine with no route has no queue to bound.
 */
final class Summaries {
  /** This many codes halve a ball's area. */
  private static final int HALF_AREA = 4;

  private final IntLinkedOpenHashSet due = new IntLinkedOpenHashSet(0);
  private boolean published;

  /** Notes the terms of a subscription that comes or goes. */
  void noteTerms(byte[] page, int at) {
    for (int i = 0; published && i < Subscriptions.termCount(page, at); i++) {
      due.add(Subscriptions.term(page, at, i));
    }
  }

  /**
   * Shrinks a ball in a term's list to its subscription's bound, and returns whether it changed.
   *
   * @param cell the address of the ball's z, whose first byte is the code
   */
  boolean tighten(TermIndex index, int term, int list, int cell, double bound) {
    byte[] page = index.runs.arena.page(cell);
    int old = page[Arena.at(cell)] & Balls.CODE_MASK;
    int code = Balls.codeOfBound(bound);
    page[Arena.at(cell)] = (byte) code;
    if (published) {
      int half = index.runs.widest(list) - HALF_AREA;
      if (code <= half && old > half) {
        due.add(term);
      }
    }
    return code != old;
  }

  /** Notes every term of a store that has just been rebuilt, and so forgot its widest balls. */
  void noteAll(Store store) {
    AddressTable lists = store.index.lists;
    for (int slot = 0; published && slot < lists.slots(); slot++) {
      if (lists.address(slot) != Arena.NONE) {
        due.add(lists.key(slot));
      }
    }
  }

  /** Goes by subscription, which works out each circle's box only once. */
  void summarize(Store store, SummarySink sink) {
    published = true;
    AddressTable lists = store.index.lists;
    long[] boxes = new long[lists.slots()];
    byte[] widest = new byte[boxes.length];
    Arrays.fill(boxes, Box.EMPTY);
    store.subscriptions.forEach(
        record -> {
          byte[] page = store.subscriptions.arena.page(record);
          int at = Arena.at(record);
          long box = boxOf(page, at);
          int code = Balls.codeOfBound(Subscriptions.bound(page, at));
          for (int i = 0; i < Subscriptions.termCount(page, at); i++) {
            int slot = lists.find(Subscriptions.term(page, at, i));
            boxes[slot] = Box.union(boxes[slot], box);
            widest[slot] = (byte) Math.max(code, widest[slot] & Balls.CODE_MASK);
          }
        });
    for (int slot = 0; slot < boxes.length; slot++) {
      if (lists.address(slot) != Arena.NONE) {
        store.index.runs.setWidest(lists.address(slot), widest[slot]);
        sink.accept(lists.key(slot), boxes[slot]);
      }
    }
  }

  private static long boxOf(byte[] page, int at) {
    int latE7 = Subscriptions.latE7(page, at);
    return Box.ofCircle(latE7, Subscriptions.lonE7(page, at), Subscriptions.bound(page, at));
  }

  void drain(Store store, SummarySink sink) {
    if (!published) {
      summarize(store, sink);
    } else if (!due.isEmpty()) {
      Cover cover = new Cover(store);
      while (!due.isEmpty()) {
        int term = due.removeFirstInt();
        int list = store.index.lists.get(term);
        sink.accept(term, list == Arena.NONE ? Box.EMPTY : cover.of(list));
      }
    }
  }

  /**
   * Finds the box of one list after another, and tightens the balls that it reads. It begins with
   * the widest ball: a newcomer's circle tends to hold all the others, whose records then go
   * unread.
   */
  private static final class Cover {
    private final Store store;
    private final Runs runs;
    private final int[] indexes = new int[TermIndex.LEAF];
    private final int[] records = new int[TermIndex.LEAF];

    private long box;
    private int widest;

    // A ball that lies wholly inside the circle of the entry that came first.
    private int x;
    private int y;
    private int z;
    private float inner;

    Cover(Store store) {
      this.store = store;
      this.runs = store.index.runs;
    }

    long of(int list) {
      box = Box.EMPTY;
      widest = 0;
      boolean directory = runs.isDirectory(list);
      int run = directory ? runs.get(list, TARGET, runs.widestEntry(list)) : list;
      int first = runs.widestEntry(run);
      x = runs.get(run, X, first);
      y = runs.get(run, Y, first);
      z = runs.get(run, Z, first);
      inner = Balls.innerRadius(add(run, first));
      if (!directory) {
        addOutliers(list, first);
      }
      for (int i = 0; directory && box != Box.EVERYWHERE && i < runs.count(list); i++) {
        if (sticksOut(list, i)) {
          addOutliers(runs.get(list, TARGET, i), -1);
          store.index.leafBalls.refit(list, i);
        }
      }
      runs.setWidest(list, widest);
      return box;
    }

    private boolean sticksOut(int run, int i) {
      int ballZ = runs.get(run, Z, i);
      float distance = Balls.distance(runs.get(run, X, i) - x, runs.get(run, Y, i) - y, ballZ - z);
      return distance + Balls.radius(ballZ) > inner;
    }

    private void addOutliers(int run, int done) {
      int count = 0;
      for (int i = 0; box != Box.EVERYWHERE && i < runs.count(run); i++) {
        if (i != done && sticksOut(run, i)) {
          indexes[count] = i;
          records[count++] = runs.get(run, TARGET, i);
        }
      }
      store.subscriptions.arena.warm(records, count, 4);
      for (int i = 0; i < count; i++) {
        add(run, indexes[i]);
      }
    }

    /** Takes in one entry's circle, and returns its bound. */
    private double add(int run, int i) {
      int record = runs.get(run, TARGET, i);
      byte[] page = store.subscriptions.arena.page(record);
      int at = Arena.at(record);
      double bound = Subscriptions.bound(page, at);
      int code = Balls.codeOfBound(bound);
      runs.set(run, Z, i, Balls.withCode(runs.get(run, Z, i), code));
      widest = Math.max(widest, code);
      box = Box.union(box, boxOf(page, at));
      return bound;
    }
  }
}
